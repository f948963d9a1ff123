package importfile

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"unicode"
)

// maxRecordedCells bounds each map of a headerCandidate.
const maxRecordedCells = 1 << 16

var errOtherHeader = errors.New("looks like the header of another file")

// headerCandidate is a CSV row that has the names of the key's columns in other columns. It is either the header of a concatenated file,
// or a row such as "ana,user" under "user,role". Below a header those columns have keys, so they have new cells, and no repeated ones.
type headerCandidate struct {
	header *csvHeader
	// line is that of the candidate, or 0 if there is none or a later row has ruled it out.
	line int
	// hasEvidence says that the candidate counts as a header unless a later row rules it out.
	hasEvidence bool
	// isAfterNumberedKey is such evidence. Only a repeat in adjacent rows outweighs it, since a third file may have the name in the same column.
	isAfterNumberedKey bool
	// isFinal says that no later row can rule it out, since another header may have followed.
	isFinal bool
	// indexes are the columns with the names. They stay after it is ruled out, so that further rows of its form are no candidates.
	indexes []int
	// codeCells are the cells of the candidate, if it has a name only in another letter case.
	codeCells []string
	// cellsAbove has the hashes of the file's first cells that precede the candidate.
	cellsAbove map[uint64]bool
	// keysBelow maps the hash of the cells at indexes to that of the key, for recent rows from the candidate on.
	keysBelow map[uint64]uint64
}

// isHeader reports whether the rows so far make the candidate a header.
func (c *headerCandidate) isHeader() bool { return c.line > 0 && c.hasEvidence }

// endSearch takes a further header. The rows below that tell nothing about a candidate above it.
func (c *headerCandidate) endSearch() {
	if c.isFinal = c.isHeader(); !c.isFinal && c.line > 0 {
		c.line, c.indexes = 0, nil
	}
}

// addRow takes each row that is neither blank nor the first file's header. isPossible is the result of classifyOtherHeader.
func (c *headerCandidate) addRow(cells []string, line int, isPossible, isAfterNumberedKey bool) {
	if isPossible {
		if indexes := c.header.findKeyNames(cells); !slices.Equal(indexes, c.indexes) {
			if c.endSearch(); !c.isFinal {
				c.line, c.indexes, c.codeCells, c.keysBelow = line, indexes, nil, make(map[uint64]uint64)
				c.hasEvidence, c.isAfterNumberedKey = isAfterNumberedKey, isAfterNumberedKey
				if !c.header.hasExactKeyNames(cells) {
					c.codeCells = slices.Clone(cells)
				}
			}
		}
	}
	switch {
	case c.isFinal:
	case c.line == 0:
		c.recordCellsAbove(cells)
	case len(cells) != len(c.header.names):
		c.hasEvidence, c.isFinal = true, true
	default:
		c.addRowBelow(cells, line)
	}
}

func (c *headerCandidate) recordCellsAbove(cells []string) {
	if c.cellsAbove == nil {
		c.cellsAbove = make(map[uint64]bool)
	}
	for i := 0; i < len(cells) && len(c.cellsAbove) < maxRecordedCells; i++ {
		c.cellsAbove[hashCells(cells, i)] = true
	}
}

func (c *headerCandidate) addRowBelow(cells []string, line int) {
	cellsHash, keyHash := hashCells(cells, c.indexes...), hashCells(cells, c.header.keyIndexes...)
	if earlierKeyHash, found := c.keysBelow[cellsHash]; found && earlierKeyHash != keyHash {
		c.line = 0
	} else if c.isAfterNumberedKey || len(c.keysBelow) == maxRecordedCells {
		clear(c.keysBelow)
	}
	c.keysBelow[cellsHash] = keyHash
	c.hasEvidence = c.hasEvidence || line > c.line && slices.ContainsFunc(c.indexes, func(index int) bool {
		// "TX" below "ID" is a code of the same kind.
		return !c.cellsAbove[hashCells(cells, index)] && (c.codeCells == nil || getCasePattern(cells[index]) != getCasePattern(c.codeCells[index]))
	})
}

// hashCells hashes the cells at indexes, with their positions.
func hashCells(cells []string, indexes ...int) (hash uint64) {
	for _, index := range indexes {
		hash = maphash.Comparable(keyHashSeed, [3]uint64{hash, uint64(index), maphash.String(keyHashSeed, cells[index])})
	}
	return hash
}

// getCasePattern replaces each letter of cell by "A" or "a".
func getCasePattern(cell string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsUpper(character) {
			return 'A'
		} else if unicode.IsLetter(character) {
			return 'a'
		}
		return character
	}, cell)
}

// findKeyNames returns the indexes of the cells that have the name of a key's column, in any letter case.
func (h csvHeader) findKeyNames(cells []string) (indexes []int) {
	for i, cell := range cells {
		if slices.ContainsFunc(h.keyIndexes, func(index int) bool { return strings.EqualFold(trimColumnName(cell), h.names[index]) }) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// hasExactKeyNames reports whether cells has the name of each column of the key, in the header's letter case.
func (h csvHeader) hasExactKeyNames(cells []string) bool {
	return !slices.ContainsFunc(h.keyIndexes, func(index int) bool {
		return !slices.ContainsFunc(cells, func(cell string) bool { return isColumnName(cell, h.names[index]) })
	})
}

func newOtherHeaderError(line, headerLine int) error {
	return fmt.Errorf("line %d %w, whose columns differ from those of line %d; import each file by itself", line, errOtherHeader, headerLine)
}
