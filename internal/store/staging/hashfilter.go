package staging

import (
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
)

// hashFilterBytes gives one false positive in a million lookups with 200,000 hashes.
const hashFilterBytes = 1 << 20

// hashFilter is a Bloom filter with one bit for each 4 bytes of a hash. It is nil while it is empty.
type hashFilter []byte

func (f *hashFilter) add(hash block.Hash) {
	if *f == nil {
		*f = make(hashFilter, hashFilterBytes)
	}
	for offset := 0; offset < len(hash); offset += 4 {
		index, mask := locateBit(hash, offset)
		(*f)[index] |= mask
	}
}

// mayContain is true for each added hash.
func (f *hashFilter) mayContain(hash block.Hash) bool {
	for offset := 0; offset < len(hash) && *f != nil; offset += 4 {
		if index, mask := locateBit(hash, offset); (*f)[index]&mask == 0 {
			return false
		}
	}
	return *f != nil
}

func locateBit(hash block.Hash, offset int) (index uint32, mask byte) {
	bit := binary.LittleEndian.Uint32(hash[offset:])
	return bit / 8 % hashFilterBytes, 1 << (bit % 8)
}
