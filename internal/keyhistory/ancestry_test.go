package keyhistory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

func TestAncestryHasTheNewestVersionsOfEachKeyInItsRange(t *testing.T) {
	const keyCount, versionCount, firstIndex = 200, 5, 10
	formatKey := func(index int) string { return fmt.Sprintf("orders/%03d", index) }
	options := AncestryOptions{Prefix: "orders/", FirstKey: formatKey(firstIndex), MaxVersionCount: 3, MaxBytes: 8 << 10}
	a := &Ancestry{options: options, end: 100, superseded: make(map[string][]block.Version)}
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(keyCount * versionCount) {
		operation := block.Operation{Key: []byte(formatKey(index % keyCount)), Supersedes: []block.Version{{Time: uint64(1 + index/keyCount)}}}
		a.addBlock(&block.Block{Operations: []block.Operation{operation, operation}})
	}
	if a.sizeBytes > options.MaxBytes || len(a.superseded) < 20 {
		t.Errorf("the ancestry has %d keys in %d bytes, expected at least 20 in at most %d", len(a.superseded), a.sizeBytes, options.MaxBytes)
	}
	expected := []block.Version{{Time: 3}, {Time: 4}, {Time: 5}}
	for index := range keyCount {
		ancestors, isKnown := a.ListAncestors(nil, formatKey(index), []store.Entry{{Position: a.end - 1}})
		if isKnown != (index >= firstIndex && index < firstIndex+len(a.superseded)) || isKnown && !slices.Equal(ancestors, expected) {
			t.Errorf("key %d has the ancestors %v and isKnown %t, expected %v in the range", index, ancestors, isKnown, expected)
		}
	}
	for _, live := range [][]store.Entry{{{Position: a.end}}, {{Position: 1}, {Position: 2}}} {
		if _, isKnown := a.ListAncestors(nil, options.FirstKey, live); isKnown {
			t.Errorf("the ancestors of the live versions %+v are known, expected a walk", live)
		}
	}
}
