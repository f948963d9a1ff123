package block

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
)

func TestSortParentsOrdersHashesWithEqualPrefixes(t *testing.T) {
	for count := 2; count <= MaxParents/2; count++ {
		for _, sharedBytes := range []int{0, 4, 31, 32} {
			table, parents := make([]Hash, count), make([]uint16, count)
			for i := range table {
				table[i], parents[i] = sha256.Sum256(binary.AppendVarint(nil, int64(count<<8+i))), uint16(i)
			}
			copy(table[0][:sharedBytes], table[count-1][:])
			order, err := new(Encoder).sortParents(table, parents)
			if (err != nil) != (sharedBytes == 32) {
				t.Fatalf("%d parents, %d shared bytes: error %v", count, sharedBytes, err)
			}
			expected := slices.SortedFunc(slices.Values(table), CompareHashes)
			for i, entry := range order {
				if table[uint16(entry)] != expected[i] {
					t.Fatalf("%d parents, %d shared bytes: entry %d is out of order", count, sharedBytes, i)
				}
			}
		}
	}
}
