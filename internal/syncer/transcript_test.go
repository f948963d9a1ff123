package syncer

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

var regenerate = flag.Bool("regenerate", false, "rewrite the transcripts in testdata")

// transcript lists every message of a test network, so that a change that adds or repeats work shows in a diff.
type transcript struct {
	*testNetwork
	text strings.Builder
	// names maps a block to its first key, and any other ID to a number.
	names        map[block.ID]string
	unnamedCount int
}

func startTranscript(t *testing.T) *transcript {
	r := &transcript{testNetwork: newTestNetwork(t), names: make(map[block.ID]string)}
	r.onMessage = func(receiver *testEnd, m *Message) {
		fmt.Fprintf(&r.text, "%s > %s: %s\n", receiver.Session.peer.Name, receiver.node.name, m.describe(r.nameID))
	}
	return r
}

func (r *transcript) nameID(id block.ID) string {
	if name, found := r.names[id]; found {
		return name
	}
	for _, node := range r.nodes {
		position, isMerged, _ := node.store.FindPosition(id)
		if stored, err := node.store.ReadPack(position, store.DecodeValues); isMerged && err == nil {
			r.names[id] = "genesis"
			if operations := stored.Blocks[position-stored.First].Operations; len(operations) > 0 {
				r.names[id] = string(operations[0].Key)
			} else if position > 0 {
				r.names[id] = "join"
			}
			return r.names[id]
		}
	}
	r.unnamedCount++
	r.names[id] = fmt.Sprint("#", r.unnamedCount)
	return r.names[id]
}

// runStep writes title, calls change, and runs the network with maintenance for duration.
func (r *transcript) runStep(title string, duration time.Duration, change func()) {
	fmt.Fprintf(&r.text, "\n== %s\n", title)
	change()
	for range duration / stepInterval {
		r.stepWithMaintenance()
	}
}

// stepWithMaintenance also runs the work of a snapshot or a repair.
func (n *testNetwork) stepWithMaintenance() {
	n.step()
	for _, node := range n.nodes {
		for node.Maintain(n.t.Context(), n.now) {
			requireNoError(n.t, node.store.Sync())
		}
	}
}

// writeLarge commits one block with an incompressible value of size bytes.
func (n *testNode) writeLarge(key string, size int) {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It cannot fail.
	requireNoError(n.network.t, n.store.Write(&store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{{Key: []byte(key), Value: value}}}))
}

// transcriptScenarios each end with the same history on all nodes.
var transcriptScenarios = map[string]func(r *transcript, relay, tablet *testNode){
	"blocks": func(r *transcript, relay, tablet *testNode) {
		relay.write("order", 200)
		relay.writeLarge("large", 12<<10)
		tablet.write("offline", 3)
		r.runStep("both nodes catch up", time.Second, func() { r.connect(tablet, relay) })
		r.runStep("the relay writes", time.Second, func() { relay.write("live", 2) })
		r.runStep("the tablet writes", time.Second, func() { tablet.write("own", 1) })
		r.runStep("nothing happens", 2*time.Second, func() {})
	},
	"resume": func(r *transcript, relay, tablet *testNode) {
		relay.writeLarge("large", 40<<10)
		r.runStep("a cut interrupts a large block", time.Second, func() { r.connect(tablet, relay).remainingBytes = 30 << 10 })
		r.runStep("the next connection resumes it", time.Second, func() { r.connect(tablet, relay) })
	},
	"gap": func(r *transcript, relay, tablet *testNode) {
		relay.write("withheld", 1)
		relay.SetFaults(store.ListHashes(relay.store.View().Heads), false)
		relay.write("above", 3)
		r.runStep("the relay cannot read a block", 5*time.Second, func() { r.connect(tablet, relay) })
		r.runStep("it can read it again", 2*time.Second, func() { relay.SetFaults(nil, false) })
	},
	"repair": func(r *transcript, relay, tablet *testNode) {
		relay.writeLarge("large", 20<<10)
		tablet.copyLog(relay)
		tablet.close()
		tablet.open()
		tablet.damageLog(1)
		if _, err := tablet.store.ReadPack(1, store.DecodeValues); !errors.Is(err, store.ErrDamaged) {
			r.t.Fatalf("ReadPack = %v, expected ErrDamaged", err)
		}
		r.runStep("the tablet replaces a damaged block", 3*time.Second, func() { r.connect(tablet, relay) })
	},
	"snapshot": func(r *transcript, relay, tablet *testNode) {
		relay.config.SnapshotMinBytes = 1
		for range 50 {
			relay.write("order", 100)
		}
		r.runStep("a snapshot is cheaper than the blocks", 2*time.Second, func() { r.connect(tablet, relay) })
	},
}

func TestTranscripts(t *testing.T) {
	t.Parallel()
	for name, runScenario := range transcriptScenarios {
		t.Run(name, func(t *testing.T) {
			r := startTranscript(t)
			relay, tablet := r.addNode("relay", true), r.addNode("tablet", false)
			runScenario(r, relay, tablet)
			if tablet.store.View().Digest() != relay.store.View().Digest() || tablet.store.CountDamaged() > 0 {
				t.Error("the tablet does not have the relay's history")
			}
			path, actual := filepath.Join("testdata", name+".txt"), r.text.String()[1:]
			actual = strings.ReplaceAll(actual, fmt.Sprintf(" revision=%d ", wire.Revision), " ") // A new revision alone changes no transcript.
			if *regenerate {
				requireNoError(t, os.WriteFile(path, []byte(actual), 0o600))
			}
			if expected, err := os.ReadFile(path); err != nil || string(expected) != actual {
				t.Errorf("the messages differ from %s (%v). Run with -regenerate, and check that the diff adds no redundant work.", path, err)
			}
		})
	}
}
