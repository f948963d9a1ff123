package state

import (
	"errors"
	"slices"
	"sync/atomic"
)

const (
	// maxSearchSteps bounds the time of one call of FindSkipRanges.
	maxSearchSteps = 256 << 10
	// A search follows minSearchDeletions, or one deletion per liveKeysPerDeletion live keys, which bounds its cost per deletion.
	minSearchDeletions, liveKeysPerDeletion = 16 << 10, 8
	// maxSearchDelayCalls is how many calls a search waits for the deletions to pause.
	maxSearchDelayCalls = 60
)

// skipSearch is a scan in the background, which spares the first scan after many deletions its steps over them.
type skipSearch struct {
	// deletionCount counts the merged deletions since the start of the last search.
	deletionCount atomic.Int64

	// These belong to FindSkipRanges. A search in progress has passed lastKey, and found liveKeyCount keys with a value.
	previousDeletionCount, liveKeyCount int64
	delayedCallCount                    int
	lastKey                             []byte
}

// IsSkipSearchDue reports whether FindSkipRanges has work. One goroutine calls both, about once a second.
func (d *DB) IsSkipSearchDue() bool {
	d.updateSkipLists() // A scan then has at most a second of writes to apply.
	s := &d.skipSearch
	count := s.deletionCount.Load()
	isPaused := count == s.previousDeletionCount
	if s.previousDeletionCount = count; s.lastKey != nil || count < max(minSearchDeletions, s.liveKeyCount/liveKeysPerDeletion) {
		return s.lastKey != nil
	}
	s.delayedCallCount++
	return isPaused || s.delayedCallCount >= maxSearchDelayCalls
}

// FindSkipRanges does one step of the search, and reports whether there is more. A failure ends the search.
// openScanner is NewScanner for all keys after startAfter.
func (d *DB) FindSkipRanges(openScanner func(startAfter []byte) (*Scanner, error)) (more bool, err error) {
	s := &d.skipSearch
	startAfter := s.lastKey
	if s.lastKey = nil; startAfter == nil {
		s.deletionCount.Store(0)
		s.liveKeyCount, s.delayedCallCount = 0, 0
	}
	scanner, err := openScanner(startAfter)
	if err != nil {
		return false, err
	}
	scanner.SetFilter(WithValue)
	for stepCount := 1; ; stepCount++ {
		key, live, err := scanner.Next()
		if WithValue.matches(live) {
			s.liveKeyCount++
		}
		if key == nil || stepCount == maxSearchSteps {
			s.lastKey = slices.Clone(key)
			return key != nil, errors.Join(err, scanner.Close())
		}
	}
}
