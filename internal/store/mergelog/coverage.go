package mergelog

import (
	"cmp"
	"errors"
	"slices"
)

// FindGaplessEnd returns the end of the log if its files have an intact record for each earlier position, and otherwise 0.
func (f Files) FindGaplessEnd() (end uint64, err error) {
	names, err := f.List()
	var ranges []Range
	for i := 0; i < len(names) && err == nil; i++ {
		ranges, err = f.appendIntactRanges(ranges, names[i])
	}
	if err != nil {
		return 0, err
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, positions := range ranges {
		if positions.First > end {
			return 0, nil
		}
		end = max(end, positions.End)
	}
	return end, nil
}

func (f Files) appendIntactRanges(ranges []Range, name string) ([]Range, error) {
	records, err := f.NewScanner(name)
	if err != nil {
		return nil, err
	}
	for {
		record, err := records.Next()
		switch last := len(ranges) - 1; {
		case record == nil || err != nil:
			return ranges, errors.Join(err, records.Close())
		case record.Merged == nil:
		case last >= 0 && ranges[last].End == record.Merged.First:
			ranges[last].End = record.Merged.Range().End
		default:
			ranges = append(ranges, record.Merged.Range())
		}
	}
}
