package block

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHashAllEqualsSHA256(t *testing.T) {
	const externalCount, blockCount = 400, 3000
	random := rand.New(rand.NewPCG(1, 2))
	content := make([]byte, laneBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, shape := range []struct{ width, maxParents, maxValueBytes int }{
		{1, 10, 200}, {3, 10, 200}, {5, 60, 2000}, {40, 80, 130}, {40, MaxParents, laneBytes},
	} {
		table, blocks, parents := make([]Hash, externalCount+blockCount), make([]Block, blockCount), make([][]uint16, blockCount)
		for i := range externalCount {
			table[i] = sha256.Sum256(content[:i])
		}
		for i := range blocks {
			blocks[i] = Block{Time: uint64(i + 1), Operations: []Operation{{Key: []byte("k"), Value: content[:random.IntN(shape.maxValueBytes)]}}}
			for _, distance := range slices.Sorted(slices.Values(random.Perm(shape.maxParents)[:1+random.IntN(shape.maxParents)])) {
				parents[i] = append(parents[i], uint16(externalCount+i-shape.width-distance))
			}
		}
		var encoder Encoder
		if err := encoder.HashAll(blocks, table, func(index int) []uint16 { return parents[index] }); err != nil {
			t.Fatal(err)
		}
		for i := range blocks {
			canonical, err := encoder.Encode(&blocks[i], table, parents[i])
			if expected := Hash(sha256.Sum256(canonical)); err != nil || table[externalCount+i] != expected {
				t.Fatalf("%+v: block %d has hash %s, expected %s (error %v)", shape, i, table[externalCount+i], expected, err)
			}
		}
	}
}

func TestSortParentsOrdersHashesWithEqualPrefixes(t *testing.T) {
	for count := 2; count <= 2*maxRankedParents; count++ {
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
