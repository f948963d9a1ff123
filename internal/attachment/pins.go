package attachment

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/files"
)

// pin is what this process knows of a pinned file. Service.mutex guards it.
type pin struct {
	// number orders the pins by age.
	number uint64
	// writeCount local writes of a reference are in progress. isNeeded says that another one may have been saved.
	writeCount int
	isNeeded   bool
	// blockCount is how many of this device's blocks include those writes.
	blockCount uint64
	// holder is the connection on which a relay has last confirmed the file, or nil.
	holder *Peer
	// needsDuplicate says that the file should have a second copy, and has none.
	needsDuplicate bool
	// isDiscarded says that the pin has ended without a copy.
	isDiscarded bool
}

// addPin needs the mutex. It returns the existing pin, if there is one.
func (s *Service) addPin(ref files.Ref) *pin {
	if s.pins[ref] == nil {
		s.pinCount++
		s.pins[ref] = &pin{number: s.pinCount}
		s.status.PinnedBytes += ref.Size
		s.status.UnreplicatedBytes += ref.Size
	}
	return s.pins[ref]
}

// setHolder needs the mutex.
func (s *Service) setHolder(ref files.Ref, holder *Peer) {
	p := s.pins[ref]
	if p == nil || p.holder == holder {
		return
	}
	if p.holder == nil {
		s.status.UnreplicatedBytes -= ref.Size
	} else if holder == nil {
		s.status.UnreplicatedBytes += ref.Size
	}
	p.holder = holder
	s.notify()
}

// removePin needs the mutex.
func (s *Service) removePin(ref files.Ref) {
	s.setHolder(ref, nil)
	delete(s.pins, ref)
	s.status.PinnedBytes -= ref.Size
	s.status.UnreplicatedBytes -= ref.Size
	s.reportChange(ref)
	s.notify()
}

// listPins needs the mutex. It returns the oldest first.
func (s *Service) listPins() []files.Ref {
	return slices.SortedFunc(maps.Keys(s.pins), func(a, b files.Ref) int { return cmp.Compare(s.pins[a].number, s.pins[b].number) })
}

// HasPins reports whether the removal of the dataset's directory could lose content.
func (s *Service) HasPins() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pins) > 0
}

// Create begins the content of a local write. Pass the result to Pin, or abort it.
func (s *Service) Create() (*files.Writer, error) { return s.pinned.Create() }

// Pin makes the content of writer durable, in two copies unless this is the only relay. The caller then writes its reference, and calls EndWrite.
func (s *Service) Pin(writer *files.Writer) (ref files.Ref, err error) {
	// The long fsyncs must not delay readers.
	if err := writer.Sync(); err != nil {
		return ref, err
	}
	var duplicate *files.Writer
	if !s.config.IsRelay || !s.isSoleRelay() {
		if duplicate, err = s.writeDuplicate(writer.NewReader()); err != nil {
			return ref, err
		}
		defer duplicate.Abort()
	}
	s.placement.Lock()
	defer s.placement.Unlock()
	if ref, err = writer.Commit(); err != nil {
		return ref, err
	}
	if duplicate != nil {
		err = s.commitDuplicate(duplicate, ref)
	}
	s.mutex.Lock()
	isNew := s.pins[ref] == nil
	if err == nil {
		s.addPin(ref).writeCount++
		s.recordFile()
	}
	s.mutex.Unlock()
	// A relay's file may also be that of a download that is about to be pinned.
	if err != nil && isNew && !s.config.IsRelay {
		err = errors.Join(err, s.duplicates.Remove(ref), s.pinned.Remove(ref))
	}
	return ref, err
}

// EndWrite starts the upload of ref. Without mayBeSaved it removes the file instead, unless another write needs that.
func (s *Service) EndWrite(ref files.Ref, mayBeSaved bool) {
	writtenCount, _ := s.host.CountOwnBlocks()
	s.mutex.Lock()
	p := s.pins[ref]
	p.writeCount, p.isNeeded, p.blockCount = p.writeCount-1, p.isNeeded || mayBeSaved, max(p.blockCount, writtenCount)
	s.setHolder(ref, nil)
	if s.collector.unmark(ref); mayBeSaved {
		s.recordStored(ref)
	}
	s.mutex.Unlock()
	if !s.discardPin(ref, func(p *pin) bool { return !p.isNeeded }) {
		s.replicate(ref)
	}
	if !s.config.IsRelay {
		s.host.AnnounceStatus()
	}
}

// discardPin removes the pinned file if isUnneeded holds, and no write is in progress.
func (s *Service) discardPin(ref files.Ref, isUnneeded func(*pin) bool) bool {
	return s.endPin(ref, isUnneeded, func(ref files.Ref) error {
		s.mutex.Lock()
		s.pins[ref].isDiscarded = true
		s.mutex.Unlock()
		return s.pinned.Remove(ref)
	})
}

// unpin takes files that have enough copies.
func (s *Service) unpin(refs ...files.Ref) (count int) {
	for _, ref := range refs {
		// A tablet's later write of the same content needs an offer of its own, which keeps the relays from collecting the file.
		isReplicated := func(p *pin) bool { return s.config.IsRelay || p.holder != nil }
		if s.endPin(ref, isReplicated, s.moveToUnpinned) {
			count++
		}
	}
	if count > 0 && !s.config.IsRelay {
		s.trimCache(s.config.CacheBytes)
	}
	return count
}

func (s *Service) moveToUnpinned(ref files.Ref) error {
	isNew := !s.unpinned.HasBytes(ref)
	err := s.pinned.Move(ref, s.unpinned)
	if errors.Is(err, fs.ErrNotExist) {
		return s.pinned.Remove(ref) // The file is lost, and other nodes have it.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && !s.config.IsRelay {
		s.cache.add(ref)
	} else if err == nil && isNew {
		s.growthBytes += ref.Size
	}
	return err
}

// endPin keeps the pin unless isAllowed holds and removeFile succeeds.
func (s *Service) endPin(ref files.Ref, isAllowed func(*pin) bool, removeFile func(files.Ref) error) bool {
	mayEnd := func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		p := s.pins[ref]
		return p != nil && p.writeCount == 0 && isAllowed(p) && s.ctx.Err() == nil
	}
	if !mayEnd() {
		return false
	}
	s.placement.Lock()
	defer s.placement.Unlock()
	if !mayEnd() {
		return false
	}
	err := s.duplicates.Remove(ref)
	if err == nil {
		err = removeFile(ref)
	}
	if err != nil {
		s.config.Logger.Debug("cannot unpin an attachment yet", "attachment", ref, "error", err)
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removePin(ref)
	return true
}

// replicate passes a pinned file on.
func (s *Service) replicate(ref files.Ref) {
	if s.config.IsRelay && s.isSoleRelay() {
		s.unpin(ref)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notify()
	if !s.config.IsRelay {
		s.startTask(&s.uploadTask, s.uploadPins)
		return
	}
	s.reportChange(ref)
	s.offerToRelays(ref)
}

// offerToRelays needs the mutex.
func (s *Service) offerToRelays(refs ...files.Ref) {
	for _, p := range s.peers {
		if p.config.IsRelay {
			p.offers.add(refs...)
			p.startQueries()
		}
	}
}

// isSoleRelay is false until the relay is ready, since an empty one knows no other.
func (s *Service) isSoleRelay() bool { return s.host.IsReady() && len(s.host.ListRelays()) == 0 }

// waitUntilUnpinned returns once each file that is pinned now has been unpinned.
func (s *Service) waitUntilUnpinned(ctx context.Context) error {
	s.mutex.Lock()
	refs, lastNumber := s.listPins(), s.pinCount
	s.mutex.Unlock()
	return s.waitUntil(ctx, func() bool {
		for len(refs) > 0 && (s.pins[refs[0]] == nil || s.pins[refs[0]].number > lastNumber) {
			refs = refs[1:]
		}
		return len(refs) == 0
	})
}
