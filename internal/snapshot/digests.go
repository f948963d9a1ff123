package snapshot

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

// maxDigestRanges bounds the time for which either side scans for one chunk of digests.
const maxDigestRanges = 128

func encodeDigests(after []byte, digests []store.RangeDigest) []byte {
	encoded := codec.AppendBytes(codec.AppendUints(nil, Format, kindDigests, uint64(len(digests))), after)
	for _, digest := range digests {
		shared := countSharedBytes(digest.Through, after)
		encoded = codec.AppendBytes(codec.AppendUints(encoded, uint64(shared)), digest.Through[shared:])
		encoded, after = binary.BigEndian.AppendUint64(encoded, digest.Sum), digest.Through
	}
	return appendDigest(encoded)
}

func (c *Chunk) readDigests(reader *codec.Reader) {
	c.digests, c.After = make([]store.RangeDigest, reader.Count(maxDigestRanges)), readKey(reader)
	if len(c.digests) == 0 {
		reader.Failf("a chunk of digests has no range")
	}
	c.Through = c.After
	for i := range c.digests {
		shared := reader.Count(len(c.Through))
		through := slices.Concat(c.Through[:shared], reader.Next(reader.Count(block.MaxKeyBytes-shared)))
		if bytes.Compare(through, c.Through) <= 0 && (len(through) > 0 || i+1 < len(c.digests)) {
			reader.Failf("the range up to key %.64q is out of order", through)
		}
		var sum [8]byte
		reader.Fill(sum[:])
		c.digests[i], c.Through = store.RangeDigest{Through: through, Sum: binary.BigEndian.Uint64(sum[:])}, through
	}
}
