package importfile

import (
	"fmt"
	"slices"
	"strings"
)

// headerCandidate is a CSV row that has the names of the key's columns in other columns. It is either the header of a concatenated file,
// or a row such as "ana,user" under "user,role". Below a header those columns have keys, so they differ between adjacent rows.
type headerCandidate struct {
	header *csvHeader
	// line is that of the candidate, or 0 if there is none or a later row has ruled it out.
	line int
	// isFinal says that no later row can rule it out, since another header may have followed.
	isFinal bool
	// indexes are the columns with the names. They stay after it is ruled out, so that further rows of its form are no candidates.
	indexes []int
	// previousCells are those of the last row while line is not 0.
	previousCells []string
}

// addRow takes each row that is neither blank nor the first file's header. isPossible is the result of classifyOtherHeader.
func (c *headerCandidate) addRow(cells []string, line int, isPossible bool) {
	if isPossible {
		if indexes := c.header.findKeyNames(cells); !slices.Equal(indexes, c.indexes) {
			if c.isFinal = c.line > 0; !c.isFinal {
				c.line, c.indexes, c.previousCells = line, indexes, c.previousCells[:0]
			}
		}
	}
	if c.isFinal = c.isFinal || c.line > 0 && len(cells) != len(c.header.names); c.line == 0 || c.isFinal {
		return
	}
	isDifferent := func(index int) bool { return cells[index] != c.previousCells[index] }
	if len(c.previousCells) > 0 && !slices.ContainsFunc(c.indexes, isDifferent) && slices.ContainsFunc(c.header.keyIndexes, isDifferent) {
		c.line = 0
	}
	c.previousCells = append(c.previousCells[:0], cells...)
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

func newOtherHeaderError(line, headerLine int) error {
	return fmt.Errorf("line %d looks like the header of another file, whose columns differ from those of line %d; import each file by itself", line, headerLine)
}
