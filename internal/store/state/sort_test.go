package state

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSortByKeyMatchesAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	parts := []string{"\x00", "a", "b", "é", "\U0010ffff", "orders/depot-", strings.Repeat("x", 40)}
	for range 200 {
		keys := make([][]byte, 1+random.IntN(1<<random.IntN(13)))
		for i := range keys {
			for range 1 + random.IntN(8) {
				keys[i] = append(keys[i], parts[random.IntN(len(parts))]...)
			}
		}
		first := random.IntN(len(keys))
		var expected []uint32
		for i := first; i < len(keys); i++ {
			expected = append(expected, uint32(i))
		}
		slices.SortStableFunc(expected, func(a, b uint32) int { return bytes.Compare(keys[a], keys[b]) })
		if order := sortByKey(first, len(keys), func(index uint32) []byte { return keys[index] }); !slices.Equal(order, expected) {
			t.Fatalf("the order of %d keys differs from a stable sort", len(expected))
		}
	}
}
