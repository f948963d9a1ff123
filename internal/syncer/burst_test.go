package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

func TestTabletAsksBeforeItForwardsABurst(t *testing.T) {
	network := newTestNetwork(t)
	root, middle, leaf := network.addNode("root", true), network.addNode("middle", false), network.addNode("leaf", false)
	network.connect(middle, root)
	network.connect(leaf, middle)
	network.runFor(10 * time.Second)
	leaf.write("burst", 2*minBurstBlocks)
	network.runUntil(time.Second, "the burst arrives", func() bool { return middle.hasKey("burst/0") })
	// The burst reaches the root by another path too.
	burst, err := leaf.store.ReadPack(1, store.DepthValues)
	requireNoError(t, err)
	_, err = root.store.Ingest(burst.Pack, nil, network.now)
	requireNoError(t, err)

	network.runFor(10 * time.Second)
	if duplicateCount := root.Status(0).BlocksDuplicate; duplicateCount > 0 || !middle.hasKey("burst/0") {
		t.Fatalf("the root received %d duplicates, expected 0 and the burst on every node", duplicateCount)
	}
}

func TestBurstCounterJoinsOnlyPacksThatArriveTogether(t *testing.T) {
	var counter burstCounter
	start := time.Now()
	counter.add(start, 25)
	together, next := counter.add(start.Add(time.Millisecond), 25), counter.add(start.Add(tabletPushInterval), 25)
	if together != 50 || next != 25 {
		t.Fatalf("counts = %d and %d, expected 50 and 25", together, next)
	}
}
