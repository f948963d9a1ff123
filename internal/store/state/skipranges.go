package state

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
)

// A merge reads nothing, so the index cannot list the keys that have a value or a conflict. Filtered scans therefore record the long
// ranges in which they have found no key, and later ones seek past those. A write that may add a match splits its range.
// The ranges are only in memory, and losing one costs only time. See journal/skip-ranges.md.
const (
	// minSkippedKeys is about as many steps as a seek costs.
	minSkippedKeys = 32
	// maxSkippedKeys saturates skipRange.keyCount.
	maxSkippedKeys = 1 << 24
	// maxSkipListBytes limits the ranges of one filter, each of which takes bytesPerSkipRange besides its bounds.
	maxSkipListBytes, bytesPerSkipRange = 2 << 20, 64
	// maxFoundRanges is how many new ranges a scanner holds before it adds them to the list.
	maxFoundRanges = 256
)

// Filter selects keys by their live versions.
type Filter uint8

// The filters.
const (
	// WithValue selects the keys with a version that is not a tombstone. Their winner may be one.
	WithValue Filter = iota
	// WithConflict selects the keys with more than one version, and those for which each scan calls SelectKey.
	WithConflict
	filterCount
)

func (f Filter) matches(live []Entry) bool {
	if f == WithConflict {
		return len(live) > 1
	}
	return slices.ContainsFunc(live, func(entry Entry) bool { return !entry.Deleted })
}

// mayAddMatch reports whether the key of entry may match after it and not before.
func (f Filter) mayAddMatch(entry *memtableEntry) bool {
	return !entry.removal && !entry.purged && (f == WithConflict || !entry.deleted)
}

// skipRange is the keys from first up to, and without, end. None of them matches in a view from log position since on.
type skipRange struct {
	first, end string
	since      uint64
	// keyCount bounds the steps that the range saves. Both parts of a split keep it, since their shares are unknown.
	keyCount int
}

// skipList has the ranges of one filter. Its mutex precedes DB.mutex in the lock order.
type skipList struct {
	mutex sync.Mutex
	// ranges ascend and are disjoint. The slice is replaced, never modified.
	ranges []skipRange
	// The ranges hold for the views of DB.generation generation up to log position end.
	generation, end uint64
}

// recentWrites is the entries of the memtables at one moment. It is readable without a lock.
type recentWrites struct {
	generation uint64
	// The tables have the blocks at the log positions from first up to end.
	first, end uint64
	tables     []tableWrites
}

type tableWrites struct {
	base      uint64
	keys      keyList
	entries   pagedList[memtableEntry]
	entryKeys pagedList[uint32]
}

func (d *DB) getRecentWrites() recentWrites {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	writes := recentWrites{generation: d.generation, end: d.active.base + uint64(d.active.hashes.length)}
	for _, table := range []*Memtable{d.active, d.frozen} {
		if table != nil {
			writes.first = table.base
			writes.tables = append(writes.tables, tableWrites{table.base, table.state.keys, table.state.entries, table.state.entryKeys})
		}
	}
	return writes
}

// splitRanges takes ranges that hold up to log position start, and returns those that hold up to w.end.
func (w *recentWrites) splitRanges(ranges []skipRange, filter Filter, generation, start uint64) []skipRange {
	if len(ranges) == 0 || generation != w.generation || start < w.first {
		return nil
	}
	var keys [][]byte
	for _, table := range w.tables {
		for index := table.entries.length - 1; index >= 0; index-- {
			entry := table.entries.getElement(uint32(index))
			if table.base+uint64(entry.offset) < start {
				break
			}
			if !filter.mayAddMatch(entry) {
				continue
			}
			key := table.keys.getKey(*table.entryKeys.getElement(uint32(index)))
			if rest := dropRangesBelow(ranges, key); len(rest) > 0 && rest[0].first <= string(key) {
				keys = append(keys, key)
			}
		}
	}
	if len(keys) == 0 {
		return ranges
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	split := make([]skipRange, 0, len(ranges))
	for _, part := range ranges {
		count := sort.Search(len(keys), func(i int) bool { return string(keys[i]) >= part.end })
		for _, key := range keys[:count] {
			if part.first < string(key) {
				split = append(split, skipRange{part.first, string(key), part.since, part.keyCount})
			}
			part.first = string(key) + "\x00"
		}
		if part.first < part.end {
			split = append(split, part)
		}
		keys = keys[count:]
	}
	return limitRanges(split)
}

// dropRangesBelow returns the ranges that end after key.
func dropRangesBelow(ranges []skipRange, key []byte) []skipRange {
	return ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].end > string(key) }):]
}

// limitRanges removes the shortest ranges, in place, until the others fit maxSkipListBytes.
func limitRanges(ranges []skipRange) []skipRange {
	for minKeyCount := 2 * minSkippedKeys; ; minKeyCount *= 2 {
		size := 0
		for _, part := range ranges {
			size += bytesPerSkipRange + len(part.first) + len(part.end)
		}
		if size <= maxSkipListBytes {
			return ranges
		}
		ranges = slices.DeleteFunc(ranges, func(part skipRange) bool { return part.keyCount < minKeyCount })
	}
}

// uniteRanges returns the union of two lists that hold up to the same log position.
func uniteRanges(ranges, added []skipRange) []skipRange {
	all := slices.Concat(ranges, added)
	slices.SortFunc(all, func(a, b skipRange) int { return cmp.Compare(a.first, b.first) })
	united := all[:1]
	for _, part := range all[1:] {
		if last := &united[len(united)-1]; part.first < last.end {
			last.end, last.since, last.keyCount = max(last.end, part.end), max(last.since, part.since), max(last.keyCount, part.keyCount)
		} else {
			united = append(united, part)
		}
	}
	return limitRanges(united)
}

// updateSkipList applies the writes so far to the list of filter, adds what scanner has found unless that is nil, and returns the result.
func (d *DB) updateSkipList(filter Filter, scanner *Scanner) (ranges []skipRange, generation uint64) {
	list := &d.skipLists[filter]
	list.mutex.Lock()
	defer list.mutex.Unlock()
	writes := d.getRecentWrites()
	list.ranges = writes.splitRanges(list.ranges, filter, list.generation, list.end)
	list.generation, list.end = writes.generation, writes.end
	if scanner != nil {
		if added := writes.splitRanges(scanner.skips.found, filter, scanner.generation, scanner.end); len(added) > 0 {
			list.ranges = uniteRanges(list.ranges, added)
		}
	}
	return list.ranges, list.generation
}

// updateSkipLists must precede the release of a memtable, whose writes the lists would otherwise miss.
func (d *DB) updateSkipLists() {
	for filter := range filterCount {
		d.updateSkipList(filter, nil)
	}
}

// skipCursor is the state of a filtered scan.
type skipCursor struct {
	filter Filter
	// ranges are those that the scan has not passed, and found those that it has not added to the list.
	ranges, found []skipRange
	// The scan has found no match from runFirst up to runEnd. That is runKeyCount keys. hasRunStep says that it has visited one of them.
	runFirst, runEnd []byte
	runKeyCount      int
	hasRunStep       bool
}

// SetFilter lets Next omit keys that filter does not select. It precedes Next, and excludes SkipBelow and IncludeMarkers.
func (c *Scanner) SetFilter(filter Filter) {
	c.skips = &skipCursor{filter: filter}
	if ranges, generation := c.db.updateSkipList(filter, nil); generation == c.generation {
		c.skips.ranges = ranges
	}
}

// skipRangeAt seeks past the range that contains key, and reports whether there is one.
func (c *Scanner) skipRangeAt(key []byte) bool {
	s := c.skips
	if s == nil || len(s.ranges) == 0 || string(key) < s.ranges[0].first {
		return false
	}
	if s.ranges[0].end <= string(key) {
		s.ranges = dropRangesBelow(s.ranges, key)
	}
	if len(s.ranges) == 0 || string(key) < s.ranges[0].first || s.ranges[0].since > c.end {
		return false
	}
	skipped := s.ranges[0]
	if s.runKeyCount == 0 {
		s.runFirst = append(s.runFirst[:0], skipped.first...)
	}
	s.ranges, s.runEnd = s.ranges[1:], append(s.runEnd[:0], skipped.end...)
	s.runKeyCount = min(s.runKeyCount+skipped.keyCount, maxSkippedKeys)
	c.SkipBelow(s.runEnd)
	return true
}

// recordKey takes the current key, whose versions are live.
func (c *Scanner) recordKey(live []Entry) {
	s := c.skips
	if s == nil {
		return
	}
	if s.filter.matches(live) {
		c.endRun(maxFoundRanges)
		return
	}
	if s.runKeyCount == 0 {
		s.runFirst = append(s.runFirst[:0], c.key...)
	}
	s.runEnd, s.runKeyCount, s.hasRunStep = append(append(s.runEnd[:0], c.key...), 0), s.runKeyCount+1, true
}

// SelectKey keeps later scans with the same filter from skipping the current key, whose value they need.
func (c *Scanner) SelectKey() {
	if s := c.skips; s.runKeyCount > 0 {
		s.runEnd, s.runKeyCount = append(s.runEnd[:0], c.key...), s.runKeyCount-1
		c.endRun(maxFoundRanges)
	}
}

// endRun records the current run, and adds the found ranges to the list if there are minFoundCount.
func (c *Scanner) endRun(minFoundCount int) {
	s := c.skips
	if s.hasRunStep && s.runKeyCount >= minSkippedKeys {
		s.found = append(s.found, skipRange{string(s.runFirst), string(s.runEnd), c.end, s.runKeyCount})
	}
	if s.runKeyCount, s.hasRunStep = 0, false; len(s.found) >= minFoundCount {
		c.db.updateSkipList(s.filter, c)
		s.found = nil
	}
}
