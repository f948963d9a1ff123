package layerfile

import (
	"bytes"
	"math/bits"
)

// column selects the Huffman code of a field.
type column uint8

// The columns before firstNumberColumn have symbols, and the others numbers.
const (
	columnFlags column = iota
	columnKeyByte
	columnAuthorByte
	columnKeyGap
	columnKeyShared
	columnKeyRest
	columnAuthorGap
	columnAuthorShared
	columnAuthorRest
	columnTime
	columnBlockDistance
	columnWriterIndex
	columnSequence
	columnAuthorIndex
	columnRecordSize
	columnShortCount
	columnRareNumber
	columnTableWriter
	columnTableCount
	columnCount

	firstNumberColumn = columnKeyGap
)

// textColumns are those of a list of ascending texts.
type textColumns struct{ gap, shared, rest, character column }

var (
	keyColumns    = textColumns{columnKeyGap, columnKeyShared, columnKeyRest, columnKeyByte}
	authorColumns = textColumns{columnAuthorGap, columnAuthorShared, columnAuthorRest, columnAuthorByte}
)

// A number is a symbol with its magnitude and its top mantissaBits, followed by its other bits.
const (
	mantissaBits     = 2
	lastNumberSymbol = (64-mantissaBits+1)<<mantissaBits - 1
)

func splitNumber(number uint64) (symbol uint64, extraBitCount int) {
	extraBitCount = max(0, bits.Len64(number)-mantissaBits-1)
	return uint64(extraBitCount)<<mantissaBits + number>>extraBitCount, extraBitCount
}

// expandSymbol returns the least number that has symbol.
func expandSymbol(symbol uint64) (least uint64, extraBitCount int) {
	symbol = min(symbol, lastNumberSymbol)
	extraBitCount = max(0, int(symbol>>mantissaBits)-1)
	return (symbol - uint64(extraBitCount)<<mantissaBits) << extraBitCount, extraBitCount
}

func encodeDifference(value, reference uint64) uint64 {
	difference := int64(value - reference)
	return uint64(difference<<1 ^ difference>>63)
}

func decodeDifference(encoded, reference uint64) uint64 {
	return reference + (encoded>>1 ^ -(encoded & 1))
}

// maxGapDigits keeps a trailing number within 64 bits.
const maxGapDigits = 18

// splitTrailingNumber returns the index at which the final digits of text start, and their value.
func splitTrailingNumber(text []byte) (start int, number uint64) {
	for start = len(text); start > 0 && len(text)-start < maxGapDigits && text[start-1]-'0' < 10; {
		start--
	}
	for _, digit := range text[start:] {
		number = 10*number + uint64(digit-'0')
	}
	return start, number
}

// field is a value that waits for its code. A column above columnCount stands for that many raw bits.
type field struct {
	column column
	value  uint64
}

// fieldList collects the fields of a page or of the header.
type fieldList []field

func (l *fieldList) add(c column, value uint64) { *l = append(*l, field{c, value}) }

func (l *fieldList) addBits(value uint64, count column) { l.add(columnCount+count, value) }

// addText adds text, which is greater than previous or the first. If only their trailing numbers differ, it takes their difference.
func (l *fieldList) addText(columns textColumns, text, previous []byte) {
	start, number := splitTrailingNumber(text)
	previousStart, previousNumber := splitTrailingNumber(previous)
	if len(text) == len(previous) && number > previousNumber && bytes.Equal(text[:start], previous[:previousStart]) {
		l.add(columns.gap, number-previousNumber)
		return
	}
	shared := 0
	for shared < min(len(text), len(previous)) && text[shared] == previous[shared] {
		shared++
	}
	l.add(columns.gap, 0)
	l.add(columns.shared, uint64(shared))
	l.add(columns.rest, uint64(len(text)-shared))
	for _, character := range text[shared:] {
		l.add(columns.character, uint64(character))
	}
}

func (f field) split() (symbol uint64, extraBitCount int) {
	if f.column < firstNumberColumn {
		return f.value, 0
	}
	return splitNumber(f.value)
}

// frequencies counts the symbols of each column.
type frequencies [columnCount][]uint64

func (t *frequencies) add(f field, count uint64) {
	if f.column >= columnCount {
		return
	}
	symbol, _ := f.split()
	if missingCount := int(symbol) + 1 - len(t[f.column]); missingCount > 0 {
		t[f.column] = append(t[f.column], make([]uint64, missingCount)...)
	}
	t[f.column][symbol] += count
}

// fieldWriter encodes fields.
type fieldWriter struct {
	bitWriter
	codewords [columnCount][]codeword
}

func (w *fieldWriter) writeField(f field) {
	if f.column >= columnCount {
		w.writeBits(f.value, int(f.column-columnCount))
		return
	}
	symbol, extraBitCount := f.split()
	word := w.codewords[f.column][symbol]
	w.writeBits(uint64(word.bits), int(word.length))
	w.writeBits(f.value&(1<<extraBitCount-1), extraBitCount)
}

// fieldReader decodes fields. Its caller checks isInvalid after finishBits.
type fieldReader struct {
	bitReader
	codes *[columnCount]decodingTable
}

func (r *fieldReader) read(c column) uint64 {
	table, window := &r.codes[c], r.peekBits()
	match := table.matches[window>>(64-lookupBits)]
	if !match.isFound {
		match = table.findSymbol(window, maxCodeBits)
		r.isInvalid = r.isInvalid || !match.isFound
	}
	if r.position += int(match.length); c < firstNumberColumn {
		return uint64(match.symbol)
	}
	least, extraBitCount := expandSymbol(uint64(match.symbol))
	if extraBitCount > windowBits-maxCodeBits {
		return least | r.readBits(extraBitCount)
	}
	r.position += extraBitCount
	return least | window<<match.length>>(64-extraBitCount)
}

// readCount reads a number that must not exceed limit.
func (r *fieldReader) readCount(c column, limit int) int {
	value := r.read(c)
	if limit < 0 || value > uint64(limit) {
		r.isInvalid = true
		return 0
	}
	return int(value)
}

// appendText reverses fieldList.addText for a text of up to maxBytes.
func (r *fieldReader) appendText(buffer []byte, columns textColumns, previous []byte, maxBytes int) []byte {
	carry := r.read(columns.gap)
	if carry == 0 {
		shared := r.readCount(columns.shared, len(previous))
		buffer = append(buffer, previous[:shared]...)
		for range r.readCount(columns.rest, maxBytes-shared) {
			buffer = append(buffer, byte(r.read(columns.character)))
		}
		return buffer
	}
	start := len(buffer)
	buffer = append(buffer, previous...)
	for index := len(buffer) - 1; carry > 0; index, carry = index-1, carry/10 {
		if index < start || buffer[index]-'0' >= 10 {
			r.isInvalid = true
			break
		}
		carry += uint64(buffer[index] - '0')
		buffer[index] = '0' + byte(carry%10)
	}
	return buffer
}
