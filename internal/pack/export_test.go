package pack

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// AppendDots appends a self-contained list of dots.
func AppendDots(buffer []byte, dots []block.Dot) []byte {
	return new(dotEncoder).appendDots(buffer, dots)
}

// ReadDots fills dots from what AppendDots wrote. Errors are recorded in reader.
func ReadDots(reader *codec.Reader, dots []block.Dot) { new(dotDecoder).readDots(reader, dots) }

// EncodePayloads is EncodeSegment with a dictionary.
var EncodePayloads = encodePayloads

// DecodePayloads decodes the result of EncodePayloads without headers.
func DecodePayloads(dictionary *Dictionary, payloads [][]byte) (packs []*Edited, err error) {
	var decoder segmentDecoder
	defer func() {
		if decoder.coder.ColumnCoder != nil {
			decoder.coder.Release()
		}
	}()
	for index := 0; index < len(payloads) && err == nil; index++ {
		var decoded *Edited
		decoded, err = decoder.decodePayload(dictionary, index, payloads[index])
		packs = append(packs, decoded)
	}
	return packs, err
}

// BuildAsRestored is Build with the compression of a restored pack.
func (b *Builder) BuildAsRestored() (*Pack, error) {
	return b.build(selectRestoredCompression(b.Len()))
}
