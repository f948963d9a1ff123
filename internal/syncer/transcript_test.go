package syncer

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

var regenerate = flag.Bool("regenerate", false, "rewrite the transcripts of the current protocol; never use it on a released protocol")

// A transcript has one line per frame: the sender, and the frame in hexadecimal.
// Its last line has the digest of the heads that the tablet reached.
type transcriptLine struct {
	label string
	data  []byte
}

func getTranscriptPath(name string) string {
	return filepath.Join("testdata", "v1", name+".txt")
}

func writeTranscript(t *testing.T, name string, lines []transcriptLine) {
	t.Helper()
	var text []byte
	for _, line := range lines {
		text = fmt.Appendf(text, "%s %x\n", line.label, line.data)
	}
	requireNoError(t, os.MkdirAll(filepath.Dir(getTranscriptPath(name)), 0o700))
	requireNoError(t, os.WriteFile(getTranscriptPath(name), text, 0o600))
}

func readTranscript(t *testing.T, name string) (lines []transcriptLine) {
	t.Helper()
	text, err := os.ReadFile(getTranscriptPath(name))
	requireNoError(t, err)
	for line := range strings.Lines(string(text)) {
		label, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		data, err := hex.DecodeString(digits)
		requireNoError(t, err)
		lines = append(lines, transcriptLine{label, data})
	}
	return lines
}

// stepWithMaintenance also runs the work of a snapshot.
func (n *testNetwork) stepWithMaintenance() {
	n.step()
	for _, node := range n.nodes {
		for node.Maintain(n.t.Context(), n.now) {
			requireNoError(n.t, node.store.Sync())
		}
	}
}

// recordTranscript records a catch-up, by blocks and then live writes, or one by a snapshot, which ends the session.
func recordTranscript(t *testing.T, usesSnapshot bool) (lines []transcriptLine) {
	t.Helper()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	roundCount, liveCount := 2, 60
	if usesSnapshot {
		relay.config.SnapshotMinBytes, roundCount, liveCount = 1, 50, 0
		relay.config.UnconfirmedSnapshots = true
	}
	for range roundCount {
		relay.write("order", 100)
	}
	large := make([]byte, fragmentBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	requireNoError(t, relay.store.Write(&store.Write{Author: "relay", Now: network.now, Operations: []store.Operation{{Key: []byte("large"), Value: large}}}))
	relayEnd, tabletEnd := relay.addEnd(Peer{Name: "tablet", IsRelay: false}), tablet.addEnd(Peer{Name: "relay", IsRelay: true})
	synchronize := func() {
		for start := network.now; tablet.store.View().Digest() != relay.store.View().Digest(); {
			network.stepWithMaintenance()
			for _, pair := range [][2]*testEnd{{relayEnd, tabletEnd}, {tabletEnd, relayEnd}} {
				for _, frame := range pair[0].sent {
					lines = append(lines, transcriptLine{pair[0].node.name, bytes.Clone(frame)})
					pair[1].receiveFrame(frame)
				}
				pair[0].sent = nil
			}
			if network.now.Sub(start) > time.Minute {
				t.Fatalf("the tablet did not catch up: %v, %v", relayEnd.err, tabletEnd.err)
			}
		}
	}
	synchronize()
	// These are enough for the stream to get a dictionary.
	for index := range liveCount {
		var value []byte
		for field := range 16 {
			value = fmt.Appendf(value, `"field %d": "%x", `, field, digestPayload([]byte{byte(field)}))
		}
		operations := []store.Operation{{Key: fmt.Appendf(nil, "live/%d", index), Value: value}, {Key: []byte("order/7"), Deleted: true}}
		requireNoError(t, relay.store.Write(&store.Write{Author: "relay", Now: network.now, Operations: operations}))
		synchronize()
	}
	digest := tablet.store.View().Digest()
	return append(lines, transcriptLine{"digest", digest[:]})
}

// TestTranscripts plays the frames of a released relay to a tablet of this version.
func TestTranscripts(t *testing.T) {
	for name, snapshotCount := range map[string]uint64{"blocks": 0, "snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			if *regenerate {
				writeTranscript(t, name, recordTranscript(t, snapshotCount > 0))
			}
			network, lines := newTestNetwork(t), readTranscript(t, name)
			tablet := network.addNode("tablet", false)
			end := tablet.addEnd(Peer{Name: "relay", IsRelay: true})
			stepUntil := func(description string, holds func() bool) {
				for start := network.now; !holds(); network.stepWithMaintenance() {
					if network.now.Sub(start) > time.Minute {
						t.Fatalf("expected %s; the session's error is %v", description, end.err)
					}
				}
			}
			var requestCounts [256]int
			for number, line := range lines {
				switch kind := line.data[0]; {
				case line.label == "relay":
					end.receiveFrame(line.data)
					network.stepWithMaintenance()
				case line.label == "digest":
					stepUntil("the recorded heads", func() bool { return tablet.store.View().Digest() == block.ID(line.data) })
				case slices.Contains([]byte{8, 10, 11, 24, 26}, kind):
					// The relay's next frames reply to this one.
					requestCounts[kind]++
					stepUntil(fmt.Sprintf("the request of line %d", number+1), func() bool { return end.sentKinds[kind] >= requestCounts[kind] })
				}
			}
			if count := tablet.Status(0).SnapshotsInstalled; count != snapshotCount || !tablet.hasKey("order/99") || !tablet.hasKey("large") {
				t.Errorf("the tablet installed %d snapshots, expected %d, or lacks a key", count, snapshotCount)
			}
		})
	}
}
