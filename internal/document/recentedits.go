package document

import (
	"cmp"
	"maps"
	"slices"
)

// A process that is cloned with its memory continues its writer twice, and the last dot of the later copy then covers the edits of the other.
// So the vector also has the times of a writer's recent edits. A dot between two of those is an edit of another copy.

// maxRecentEdits limits the stored times of one writer, and maxDocumentRecentEdits those of all writers, apart from their last dots.
const maxRecentEdits, maxDocumentRecentEdits = 32, 64

// listRecentTimes returns the ascending times of all edits of the writer of last that v has seen from the first of those times on.
// last is a dot of v, and has the final time. The result must not be modified.
func (v *versionVector) listRecentTimes(last Dot) []uint64 {
	if times, found := v.recentTimes[last.writer]; found {
		return times
	}
	return []uint64{last.time}
}

func (v *versionVector) setRecentTimes(writer uint64, times []uint64) {
	if len(times) < 2 {
		delete(v.recentTimes, writer)
		return
	}
	if v.recentTimes == nil {
		v.recentTimes = make(map[uint64][]uint64)
	}
	v.recentTimes[writer] = times[max(0, len(times)-1-maxRecentEdits):]
}

// hasSkippedDot reports whether v covers dot only by an edit of a clone of its writer.
func (v *versionVector) hasSkippedDot(dot Dot) bool {
	times := v.recentTimes[dot.writer]
	index, found := slices.BinarySearch(times, dot.time)
	return !found && index > 0 && index < len(times)
}

// joinRecentTimes precedes the addition of dot to v. times has the recent edits that end with dot, or is nil if dot covers all earlier edits.
func (v *versionVector) joinRecentTimes(dot Dot, times []uint64) {
	if len(times) == 0 && v.recentTimes[dot.writer] == nil {
		return
	}
	if times == nil {
		times = []uint64{dot.time}
	}
	if index := v.findWriter(dot.writer); index >= 0 {
		own := v.listRecentTimes(v.dots[index])
		firstTime := max(own[0], times[0])
		times = slices.DeleteFunc(slices.Concat(own, times), func(time uint64) bool { return time < firstTime })
		slices.Sort(times)
	}
	v.setRecentTimes(dot.writer, slices.Compact(times))
}

// appendRecentTimes appends, for the writers with the latest edits, each index and the intervals between the recent edits, the newest first.
func (e *stampEncoder) appendRecentTimes() {
	vector, remainingCount := e.vector, maxDocumentRecentEdits
	if len(vector.recentTimes) == 0 {
		return
	}
	getLastDot := func(writer uint64) Dot { return vector.dots[vector.findWriter(writer)] }
	writers := slices.SortedFunc(maps.Keys(vector.recentTimes), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(getLastDot(b).time, getLastDot(a).time), cmp.Compare(a, b))
	})
	e.appendSection(`,"recent":[`, "]", func() {
		for i := 0; i < len(writers) && remainingCount > 0; i++ {
			times := vector.recentTimes[writers[i]]
			e.startItem().appendText("[").appendNumber(uint64(vector.findWriter(writers[i])))
			for j := len(times) - 1; j > 0 && remainingCount > 0; j, remainingCount = j-1, remainingCount-1 {
				e.appendText(",").appendNumber(times[j] - times[j-1])
			}
			e.appendText("]")
		}
	})
}

// readRecentTimes reads one element of appendRecentTimes.
func (s *stampDecoder) readRecentTimes(array []byte) {
	vector := &s.document.vector
	var writer uint64
	var buffer [1 + maxRecentEdits]uint64
	first := len(buffer)
	s.visitElements(array, func(element []byte) {
		if first == len(buffer) {
			if index := s.readIndex(element); s.check(index >= 0) {
				first, writer, buffer[first-1] = first-1, vector.dots[index].writer, vector.dots[index].time
			}
		} else if interval := s.readNumber(element, buffer[first]); s.check(interval > 0) && first > 0 {
			first, buffer[first-1] = first-1, buffer[first]-interval
		}
	})
	vector.setRecentTimes(writer, slices.Clone(buffer[first:]))
}
