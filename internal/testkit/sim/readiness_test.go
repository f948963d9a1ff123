package sim

import (
	"testing"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

func TestRegisteredTabletMayAcceptAGapOnlyAtACloneThatCannotKnowIt(t *testing.T) {
	for name, test := range map[string]struct {
		prepare       func(n, original *node, peer *process)
		expectedCount uint
	}{
		"clone of an unlinked tablet": {func(_, _ *node, _ *process) {}, 1},
		"no clone":                    {func(_, _ *node, peer *process) { peer.node.clonedFrom = nil }, 2},
		"clone of a relay":            {func(_, _ *node, peer *process) { peer.node.isRelay = true }, 2},
		"clone of a linked tablet":    {func(n, original *node, _ *process) { n.links = []*link{{ends: [2]*node{n, original}}} }, 2},
		"received mark":               {func(n, _ *node, _ *process) { n.process.isRemembered = true }, 2},
		"clone that met the old disk": {func(n, _ *node, peer *process) { n.previousHistoryByReceiver[peer] = &bitset.BitSet{} }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			w, original := newWorld(1, nil), &node{}
			w.model = newModel()
			first := w.model.addTestWrite(1, block.Dot{Writer: 7, Sequence: 1}, nil)
			withheld := w.model.addTestWrite(2, block.Dot{Writer: 7, Sequence: 2}, first)
			n := &node{world: w, isRegistered: true, process: &process{view: &store.View{}}}
			n.previousHistoryByReceiver = make(map[*process]*bitset.BitSet)
			peer := &process{node: &node{world: w, clonedFrom: []*node{original}}}
			peer.node.everWithheld.Set(withheld.index)
			test.prepare(n, original, peer)
			if count := n.getRequiredHistory(&contact{peer: peer, history: withheld.history}).Count(); count != test.expectedCount {
				t.Errorf("getRequiredHistory returned %d blocks, expected %d", count, test.expectedCount)
			}
		})
	}
}
