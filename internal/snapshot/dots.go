package snapshot

import (
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

// Neighbouring keys have unrelated writers, so most dots of a chunk introduce one. Its random bytes
// have a column of their own, which leaves the others compressible.
const (
	dotColumnToken      = iota // per dot: tokenLegacy, tokenNewWriter, or firstWriterToken plus the index of an earlier writer
	dotColumnWriterHour        // per new writer: its first writerHourBytes
	dotColumnWriterRest        // per new writer
	dotColumnSequence          // per dot with a writer: the difference to that writer's previous one
	dotColumnCount

	writerHourBytes = 3
)

const (
	tokenLegacy = iota
	tokenNewWriter
	firstWriterToken
)

func appendDotColumns(buffer []byte, dots []block.Dot) []byte {
	var columns [dotColumnCount][]byte
	var lastSequences []uint64
	indexes := make(map[block.Writer]int, len(dots))
	for _, dot := range dots {
		if dot.IsLegacy() {
			columns[dotColumnToken] = append(columns[dotColumnToken], tokenLegacy)
			continue
		}
		index, isKnown := indexes[dot.Writer]
		token := firstWriterToken + index
		if !isKnown {
			index, token = len(lastSequences), tokenNewWriter
			indexes[dot.Writer], lastSequences = index, append(lastSequences, 0)
			var writer [8]byte
			binary.BigEndian.PutUint64(writer[:], uint64(dot.Writer))
			columns[dotColumnWriterHour] = append(columns[dotColumnWriterHour], writer[:writerHourBytes]...)
			columns[dotColumnWriterRest] = append(columns[dotColumnWriterRest], writer[writerHourBytes:]...)
		}
		columns[dotColumnToken] = codec.AppendUints(columns[dotColumnToken], uint64(token))
		columns[dotColumnSequence] = binary.AppendVarint(columns[dotColumnSequence], int64(dot.Sequence-lastSequences[index]))
		lastSequences[index] = dot.Sequence
	}
	for _, column := range columns {
		buffer = pack.AppendCompressed(buffer, column)
	}
	return buffer
}

// readDotColumns fills dots. Errors are recorded in reader.
func readDotColumns(reader *codec.Reader, dots []block.Dot) {
	var columns [dotColumnCount]codec.Reader
	for i := range columns {
		columns[i] = *codec.NewReader(pack.ReadCompressed(reader, len(dots)*binary.MaxVarintLen64))
	}
	var lastDots []block.Dot
	for i := range dots {
		token := columns[dotColumnToken].Count(firstWriterToken + len(lastDots) - 1)
		if token == tokenLegacy {
			continue
		}
		if token == tokenNewWriter {
			var writer [8]byte
			columns[dotColumnWriterHour].Fill(writer[:writerHourBytes])
			columns[dotColumnWriterRest].Fill(writer[writerHourBytes:])
			token, lastDots = firstWriterToken+len(lastDots), append(lastDots, block.Dot{Writer: block.Writer(binary.BigEndian.Uint64(writer[:]))})
		}
		last := &lastDots[token-firstWriterToken]
		last.Sequence += uint64(columns[dotColumnSequence].Int())
		if dots[i] = *last; last.IsLegacy() || !last.IsValid() {
			reader.Failf("dot %s is invalid", last)
			return
		}
	}
	for i := range columns {
		if err := columns[i].Finish(); err != nil {
			reader.Failf("dots: %v", err)
		}
	}
}
