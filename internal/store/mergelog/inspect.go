package mergelog

import "errors"

// HasIntactTail reports whether the segments replay without damage. Only a replay tells a damaged last record from a torn one.
func (f Files) HasIntactTail() bool {
	numbers, err := f.ListSegments(0)
	if err != nil || len(numbers) == 0 {
		return err == nil
	}
	first, err := f.findFirstPosition(numbers)
	if err != nil {
		return false
	}
	result, err := f.Replay(numbers[0], 0, &discardingReplayer{end: first})
	return err == nil && result.Damage == nil
}

// findFirstPosition returns the log position of the first block in the segments numbers, or 0.
func (f Files) findFirstPosition(numbers []uint64) (uint64, error) {
	for _, number := range numbers {
		records, err := f.NewScanner(FileID{Number: number}.GetName())
		if err != nil {
			return 0, err
		}
		record, err := records.Next()
		for record != nil && record.Merged == nil {
			record, err = records.Next()
		}
		if err = errors.Join(err, records.Close()); err != nil {
			return 0, err
		}
		if record != nil {
			return record.Merged.First, nil
		}
	}
	return 0, nil
}

// MeasureSegments returns the size of the segments that it can list and inspect.
func (f Files) MeasureSegments() (byteCount int64) {
	numbers, _ := f.ListSegments(0)
	for _, number := range numbers {
		if info, err := f.FS.Stat(f.GetPath(FileID{Number: number})); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}
