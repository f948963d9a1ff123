package staging

import (
	"encoding/binary"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// hashFilterBytes gives one false positive in a million lookups with 200,000 hashes.
const hashFilterBytes = 1 << 20

// maxListedHashes spares an idle node hashFilterBytes for a few hashes.
const maxListedHashes = 64

// hashFilter lists its first hashes, and has the others in a Bloom filter with one bit for each 4 bytes of a hash. The zero value is empty.
type hashFilter struct {
	listed []block.Hash
	bits   []byte
}

func (f *hashFilter) isEmpty() bool { return len(f.listed) == 0 }

func (f *hashFilter) add(hash block.Hash) {
	if len(f.listed) < maxListedHashes {
		f.listed = append(f.listed, hash)
		return
	}
	if f.bits == nil {
		f.bits = make([]byte, hashFilterBytes)
	}
	for offset := 0; offset < len(hash); offset += 4 {
		index, mask := locateBit(hash, offset)
		f.bits[index] |= mask
	}
}

// mayContain is true for each added hash.
func (f *hashFilter) mayContain(hash block.Hash) bool {
	if isListed := slices.Contains(f.listed, hash); isListed || f.bits == nil {
		return isListed
	}
	for offset := 0; offset < len(hash); offset += 4 {
		if index, mask := locateBit(hash, offset); f.bits[index]&mask == 0 {
			return false
		}
	}
	return true
}

func locateBit(hash block.Hash, offset int) (index uint32, mask byte) {
	bit := binary.LittleEndian.Uint32(hash[offset:])
	return bit / 8 % hashFilterBytes, 1 << (bit % 8)
}
