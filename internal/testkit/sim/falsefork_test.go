package sim

import (
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

func TestOnlyAnAncestorOfOneBranchMayBeSkipped(t *testing.T) {
	m := newModel()
	addWrite := func(writer block.Writer, sequence uint64) *modelBlock {
		added := m.addTestWrite(uint64(len(m.blocks)+1), block.Dot{Writer: writer, Sequence: sequence}, nil)
		m.byDot[added.Dot] = added
		return added
	}
	addWrite(8, 1)
	common := addWrite(7, 1)
	addWrite(9, 1)
	addWrite(6, 1)
	forked := addWrite(7, 2)
	addWrite(8, 2)
	addWrite(9, 2)
	addWrite(9, 3)
	if forks := m.listSkippingForks(block.Dot{Writer: 9}); forks != nil {
		t.Errorf("listSkippingForks = %v without twins, expected none", forks)
	}
	m.twins = []twinBlocks{{forked, {history: common.history}}}
	for name, test := range map[string]struct {
		fork     block.Dot
		expected store.Forks
	}{
		"ancestor of one branch":    {block.Dot{Writer: 9}, store.Forks{common.Dot}},
		"ancestor of both branches": {block.Dot{Writer: 8}, nil},
		"ancestor of no branch":     {block.Dot{Writer: 9, Sequence: 1}, nil},
		"no later block":            {block.Dot{Writer: 6}, nil},
	} {
		if actual := m.listSkippingForks(test.fork); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: listSkippingForks(%v) = %v, expected %v", name, test.fork, actual, test.expected)
		}
	}
}

func TestOnlyACopiedDiskMayLackAFailedWrite(t *testing.T) {
	w := newWorld(1, nil)
	w.model = newModel()
	original, unrelated := &node{world: w}, &node{world: w}
	clone := &node{world: w, clonedFrom: []*node{original}}
	w.nodes = []*node{original, clone, unrelated}
	for index, n := range w.nodes {
		for _, hasFailed := range []bool{false, true} {
			expected := hasFailed && n != unrelated
			if actual := n.mayLackOwnBlock(&modelBlock{submission: submission{hasFailed: hasFailed}}); actual != expected {
				t.Errorf("node %d, hasFailed=%t: mayLackOwnBlock = %t, expected %t", index, hasFailed, actual, expected)
			}
		}
	}
}
