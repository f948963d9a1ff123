package pack

import (
	"errors"
	"sync"
)

// valueBuffer holds the values of a full pack. zstd takes its fastest path with room for one more block of 128 KiB.
type valueBuffer [MaxCompactRawBytes + 128<<10 + decoderSpareBytes]byte

var valueBuffers = sync.Pool{New: func() any { return new(valueBuffer) }}

// DecodeTemporarily is Decode for a caller that needs the values only briefly, as to hash them. They would be most of its garbage.
// So those of a pack larger than SmallBytes are in a reused buffer, and release leaves that pack with its keys decoded.
// No other goroutine may have p until release, unless p has its values already.
func (p *Pack) DecodeTemporarily() (release func(), err error) {
	if p.RawSize() <= SmallBytes || p.hasValues {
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
