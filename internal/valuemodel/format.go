package valuemodel

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"

	"github.com/norvane/dagkv/internal/codec"
)

// A model is formatVersion and its columns as fallback records. The version also covers its records.
const formatVersion = 1

const (
	columnStructure = iota
	columnTextSizes
	columnTexts
	columnContexts
	columnSizes
	columnSymbols
	columnCounts
	columnCount
)

// These limits bound the memory of a parsed model to about 5 MB, or 8 MB with the most states, and the time of findState.
const (
	maxStateCount, maxStatesPerSeparator = 4096, 64
	maxFieldCount                        = firstTrainedField + maxStateCount
	maxTextBytes                         = 255
	maxTextCount, maxVocabularyBytes     = 60_000, 768 << 10
	maxTableCount, maxEntryCount         = 30_000, 250_000
	// maxCountCode is the code of a count below 1<<31.
	maxCountCode = 223
)

// encodeCount returns a logarithm with 8 steps for each doubling.
func encodeCount(count uint64) byte {
	count = max(count, 8)
	shift := bits.Len64(count) - 4
	return byte(min(uint64(shift)<<3+(count+1<<shift>>1)>>shift-8, maxCountCode))
}

func decodeCount(code int) uint64 { return uint64(8+code&7) << (code >> 3) }

// modelWriter builds the columns of a model.
type modelWriter [columnCount][]byte

func (w *modelWriter) addNumbers(column int, numbers ...uint64) {
	w[column] = codec.AppendUints(w[column], numbers...)
}

// addStructure takes states sorted by separator.
func (w *modelWriter) addStructure(fields []field, states []state, texts []string) {
	w.addNumbers(columnStructure, uint64(len(fields)), uint64(len(states)), uint64(len(texts)))
	for _, added := range fields {
		w.addNumbers(columnStructure, uint64(added.name), uint64(added.scale), uint64(convertToBit(added.isEnumerated)), uint64(convertToBit(added.isProse)))
	}
	for _, added := range states {
		w[columnStructure] = codec.AppendBytes(w[columnStructure], added.separator)
		w.addNumbers(columnStructure, uint64(added.container), uint64(added.position), uint64(added.field))
	}
	previous := ""
	for _, added := range texts {
		sharedSize, _ := measureCommonEnds([]byte(previous), []byte(added))
		w.addNumbers(columnTextSizes, uint64(sharedSize), uint64(len(added)-sharedSize))
		w[columnTexts], previous = append(w[columnTexts], added[sharedSize:]...), added
	}
}

// addRole takes the levels of the next role.
func (w *modelWriter) addRole(levels *[levelCount]trainedLevel) {
	for _, added := range levels {
		if w.addNumbers(columnSizes, uint64(len(added.tables))); len(added.tables) > 0 {
			w.addNumbers(columnSizes, uint64(added.precision))
		}
		nextContext := uint32(0)
		for _, table := range added.tables {
			w.addNumbers(columnContexts, uint64(table.context-nextContext))
			w.addNumbers(columnSizes, uint64(len(table.symbols)-1))
			nextContext = table.context + 1
			previous := uint32(0)
			for _, counted := range table.symbols {
				if w[columnCounts] = append(w[columnCounts], encodeCount(counted.count)); counted.symbol == escapeSymbol {
					break
				}
				// Most symbols have a shift of 0.
				gap := counted.symbol - previous
				if w.addNumbers(columnSymbols, uint64(gap>>shiftBits<<1|convertToBit(gap&shiftMask != 0))); gap&shiftMask != 0 {
					w.addNumbers(columnSymbols, uint64(gap&shiftMask))
				}
				previous = counted.symbol
			}
		}
	}
}

// buildModel parses what w has, so that a trained model equals its copies.
func (w *modelWriter) buildModel() *Model {
	encoded := []byte{formatVersion}
	for _, column := range w {
		encoded = codec.AppendBytes(encoded, appendFallback(nil, column))
	}
	m, err := Parse(encoded)
	if err != nil {
		panic(fmt.Sprintf("valuemodel: the trainer exceeded a limit of the format: %v", err))
	}
	return m
}

// Marshal returns the versioned encoding of m, which the caller must not modify.
func (m *Model) Marshal() []byte { return m.encoded }

type modelReader [columnCount]*codec.Reader

// Parse reverses Marshal. It does not trust or keep encoded.
func Parse(encoded []byte) (*Model, error) {
	if len(encoded) == 0 || len(encoded) > MaxModelBytes || encoded[0] != formatVersion {
		return nil, fmt.Errorf("%w: expected a model of format %d and at most %d bytes", ErrMalformed, formatVersion, MaxModelBytes)
	}
	var columns modelReader
	container, totalSize := codec.NewReader(encoded[1:]), 0
	for index := range columns {
		column, err := decodeFallback(nil, container.Bytes())
		if totalSize += len(column); err != nil || totalSize > 2*MaxModelBytes {
			return nil, fmt.Errorf("%w: column %d of the model is damaged or too large", ErrMalformed, index)
		}
		columns[index] = codec.NewReader(column)
	}
	m := &Model{encoded: bytes.Clone(encoded)}
	columns.readStructure(m)
	columns.readTexts(m)
	columns.readTables(&m.tables, int(getStateRole(uint32(len(m.fields)))))
	for _, reader := range append(columns[:], container) {
		if err := reader.Finish(); err != nil {
			return nil, fmt.Errorf("%w: model: %w", ErrMalformed, err)
		}
	}
	m.getVocabulary = sync.OnceValue(func() map[string]uint32 {
		vocabulary := make(map[string]uint32, len(m.texts))
		for index := range m.texts {
			vocabulary[string(m.getText(&m.texts[index]))] = uint32(firstText + index)
		}
		return vocabulary
	})
	return m, nil
}

func (r *modelReader) readStructure(m *Model) {
	reader := r[columnStructure]
	m.fields, m.states = make([]field, reader.Count(maxFieldCount)), make([]state, reader.Count(maxStateCount))
	if len(m.fields) < firstTrainedField || len(m.states) == 0 {
		reader.Failf("%d fields and %d states are too few", len(m.fields), len(m.states))
		return
	}
	m.texts, m.firstStates, m.stateEnds = make([]text, reader.Count(maxTextCount)), make(map[uint32]uint32), make([]uint32, len(m.states))
	for index := range m.fields {
		m.fields[index] = field{uint8(reader.Count(nameCount - 1)), uint8(reader.Count(maxDecimalDigits)), reader.Bool(), reader.Bool()}
		m.nameCount = max(m.nameCount, int(m.fields[index].name)+1)
	}
	first := 0
	for index := range m.states {
		separator := bytes.Clone(reader.Next(reader.Count(maxTextBytes)))
		at := location{uint32(reader.Count(contextMask)), uint32(reader.Count(maxPosition))}
		m.states[index] = state{separator, at, parseSeparator(separator), uint32(reader.Count(len(m.fields) - 1))}
		if !bytes.Equal(separator, m.states[first].separator) {
			first, m.firstStates[hashText(separator)] = index, uint32(index)
		}
		if m.stateEnds[first] = uint32(index + 1); index-first >= maxStatesPerSeparator || len(m.states[0].separator) > 0 {
			reader.Failf("state %d has a separator that is not allowed there", index)
		}
	}
}

func (r *modelReader) readTexts(m *Model) {
	var content []byte
	sizes, totalSize := r[columnTextSizes], 0
	for index := range m.texts {
		content = content[:sizes.Count(len(content))]
		content = append(content, r[columnTexts].Next(sizes.Count(maxTextBytes-len(content)))...)
		if totalSize += len(content); len(content) == 0 || totalSize > maxVocabularyBytes {
			sizes.Failf("text %d is empty or exceeds the vocabulary's %d bytes", index, maxVocabularyBytes)
			return
		}
		known := &m.texts[index]
		if known.hash, known.size = hashText(content), uint8(len(content)); copy(known.content[:], content) < len(content) {
			binary.LittleEndian.PutUint32(known.content[:], uint32(len(m.longTexts)))
			m.longTexts = append(m.longTexts, content...)
		}
	}
}

func (r *modelReader) readTables(s *tableSet, roleCount int) {
	// Each entry has one byte in columnCounts.
	sizes, tableBudget := r[columnSizes], maxTableCount
	if r[columnCounts].Len() > maxEntryCount {
		sizes.Failf("%d entries exceed %d", r[columnCounts].Len(), maxEntryCount)
		return
	}
	s.roles, s.entries = make([]role, roleCount), make([]tableEntry, 1, 1+r[columnCounts].Len())
	var symbols []symbolCount
	for levelIndex := range roleCount * levelCount {
		tableCount := sizes.Count(tableBudget)
		if tableBudget -= tableCount; tableCount == 0 {
			continue
		}
		added := s.roles[levelIndex/levelCount].addLevel(levelIndex%levelCount, uint8(sizes.Count(maxPrecision)), tableCount)
		for context := -1; tableCount > 0; tableCount-- {
			context += 1 + r[columnContexts].Count(contextMask)
			if symbols = r.readSymbols(symbols[:0]); context > contextMask || len(symbols) < 2 {
				sizes.Failf("the table of context %d is invalid", context)
				return
			}
			s.addTable(added, uint32(context), symbols)
		}
	}
	for index := range s.roles {
		s.setLikelyNumber(&s.roles[index])
	}
}

// readSymbols returns none if they are invalid.
func (r *modelReader) readSymbols(symbols []symbolCount) []symbolCount {
	codes, symbol := r[columnCounts].Next(1+r[columnSizes].Count(maxTableEntries-1)), uint64(0)
	for index, code := range codes {
		if code > maxCountCode {
			return nil
		}
		if index == len(codes)-1 {
			return append(symbols, symbolCount{escapeSymbol, decodeCount(int(code))})
		}
		gap := uint64(r[columnSymbols].Count(1 << (maxPrecision + 1)))
		if gap = gap>>1<<shiftBits | gap&1; gap&1 != 0 {
			gap += uint64(r[columnSymbols].Count(shiftMask)) - 1
		}
		if symbol += gap; index > 0 && gap == 0 || symbol >= 1<<(maxPrecision+shiftBits) {
			return nil
		}
		symbols = append(symbols, symbolCount{uint32(symbol), decodeCount(int(code))})
	}
	return nil
}
