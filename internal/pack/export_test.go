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
