package attachment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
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
	// maxRetention is how long a relay keeps an unreferenced file, which a revert or a device that was offline may refer to again.
	maxRetention = 30 * 24 * time.Hour
	// A file is marked, and later removed, by a scan. So it stays up to two intervals longer than its retention.
	scansPerRetention = 8
	maxScanInterval   = 24 * time.Hour
	// minErasureMargin is how long an erasure may take before it is overdue, unless a quarter of the retention is longer.
	minErasureMargin = 10 * time.Minute
	// marksFileName is in the directory of the unpinned files. Its loss only postpones their collection.
	marksFileName = "UNREFERENCED"
)

// collector follows the references in the state, and removes the files that have had none for the retention.
// Service.mutex guards it, and only the maintenance task writes the fields of scans.
type collector struct {
	// marks has the time since which each unreferenced file has been so. savedMarks is the content of their file.
	marks      map[files.Ref]time.Time
	savedMarks []byte
	// used is not nil during a scan. It has the files that were written, offered or referred to since its start.
	used      map[files.Ref]bool
	overdueAt time.Time

	// The last of scanCount scans ended at scannedAt, and the next one starts at earliestScan at the soonest.
	scanCount               uint64
	scannedAt, earliestScan time.Time
	// isFollowing says that the missing files reflect the log below position.
	isFollowing bool
	position    uint64
	// hasCollected says that the last scan ran while the node was current.
	hasCollected bool

	startedPassCount, completePassCount uint64
	isPassRequested                     bool
}

// unmark restarts the retention of a file.
func (c *collector) unmark(ref files.Ref) {
	if delete(c.marks, ref); c.used != nil {
		c.used[ref] = true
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
	c.marks = make(map[files.Ref]time.Time)
	c.savedMarks, _ = fileutil.ReadFile(s.config.Directory.FS, s.getMarksPath())
	content := c.savedMarks[:max(0, len(c.savedMarks)-crc32.Size)]
	isIntact := bytes.Equal(appendChecksum(slices.Clone(content)), c.savedMarks)
	for reader := codec.NewReader(content); isIntact && reader.Len() > 0 && reader.Err() == nil; {
		ref := files.ReadRef(reader)
		c.marks[ref] = time.UnixMilli(int64(reader.Uint()))
	}
}

// saveMarks takes the mutex itself.
func (s *Service) saveMarks() error {
	c := &s.collector
	var encoded []byte
	s.mutex.Lock()
	for _, ref := range slices.SortedFunc(maps.Keys(c.marks), func(a, b files.Ref) int { return bytes.Compare(a.ID[:], b.ID[:]) }) {
		encoded = codec.AppendUints(ref.Append(encoded), uint64(c.marks[ref].UnixMilli()))
	}
	s.mutex.Unlock()
	if len(encoded) > 0 {
		encoded = appendChecksum(encoded)
	}
	if bytes.Equal(encoded, c.savedMarks) {
		return nil
	}
	err := s.config.Directory.GetChild(layout.AttachmentDirectoryName).Create()
	if err == nil {
		err = fileutil.WriteFile(s.config.Directory.FS, s.getMarksPath(), encoded)
	}
	if err == nil {
		c.savedMarks = encoded
	}
	return err
}

func (s *Service) getRetention() time.Duration {
	return min(cmp.Or(s.config.RetentionAge, maxRetention), maxRetention)
}

// updateReferences reads the new values, or all of them if that is due.
func (s *Service) updateReferences() error {
	c, now := &s.collector, time.Now()
	// The wall clock also runs while the device is suspended.
	isDue := now.Round(0).Sub(c.scannedAt).Abs() >= min(s.getRetention()/scansPerRetention, maxScanInterval)
	// The deletion of its key is the only way to give up a damaged pin.
	hasDamagedPin := len(s.pinned.ListDamaged()) > 0
	if !s.config.IsRelay {
		if now.Before(c.earliestScan) || !hasDamagedPin && (s.config.RetentionAge == 0 || !isDue) {
			return nil
		}
		return s.scanReferences()
	}
	err := ErrLogGap
	if c.isFollowing {
		err = s.followLog()
	}
	if now.Before(c.earliestScan) || c.isFollowing && !isDue && !hasDamagedPin && (c.hasCollected || !s.host.IsCurrent()) {
		return err
	}
	return s.scanReferences()
}

// followLog adds the references in the new blocks to the missing files, unless the relay has them.
func (s *Service) followLog() (err error) {
	c := &s.collector
	position, err := s.host.ReadNewValues(s.ctx, c.position, func(value []byte) {
		for ref := range FindReferences(value) {
			s.placement.RLock()
			isStored := s.findStore(ref) != nil
			s.mutex.Lock()
			if c.unmark(ref); !isStored {
				s.copier.addMissing(ref)
			}
			s.mutex.Unlock()
			s.placement.RUnlock()
		}
	})
	c.position, c.isFollowing = position, err == nil
	return err
}

// scanReferences replaces the missing files, and collects. A relay collects only if it is current, since it may lack a reference otherwise.
func (s *Service) scanReferences() error {
	c, start, referenced := &s.collector, time.Now(), make(map[files.Ref]bool)
	mayCollect := !s.config.IsRelay || s.host.IsCurrent()
	s.mutex.Lock()
	c.used = make(map[files.Ref]bool)
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		c.used = nil
	}()
	position, scanError := s.host.ScanValues(s.ctx, func(value []byte) {
		for ref := range FindReferences(value) {
			referenced[ref] = true
		}
	})
	pinned, pinnedError := s.pinned.List()
	unpinned, err := s.unpinned.List()
	c.earliestScan = time.Now().Add(dutyDivisor * time.Since(start))
	if err = errors.Join(pinnedError, err); err != nil {
		return err
	}
	entries := slices.Concat(pinned, unpinned)
	if s.config.IsRelay {
		s.replaceMissing(referenced, entries)
	}
	if scanError != nil {
		return scanError
	}
	s.mutex.Lock()
	c.scanCount, c.scannedAt, c.hasCollected, c.position, c.isFollowing = c.scanCount+1, time.Now(), mayCollect, position, true
	s.mutex.Unlock()
	if s.config.IsRelay {
		err = s.followLog()
	}
	if err != nil || !mayCollect {
		return err
	}
	if err := s.collect(slices.DeleteFunc(entries, func(entry files.Entry) bool { return referenced[entry.Ref] })); err != nil {
		s.config.Logger.Warn("cannot collect the unreferenced attachments", "error", err)
	}
	return nil
}

func (s *Service) replaceMissing(referenced map[files.Ref]bool, entries []files.Entry) {
	absent := maps.Clone(referenced)
	for _, entry := range entries {
		if !entry.IsPartial {
			delete(absent, entry.Ref)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.copier.missing)
	for ref := range absent {
		s.copier.addMissing(ref)
	}
}

// collect takes all unreferenced files. It keeps an intact pinned one, which still has too few copies to survive until a revert.
func (s *Service) collect(unreferenced []files.Entry) (err error) {
	c, now, retention := &s.collector, time.Now().Round(0), s.getRetention()
	s.mutex.Lock()
	marks := make(map[files.Ref]time.Time)
	for _, entry := range unreferenced {
		// A mark from before the clock was set back must not wait for its former time.
		if since, isMarked := c.marks[entry.Ref]; isMarked && since.Before(now) {
			marks[entry.Ref] = since
		} else if !c.used[entry.Ref] {
			marks[entry.Ref] = now
		}
	}
	c.marks = maps.Clone(marks)
	s.mutex.Unlock()
	for ref, since := range marks {
		if s.pinned.IsDamaged(ref) && s.discardPin(ref, func(*pin) bool { return !c.used[ref] }) {
			s.config.Logger.Warn("removed a damaged attachment that no value refers to", "attachment", ref)
		}
		if now.Sub(since) >= retention {
			err = errors.Join(err, s.removeMarked(ref))
		}
	}
	s.mutex.Lock()
	c.overdueAt = time.Time{}
	if s.config.RetentionAge > 0 && len(c.marks) > 0 {
		oldest := slices.MinFunc(slices.Collect(maps.Values(c.marks)), time.Time.Compare)
		c.overdueAt = oldest.Add(s.config.RetentionAge + max(s.config.RetentionAge/4, minErasureMargin))
	}
	s.mutex.Unlock()
	return errors.Join(err, s.unpinned.Sync(), s.saveMarks())
}

// removeMarked keeps a file that has been used meanwhile.
func (s *Service) removeMarked(ref files.Ref) error {
	s.placement.Lock()
	defer s.placement.Unlock()
	s.mutex.Lock()
	_, isMarked := s.collector.marks[ref]
	isPinned := s.pins[ref] != nil
	s.mutex.Unlock()
	if !isMarked || isPinned {
		return nil
	}
	// A relay's partly received file is in the directory of the pinned ones.
	err := errors.Join(s.pinned.Remove(ref), s.removeUnpinned(ref))
	if errors.Is(err, files.ErrInUse) {
		return nil
	} else if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.collector.marks, ref)
	}
	return err
}

func (s *Service) removeUnpinned(ref files.Ref) error {
	err := s.unpinned.Remove(ref)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.cache.remove(ref)
	}
	return err
}
