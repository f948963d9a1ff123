package pack

import (
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// Dots are coded against a table of the writers seen so far, each with its last sequence number.
// A stream keeps one table for all its packs, so a dot usually takes one or two bytes.
//
// A dot is a token, whose low bit says that a zigzag difference to the expected sequence number follows. Its other
// bits are tokenLegacy, firstWriterToken plus an index, or tokenNewWriter. That is followed by the writer's
// hour, as a zigzag difference to that of the previous new writer, and its random bytes.
const (
	tokenLegacy = iota
	tokenNewWriter
	firstWriterToken

	// maxTableWriters keeps a token within two bytes. A full table is emptied before the next new writer.
	maxTableWriters   = 1<<13 - firstWriterToken
	writerRandomBytes = block.WriterRandomBits / 8
	maxDotBytes       = 1 + 4 + writerRandomBytes + 6
	// minCompressedDots is the count from which a list of dots is compressed, if it has few writers.
	// A live pack has fewer, and a relay encodes its dots once per subscriber.
	minCompressedDots = 256
)

type dotEncoder struct {
	writers       block.WriterIndex
	lastSequences []uint64
	// lastHour is that of the last new writer.
	lastHour int64
}

// appendDots appends dots as a section.
func (e *dotEncoder) appendDots(buffer []byte, dots []block.Dot) []byte {
	raw := make([]byte, 0, 4*len(dots))
	e.writers.Grow(min(len(dots)/2, maxTableWriters))
	for _, dot := range dots {
		raw = e.appendDot(raw, dot)
	}
	if len(dots) < minCompressedDots || len(raw) > len(dots)*3/2 {
		return section{len(raw), raw}.append(buffer)
	}
	return appendSection(buffer, raw)
}

func (e *dotEncoder) appendDot(raw []byte, dot block.Dot) []byte {
	if dot.IsLegacy() {
		return append(raw, tokenLegacy)
	}
	index, isNew := e.writers.Add(dot.Writer)
	if index == maxTableWriters {
		e.writers, e.lastSequences = block.WriterIndex{}, e.lastSequences[:0]
		index, _ = e.writers.Add(dot.Writer)
	}
	token := firstWriterToken + uint64(index)
	if isNew {
		token, e.lastSequences = tokenNewWriter, append(e.lastSequences, 0)
	}
	difference := int64(dot.Sequence - e.lastSequences[index] - 1)
	e.lastSequences[index] = dot.Sequence
	token <<= 1
	if difference != 0 {
		token |= 1
	}
	raw = binary.AppendUvarint(raw, token)
	if isNew {
		hour := int64(dot.Writer >> block.WriterRandomBits)
		raw = binary.AppendVarint(raw, hour-e.lastHour)
		raw, e.lastHour = binary.LittleEndian.AppendUint64(raw, uint64(dot.Writer))[:len(raw)+writerRandomBytes], hour
	}
	if difference != 0 {
		raw = binary.AppendVarint(raw, difference)
	}
	return raw
}

// dotDecoder mirrors a dotEncoder.
type dotDecoder struct {
	lastDots []block.Dot
	lastHour int64
}

// readDots fills dots from a section. Errors are recorded in outer.
func (d *dotDecoder) readDots(outer *codec.Reader, dots []block.Dot) {
	reader := codec.NewReader(ReadCompressed(outer, len(dots)*maxDotBytes))
	if d.lastDots == nil {
		d.lastDots = make([]block.Dot, 0, min(len(dots), reader.Len()/(2+writerRandomBytes)))
	}
	for i := 0; i < len(dots) && reader.Err() == nil; i++ {
		dots[i] = d.readDot(reader)
	}
	if err := reader.Finish(); err != nil {
		outer.Failf("dots: %v", err)
	}
}

func (d *dotDecoder) readDot(reader *codec.Reader) block.Dot {
	token := reader.Count(2*(firstWriterToken+len(d.lastDots)) - 1)
	index := token>>1 - firstWriterToken
	switch token >> 1 {
	case tokenLegacy:
		return block.Dot{}
	case tokenNewWriter:
		var random [8]byte
		d.lastHour += reader.Int()
		reader.Fill(random[:writerRandomBytes])
		writer := block.Writer(d.lastHour)<<block.WriterRandomBits | block.Writer(binary.LittleEndian.Uint64(random[:]))
		if len(d.lastDots) == maxTableWriters {
			d.lastDots = d.lastDots[:0]
		}
		index, d.lastDots = len(d.lastDots), append(d.lastDots, block.Dot{Writer: writer})
	}
	dot := &d.lastDots[index]
	dot.Sequence++
	if token&1 == 1 {
		dot.Sequence += uint64(reader.Int())
	}
	if dot.IsLegacy() || !dot.IsValid() {
		reader.Failf("dot %s is invalid", dot)
	}
	return *dot
}
