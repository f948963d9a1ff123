package pack

import (
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
)

// A catch-up decodes each pack once. Reusing the memory for that spares a tablet most of its garbage collections.
var (
	keyBufferPool   = sync.Pool{New: func() any { return new(keyBuffers) }}
	valueBufferPool = sync.Pool{New: func() any { return new(valueBuffer) }}
)

// keyBuffers holds what DecodeLinks and DecodeKeys allocate.
type keyBuffers struct {
	links, numbers, names []byte
	runs                  []linkRun
	parents               []uint16
	blocks                []block.Block
	operations            []block.Operation
	versions              []block.Version
	valueSizes            []uint32
}

// valueBuffer holds the values of a full pack. zstd takes its fastest path with room for one more block of 128 KiB.
type valueBuffer [TargetBytes + 128<<10 + decoderSpareBytes]byte

// resetBuffer sets *buffer to length zero values, and returns it.
func resetBuffer[T any](buffer *[]T, length int) []T {
	if *buffer == nil {
		*buffer = make([]T, length)
	} else {
		*buffer = slices.Grow((*buffer)[:0], length)[:length]
		clear(*buffer)
	}
	return *buffer
}

// Borrow is Decode into reused memory, if the pack is larger than SmallBytes and its keys are not
// yet decoded. Such a pack must not be shared, and its decoded content is valid only until Release.
func (p *Pack) Borrow() error {
	if p.Blocks != nil || p.RawSize() <= SmallBytes {
		return p.Decode()
	}
	p.borrowedKeys, _ = keyBufferPool.Get().(*keyBuffers)
	p.borrowedValues, _ = valueBufferPool.Get().(*valueBuffer)
	if err := p.DecodeLinks(); err != nil {
		return err
	}
	buffer := p.borrowedValues[:]
	return p.decodeValuesInto(&buffer)
}

// releaseValues is Release for the values alone.
func (p *Pack) releaseValues() {
	if p.borrowedValues == nil {
		return
	}
	for i := range p.borrowedKeys.operations {
		p.borrowedKeys.operations[i].Value = nil
	}
	valueBufferPool.Put(p.borrowedValues)
	p.borrowedValues, p.hasValues = nil, false
}

// Release undoes Borrow. The table and the encoded sections stay valid.
func (p *Pack) Release() {
	if p.borrowedKeys == nil {
		return
	}
	p.releaseValues()
	keyBufferPool.Put(p.borrowedKeys)
	*p = Pack{Table: p.Table, ExternalCount: p.ExternalCount, Links: p.Links, Payload: p.Payload}
}
