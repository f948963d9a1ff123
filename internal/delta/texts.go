package delta

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"
)

const (
	// Fields beyond maxColumnCount share the last column.
	maxColumnCount = 512
	// A longer text is not looked for again, and neither are the later texts of a column that has maxKnownTextCount.
	maxKnownTextBytes, maxKnownTextCount = 256, math.MaxUint16
	// maxKnownBytes limits all known texts and separators of a model, each with knownTextOverheadBytes.
	maxKnownBytes, knownTextOverheadBytes = 2 << 20, 4
)

// column has the texts of one field.
type column struct {
	hash uint32
	// wordsIndex is the index of the column that has the words of this one's phrases, or 0 until the first phrase.
	wordsIndex int
	// literals are the new texts: the output so far, or the remaining input.
	literals []byte
	// The known texts are those of the dictionary, which must not be modified, and then the added ones.
	inherited, added textList
}

// textList has each text in data, up to its element of ends.
type textList struct {
	data []byte
	ends []uint32
}

func (l *column) countTexts() int { return len(l.inherited.ends) + len(l.added.ends) }

func (l *column) getText(index int) []byte {
	list := &l.inherited
	if index >= len(list.ends) {
		list, index = &l.added, index-len(list.ends)
	}
	if index == 0 {
		return list.data[:list.ends[0]]
	}
	return list.data[list.ends[index-1]:list.ends[index]]
}

func (c *ColumnCoder) findColumn(field Field) *column { return &c.columns[c.findColumnIndex(field)] }

func (c *ColumnCoder) findColumnIndex(field Field) int {
	index, found := c.columnIndexes[field]
	switch {
	case found:
	case c.columnCount == maxColumnCount:
		index = maxColumnCount - 1
	default:
		index, c.columnIndexes[field] = c.columnCount, c.columnCount
		c.columns[index] = column{hash: combineHash(0, uint32(field)), literals: c.unreadLiterals[index]}
		delete(c.unreadLiterals, index)
		c.columnCount++
	}
	return index
}

// findText returns the index of text in l, or -1. A decoder always returns -1.
func (c *ColumnCoder) findText(l *column, text []byte) int {
	if !c.IsDecoding() && len(text) <= maxKnownTextBytes {
		for _, index := range c.getTextIndexes(l, text) {
			if int(index) < l.countTexts() && bytes.Equal(l.getText(int(index)), text) {
				return int(index)
			}
		}
	}
	return -1
}

func (c *ColumnCoder) getTextIndexes(l *column, text []byte) *[2]uint16 {
	return changeElement(c.textIndexes[:], &c.changedTextIndexes, uint32(xxhash.Sum64(text))^l.hash)
}

func (c *ColumnCoder) indexText(l *column, text []byte, index int) {
	indexes := c.getTextIndexes(l, text)
	*indexes = [2]uint16{uint16(index), indexes[0]}
}

// reserveKnownText reports whether the model has room for text.
func (c *ColumnCoder) reserveKnownText(text []byte) bool {
	c.knownBytes = min(c.knownBytes+len(text)+knownTextOverheadBytes, maxKnownBytes)
	return c.knownBytes < maxKnownBytes
}

// addText returns the index that text gets in l, or -1 if it gets none.
func (c *ColumnCoder) addText(l *column, text []byte) int {
	index := l.countTexts()
	if len(text) > maxKnownTextBytes || index == maxKnownTextCount || !c.reserveKnownText(text) {
		return -1
	}
	if !c.IsDecoding() {
		c.indexText(l, text, index)
	}
	l.added.data = append(l.added.data, text...)
	l.added.ends = append(l.added.ends, uint32(len(l.added.data)))
	return index
}

// codeKnownText codes the result of findText.
func (c *ColumnCoder) codeKnownText(l *column, context uint32, index int) int {
	if c.codeDecision(context, toBit(index >= 0)) == 0 {
		return -1
	}
	decoded := c.codeNumber(l.hash, uint64(index), 6)
	if decoded >= uint64(l.countTexts()) {
		c.Failf("text %d is not among the %d known ones", decoded, l.countTexts())
		return -1
	}
	return int(decoded)
}

// follower has the indexes of the two texts that last followed another text, the latest first.
type follower struct {
	check   uint16
	indexes [2]uint16
	// count is the number of valid indexes. history has a bit for each of the last two texts that was the first of them.
	count, history uint8
}

// findFollower returns the follower in l of the text that previous identifies.
func (c *ColumnCoder) findFollower(l *column, previous uint32) *follower {
	hash := combineHash(l.hash, previous)
	found := changeElement(c.followers[:], &c.changedFollowers, hash)
	if check := uint16(hash >> 16); found.check != check {
		*found = follower{check: check}
	}
	return found
}

// record takes the index of the text that has followed, or -1.
func (f *follower) record(index int) {
	isFirst := f.count > 0 && index == int(f.indexes[0])
	if f.history = f.history<<1&3 | uint8(toBit(isFirst)); !isFirst && index >= 0 {
		f.indexes, f.count = [2]uint16{uint16(index), f.indexes[0]}, min(f.count+1, 2)
	}
}

// codeFollowingText is codeKnownText for a text that f may predict.
func (c *ColumnCoder) codeFollowingText(l *column, f *follower, context uint32, index int) int {
	context += 4 * (4*uint32(f.count) + uint32(f.history))
	for rank, predicted := range f.indexes[:f.count] {
		if int(predicted) < l.countTexts() && c.codeDecision(context+uint32(rank), toBit(index == int(predicted))) == 1 {
			return int(predicted)
		}
	}
	return c.codeKnownText(l, context+2, index)
}

// codeLiteral codes a new text. A decoder appends it to buffer.
func (c *ColumnCoder) codeLiteral(buffer []byte, l *column, text []byte) []byte {
	// A JSON string cannot contain this byte, which stands for its quotes.
	const terminator = '\n'
	isString := len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' && bytes.IndexByte(text, terminator) < 0
	isString = c.codeDecision(l.hash-1, toBit(isString)) == 1
	switch {
	case !c.IsDecoding() && isString:
		l.literals = append(append(l.literals, text[1:len(text)-1]...), terminator)
	case !c.IsDecoding():
		c.CodeUint(fieldCount, l.hash, uint64(len(text)))
		l.literals = append(l.literals, text...)
	case isString:
		content, rest, isFound := bytes.Cut(l.literals, []byte{terminator})
		if !isFound {
			c.Failf("a column ends within a string")
		}
		buffer, l.literals = append(append(append(buffer, '"'), content...), '"'), rest
	default:
		size := c.CodeCount(fieldCount, l.hash, 0, len(l.literals))
		buffer, l.literals = append(buffer, l.literals[:size]...), l.literals[size:]
	}
	return buffer
}

// codeText returns text, or the decoded one, which must not be modified, and its index in l or -1.
func (c *ColumnCoder) codeText(l *column, text []byte) ([]byte, int) {
	index := c.codeKnownText(l, l.hash-2, c.findText(l, text))
	if index >= 0 {
		return l.getText(index), index
	}
	if decoded := c.codeLiteral(nil, l, text); c.IsDecoding() {
		text = decoded
	}
	return text, c.addText(l, text)
}

// CodeText codes any byte string that may repeat, such as an author. The result must not be modified.
// Equal texts of one field mostly get an equal number, which can predict other items. It is 0 for a long text.
func (c *ColumnCoder) CodeText(field Field, text []byte) (_ []byte, number uint32) {
	return c.codeName(c.findColumn(field), 0, text)
}

// codeName is CodeText with the number of a related text.
func (c *ColumnCoder) codeName(l *column, related uint32, text []byte) (_ []byte, number uint32) {
	predicted := c.findFollower(l, related)
	index := c.codeFollowingText(l, predicted, l.hash+256, c.findText(l, text))
	if index >= 0 {
		text = l.getText(index)
	} else {
		if decoded := c.codeNewText(nil, l, text); c.IsDecoding() {
			text = decoded
		}
		index = c.addText(l, text)
	}
	predicted.record(index)
	c.Spend(len(text))
	return text, uint32(index + 1)
}

// CodeKey codes a key as the text before its last digits, and the difference of those to the highest number of field so far.
// related is the number of a text that may predict the start of the key. A decoder's result is its caller's.
func (c *ColumnCoder) CodeKey(field Field, related uint32, key []byte) []byte {
	split := len(key)
	for split > 0 && len(key)-split < maxNumberDigits && isDigit(key[split-1]) {
		split--
	}
	if len(key)-split < minNumberDigits {
		split = len(key)
	}
	// The fields share their prefixes.
	prefix, _ := c.codeName(c.findColumn(fieldKeyPrefix), related, key[:split])
	digitCount := c.CodeCount(fieldKeyPrefix, uint32(field), len(key)-split, maxNumberDigits)
	number, _ := parseDigits(key[split:])
	if digitCount > 0 && c.Spend(digitCount) {
		context := combineHash(uint32(field), uint32(digitCount))
		highest := &c.lastNumbers[context%uint32(len(c.lastNumbers))]
		number = *highest + c.CodeInt(fieldKeyPrefix+1, context, number-*highest)
		*highest = max(*highest, number)
	}
	if !c.IsDecoding() {
		return key
	}
	key = append(append(make([]byte, 0, len(prefix)+digitCount), prefix...), digitTemplate[:digitCount]...)
	fillDigits(key[len(prefix):], uint64(number))
	return key
}
