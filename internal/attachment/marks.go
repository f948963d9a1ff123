package attachment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	// marksFileName is in the directory of the unpinned files. Its loss only postpones their collection.
	marksFileName = "UNREFERENCED"
	// marksHeader begins a file that has the running time of each mark. Without it, that counts as 0.
	marksHeader = "dagkv marks 2\n"
	// marksSaveInterval limits the running time that a crash loses.
	marksSaveInterval = time.Hour
	erasedIDBytes     = 8
	// erasedMarkRetention outlasts the copies of the relays without Config.RetentionAge.
	erasedMarkRetention = maxRetention + 2*maxScanInterval
)

// mark says for how long a file has had no reference.
type mark struct {
	// since is on the wall clock.
	since time.Time
	// startedAt is on the monotonic clock of this process. The time since then is how long the node has run with the mark, across restarts.
	startedAt time.Time
}

func makeMark(age time.Duration) mark {
	startedAt := time.Now().Add(-age)
	return mark{since: startedAt.Round(0), startedAt: startedAt}
}

func (s *Service) getRetention() time.Duration {
	return min(cmp.Or(s.config.RetentionAge, maxRetention), maxRetention)
}

// getAge returns how much of the retention has passed. That is running time, so that no error of the wall clock removes a file.
// Only Config.RetentionAge also ends it by the wall clock, since that is a deadline for the erasure.
func (s *Service) getAge(m mark) time.Duration {
	age := time.Since(m.startedAt)
	if s.config.RetentionAge > 0 {
		return max(age, time.Since(m.since)-(s.config.RetentionAge-s.getRetention()))
	}
	return age
}

// makeErasedRef returns the key of the mark that a relay keeps after it has erased ref ahead of the others. It has too little of the ID to fetch the file.
func makeErasedRef(ref files.Ref) files.Ref {
	erased := files.Ref{Size: 1} // Only the empty file may have the size 0.
	copy(erased.ID[:erasedIDBytes], ref.ID[:])
	return erased
}

// unmark restarts the retention of a file.
func (c *collector) unmark(ref files.Ref) {
	c.removeMark(makeErasedRef(ref))
	if c.removeMark(ref); c.used != nil {
		c.used[ref] = true
	}
}

func (c *collector) isMarked(ref files.Ref) bool {
	_, isMarked := c.marks[ref]
	return isMarked
}

func (c *collector) addMark(ref files.Ref, m mark) { c.marks[ref], c.hasUnsavedMarks = m, true }

func (c *collector) removeMark(ref files.Ref) {
	c.hasUnsavedMarks = c.hasUnsavedMarks || c.isMarked(ref)
	delete(c.marks, ref)
}

// listMarkAges returns wire.AttachmentQuery.UnreferencedMilliseconds for refs. An unpinned file may have lost its last reference since the last scan,
// so an offer gives it the minimum age. A relay that has erased it then fetches it only for a reference.
func (s *Service) listMarkAges(refs []files.Ref, isOffer bool) (ages []uint64) {
	for i, ref := range refs {
		s.mutex.Lock()
		m, isMarked := s.collector.marks[ref]
		isPinned := s.pins[ref] != nil
		s.mutex.Unlock()
		if (isMarked || isOffer && !isPinned) && s.findStore(ref) != nil {
			if ages == nil {
				ages = make([]uint64, len(refs))
			}
			if ages[i] = 1; isMarked {
				ages[i] = uint64(max(1, s.getAge(m).Milliseconds()))
			}
		}
	}
	return ages
}

// convertMarkAge takes a relay's element of wire.AttachmentQuery.UnreferencedMilliseconds. That relay may have marked the file long after this one erased it.
func (s *Service) convertMarkAge(ref files.Ref, milliseconds uint64) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if milliseconds > 0 && s.collector.isMarked(makeErasedRef(ref)) {
		return maxRetention
	}
	return time.Duration(min(milliseconds, uint64(maxRetention.Milliseconds()))) * time.Millisecond
}

// adoptMark continues the retention of a file that another relay has kept without a reference for age.
func (s *Service) adoptMark(ref files.Ref, age time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := &s.collector; !c.isMarked(ref) && !c.used[ref] {
		c.addMark(ref, makeMark(age))
	}
}

func (s *Service) getMarksPath() string {
	return s.config.Directory.GetChild(layout.AttachmentDirectoryName).Join(marksFileName)
}

// appendChecksum keeps a damaged time from ending a retention early.
func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

func (s *Service) loadMarks() {
	c := &s.collector
	c.marks, c.marksSavedAt = make(map[files.Ref]mark), time.Now()
	saved, _ := fileutil.ReadFile(s.config.Directory.FS, s.getMarksPath())
	content := saved[:max(0, len(saved)-crc32.Size)]
	isIntact := bytes.Equal(appendChecksum(slices.Clone(content)), saved)
	content, hasRunningTimes := bytes.CutPrefix(content, []byte(marksHeader))
	for reader := codec.NewReader(content); isIntact && reader.Len() > 0 && reader.Err() == nil; {
		ref, m := files.ReadRef(reader), mark{time.UnixMilli(int64(reader.Uint())), c.marksSavedAt}
		if hasRunningTimes {
			m.startedAt = m.startedAt.Add(-time.Duration(reader.Uint()) * time.Millisecond)
		}
		c.marks[ref] = m
	}
}

// saveMarks takes the mutex itself.
func (s *Service) saveMarks() error {
	c, encoded := &s.collector, []byte(marksHeader)
	s.mutex.Lock()
	c.hasUnsavedMarks, c.marksSavedAt = false, time.Now()
	for _, ref := range slices.SortedFunc(maps.Keys(c.marks), compareRefs) {
		m := c.marks[ref]
		encoded = codec.AppendUints(ref.Append(encoded), uint64(m.since.UnixMilli()), uint64(max(0, time.Since(m.startedAt).Milliseconds())))
	}
	s.mutex.Unlock()
	err := s.config.Directory.GetChild(layout.AttachmentDirectoryName).Create()
	if err == nil {
		err = fileutil.WriteFile(s.config.Directory.FS, s.getMarksPath(), appendChecksum(encoded))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.hasUnsavedMarks = c.hasUnsavedMarks || err != nil
	return err
}
