package pack

import (
	"errors"
	"sync"
)

// valueBuffer holds the values of a full pack. zstd takes its fastest path with room for one more block of 128 KiB.
type valueBuffer [TargetBytes + 128<<10 + decoderSpareBytes]byte

var valueBuffers = sync.Pool{New: func() any { return new(valueBuffer) }}

// decodeForHashing is Decode. A catch-up needs values only to hash them, and they are most of its garbage.
// So those of a pack larger than SmallBytes are in a reused buffer, and release leaves that pack with its keys decoded.
// Resolve calls release before it returns the pack, so no other code sees the buffer.
func (p *Pack) decodeForHashing() (release func(), err error) {
	if p.RawSize() <= SmallBytes {
		return func() {}, p.Decode()
	}
	buffer, _ := valueBuffers.Get().(*valueBuffer)
	return func() {
		for i := range p.Blocks {
			for j := range p.Blocks[i].Operations {
				p.Blocks[i].Operations[j].Value = nil
			}
		}
		p.hasValues = false
		valueBuffers.Put(buffer)
	}, errors.Join(p.DecodeLinks(), p.decodeValuesInto(buffer[:]))
}
