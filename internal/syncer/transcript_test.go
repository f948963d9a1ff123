package syncer

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/snapshot"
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
	return filepath.Join("testdata", fmt.Sprintf("v%d", Protocol), name+".txt")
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
			var requestCounts [kindCount]int
			for number, line := range lines {
				switch kind := messageKind(line.data[0]); {
				case line.label == "relay":
					end.receiveFrame(line.data)
					network.stepWithMaintenance()
				case line.label == "digest":
					stepUntil("the recorded heads", func() bool { return tablet.store.View().Digest() == block.ID(line.data) })
				case kind == kindFetch || kind == kindAnswer || kind == kindQuery || kind == kindSnapshotOpen || kind == kindSnapshotRange:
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

// makeSampleMessage sets every field, of which the encoding of kind uses some.
func makeSampleMessage(kind messageKind) *Message {
	ids, partials := []block.ID{{1}}, []partialOffer{{block.ID{2}, 3}}
	return &Message{
		kind: kind, number: 1, flag: true, ids: ids, answers: []bool{true, false, true}, counters: []deviceCounter{{23, 24}},
		hello:        hello{genesis: block.ID{4}, runID: 5, remembered: deviceCounter{6, 7}},
		announcement: announcement{digest: block.ID{8}, state: StateReady, end: 9, unreplicatedBlocks: 10, headCount: 11, heads: ids},
		route:        route{cost: 12, path: []uint64{13, 14}},
		fetch: fetchRequest{
			Request: dag.Request{Have: ids, Missing: []block.ID{{15}}, Complete: true}, exclusive: true,
			partials: partials, horizon: []block.ID{{16}}, horizonEnd: 17,
		},
		repair: repairMessage{offset: 21, sizeLimit: 22, data: []byte("data")},
		snapshot: snapshotMessage{
			target:  snapshot.Target{Genesis: block.Hash{18}, Heads: []block.Hash{{19}}, BlockCount: 20},
			request: snapshot.Request{Interval: snapshot.Interval{After: []byte("a"), Through: []byte("z")}, Base: ids}, partials: partials,
		},
	}
}

func TestMessageEncodingsAreUnchanged(t *testing.T) {
	var samples []transcriptLine
	for kind := range kindCount {
		if kind != kindPackStart && kind != kindFragment {
			samples = append(samples, transcriptLine{"sample", makeSampleMessage(kind).encode()})
		}
	}
	if *regenerate {
		writeTranscript(t, "messages", samples)
	}
	lines := readTranscript(t, "messages")
	if len(lines) != len(samples) {
		t.Fatalf("there are %d kinds of message, and protocol %d has %d", len(samples), Protocol, len(lines))
	}
	for index, line := range lines {
		m, err := decodeMessage(messageKind(line.data[0]), codec.NewReader(line.data[1:]))
		if requireNoError(t, err); !bytes.Equal(samples[index].data, line.data) || !bytes.Equal(m.encode(), line.data) {
			t.Errorf("the sample encodes as %x and its decoding as %x, expected %x", samples[index].data, m.encode(), line.data)
		}
	}
}
