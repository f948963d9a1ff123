package state

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

func TestKeyListReturnsKeysAcrossPages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, drawSize := range map[string]func() int{
		"sizes that divide a page": func() int { return block.MaxKeyBytes },
		"random sizes":             func() int { return random.IntN(block.MaxKeyBytes + 1) },
	} {
		var keys keyList
		var expected [][]byte
		for i := range 3 * pageLength {
			expected = append(expected, bytes.Repeat([]byte{byte(i)}, drawSize()))
			keys.appendKey(expected[i])
		}
		for i, key := range expected {
			if actual := keys.getKey(uint32(i)); !bytes.Equal(actual, key) {
				t.Fatalf("%s: key %d is %x, expected %x", name, i, actual, key)
			}
		}
	}
}
