package staging

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

func TestVisitSortedIDsEqualsOneSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for count := range 200 {
		var ids, visited []block.ID
		for range count {
			ids = append(ids, block.ID{byte(random.IntN(100))})
		}
		if err := visitSortedIDs(1+random.IntN(20), func(add func(block.ID)) error {
			for _, id := range ids {
				add(id)
			}
			return nil
		}, func(id block.ID) { visited = append(visited, id) }); err != nil {
			t.Fatal(err)
		}
		if slices.SortFunc(ids, keyspace.CompareIDs); !slices.Equal(visited, slices.Compact(slices.Clone(ids))) {
			t.Fatalf("visited %x, expected each of %x once", visited, ids)
		}
	}
}
