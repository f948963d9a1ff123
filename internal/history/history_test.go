package history

import (
	"math/big"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

// TestBlocksMatchTheirAncestors recomputes, from the links alone, what each author held.
func TestBlocksMatchTheirAncestors(t *testing.T) {
	checkAncestors(t, Spec{Shape: Fleet, WriteCount: 5000, KeyCount: 500, Seed: 1})
}

func TestOrdersMatchTheirAncestors(t *testing.T) {
	checkAncestors(t, Spec{Shape: Fleet, Workload: Orders, WriteCount: 12000, KeyCount: 6000, Seed: 1})
}

func checkAncestors(t *testing.T, spec Spec) {
	t.Helper()
	type write struct {
		position   int
		version    block.Version
		supersedes []block.Version
	}
	genesis := block.Hash{1}
	positions, ancestors := map[block.Hash]int{genesis: 0}, []*big.Int{{}}
	writesByKey, dotPositions := map[string][]write{}, map[block.Dot]int{}
	summary, err := Generate(spec, block.Link{Hash: genesis}, func(entry *Entry) error {
		held := new(big.Int)
		for _, parent := range entry.Parents {
			held.Or(held, ancestors[positions[parent.Hash]])
		}
		for _, parent := range entry.Parents {
			position, exists := positions[parent.Hash]
			if !exists || held.Bit(position) == 1 {
				t.Fatalf("parent %s of block %d is unknown or not a head", parent.Hash, len(ancestors))
			}
			held.SetBit(held, position, 1)
		}
		dot := entry.Block.Dot
		if previous, exists := dotPositions[block.Dot{Writer: dot.Writer, Sequence: dot.Sequence - 1}]; dot.Sequence > 1 && (!exists || held.Bit(previous) == 0) || dotPositions[dot] > 0 {
			t.Fatalf("block %d with dot %s repeats it, or does not descend from its writer's previous block", len(ancestors), dot)
		}
		dotPositions[dot] = len(ancestors)
		operation := entry.Block.Operations[0]
		key := string(operation.Key)
		var expected []block.Version
		for _, earlier := range writesByKey[key] {
			if held.Bit(earlier.position) == 1 {
				expected = slices.DeleteFunc(expected, func(version block.Version) bool { return slices.Contains(earlier.supersedes, version) })
				expected = append(expected, earlier.version)
			}
		}
		slices.SortFunc(expected, block.Version.Compare)
		if !slices.Equal(operation.Supersedes, expected) {
			t.Fatalf("block %d supersedes %v, expected %v", len(ancestors), operation.Supersedes, expected)
		}
		writesByKey[key] = append(writesByKey[key], write{len(ancestors), block.NewVersion(entry.Block.Time, &entry.Hash), operation.Supersedes})
		positions[entry.Hash] = len(ancestors)
		ancestors = append(ancestors, held)
		return entry.Block.Validate()
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v", summary)
	if meanParents := summary.LinkCount / spec.WriteCount; meanParents < 25 || meanParents > 60 || summary.ConflictCount == 0 {
		t.Errorf("%d parents per block and %d conflicts, expected 25 to 60 and some", meanParents, summary.ConflictCount)
	}
}

func TestChainHasOneParentAndNoConflict(t *testing.T) {
	summary, err := Generate(Spec{Shape: Chain, WriteCount: 2000, KeyCount: 100}, block.Link{Hash: block.Hash{1}}, func(*Entry) error { return nil })
	if err != nil || summary.LinkCount != 2000 || summary.ConflictCount != 0 || summary.State.KeyCount != 100 {
		t.Fatalf("summary = %+v, %v, expected 2000 links, no conflict and 100 keys", summary, err)
	}
}

func BenchmarkGenerate(b *testing.B) {
	if _, err := Generate(Spec{Shape: Fleet, WriteCount: b.N, KeyCount: (b.N + 1) / 2}, block.Link{Hash: block.Hash{1}}, func(*Entry) error { return nil }); err != nil {
		b.Fatal(err)
	}
}
