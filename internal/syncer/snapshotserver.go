package syncer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// maxPins limits the pinned views. Each holds up to two memtables, a cache file, and index files that compaction has replaced.
	maxPins = 4
	// maxSnapshotHeads leaves room for a chunk in a 50 kB connection, on which each head takes 64 bytes to resume.
	maxSnapshotHeads = 384
	// pinIdleTimeout is how long a tablet can be away and still resume with the same view.
	pinIdleTimeout = 15 * time.Minute
	// maxSharedPinLag is how many blocks a view may be behind and still serve a new download.
	maxSharedPinLag = 32 << 10
	// holderTimeout refuses a view that no other relay confirms.
	holderTimeout = 5 * time.Second
	// readAheadChunks are compressed in parallel, while cores are idle, once a
	// connection has carried minReadAheadBytes. A cut wastes them.
	readAheadChunks   = 3
	minReadAheadBytes = 2 << 20
)

// pinnedView is a snapshot that a relay offers.
type pinnedView struct {
	*store.Pin
	target   snapshot.Target
	cache    *snapshot.Cache
	holders  *holderCheck
	lastUsed time.Time
}

// snapshotServer has the views that a relay offers. Replica.mutex guards it.
type snapshotServer struct {
	pins []*pinnedView
	// pinCount numbers the cache files. releasedCaches wait for Maintain.
	pinCount       int
	releasedCaches []*snapshot.Cache
}

// snapshotService is the relay's side of one session. Replica.mutex guards it.
type snapshotService struct {
	// request is the tablet's SnapshotOpen or SnapshotRange that the sender has not yet taken.
	request   wire.Message
	view      *pinnedView
	isOpening bool
	openedAt  time.Time
}

func (r *Replica) canServeSnapshot() bool {
	return r.config.IsRelay && r.config.SnapshotMinBytes > 0 && r.State() == StateReady &&
		!r.server.HasFaults() && r.store.View().Horizon.End == 0
}

func (h senderHost) PrefersSnapshot(backlog store.Range) (prefers, isFinal bool) {
	r := h.replica
	if !r.canServeSnapshot() {
		return false, false
	}
	r.mutex.Lock()
	lacksSecondRelay := r.lacksSecondRelay()
	r.mutex.Unlock()
	return !lacksSecondRelay && snapshot.IsCheaper(r.store, backlog, r.config.SnapshotMinBytes), true
}

func (s *Session) handleSnapshotRequest(m wire.Message) error {
	if s.snapshot.request != nil {
		return errors.New("peer sent a snapshot request before the previous one was served")
	}
	s.snapshot.request = m
	s.driver.Wake()
	return nil
}

// findPin returns a view that contains required. A download that isResumed gets
// the view whose heads they are, if it is still pinned, and then just goes on.
func (r *Replica) findPin(now time.Time, required []block.ID, isResumed bool) *pinnedView {
	var newest *pinnedView
	for _, view := range r.snapshotServer.pins {
		isSame := slices.Equal(view.target.ListHeadIDs(), required)
		if isSame && isResumed {
			return view
		}
		if !isSame && snapshot.ContainsAll(r.store, view.Pin, required) {
			newest = view
		}
	}
	// A shared view must cover nearly all that the tablet lacks.
	var requiredEnd uint64
	for _, id := range required {
		position, _, _ := r.store.FindPosition(id)
		requiredEnd = max(requiredEnd, position+1)
	}
	if newest != nil && r.store.View().End-newest.View.End <= min(maxSharedPinLag, (newest.View.End-requiredEnd)/32) {
		return newest
	}
	idleIndex := slices.IndexFunc(r.snapshotServer.pins, func(view *pinnedView) bool { return !r.isPinInUse(view) })
	if len(r.snapshotServer.pins) == maxPins && idleIndex < 0 {
		return newest
	}
	pin, err := r.store.NewPin()
	if err != nil {
		return newest
	}
	if len(pin.View.Heads) > maxSnapshotHeads || !snapshot.ContainsAll(r.store, pin, required) {
		_ = pin.Close() // It was never read.
		return newest
	}
	if len(r.snapshotServer.pins) == maxPins {
		r.releasePin(idleIndex)
	}
	r.snapshotServer.pinCount++
	cache := snapshot.NewCache(r.config.FS, r.config.FS.PathJoin(r.getDownloadDirectory(), fmt.Sprint("cache-", r.snapshotServer.pinCount)), pack.TargetBytes)
	view := &pinnedView{Pin: pin, cache: cache, holders: newHolderCheck(pin.View.Heads), lastUsed: now}
	view.target = snapshot.Target{Genesis: pin.View.Genesis, Heads: store.ListHashes(pin.View.Heads), BlockCount: pin.View.End}
	r.snapshotServer.pins = append(r.snapshotServer.pins, view)
	return view
}

func (r *Replica) isPinInUse(view *pinnedView) bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.snapshot.view == view })
}

func (r *Replica) releasePin(index int) {
	_ = r.snapshotServer.pins[index].Close() // A pin only reads.
	r.snapshotServer.releasedCaches = append(r.snapshotServer.releasedCaches, r.snapshotServer.pins[index].cache)
	r.snapshotServer.pins = slices.Delete(r.snapshotServer.pins, index, index+1)
}

// removeReleasedCaches does not hold the mutex while the disk deletes large files.
func (r *Replica) removeReleasedCaches() {
	r.mutex.Lock()
	caches := r.snapshotServer.releasedCaches
	r.snapshotServer.releasedCaches = nil
	r.mutex.Unlock()
	for _, cache := range caches {
		_ = cache.Close() // The next start removes what remains.
	}
}

func (r *Replica) checkPins(now time.Time) {
	for index, view := range slices.Backward(r.snapshotServer.pins) {
		if r.isPinInUse(view) {
			view.lastUsed = now
		} else if now.Sub(view.lastUsed) > pinIdleTimeout {
			r.releasePin(index)
		}
	}
	for _, s := range r.sessions {
		if s.snapshot.isOpening {
			s.driver.Wake()
		} else if s.sender.Status().IsActive {
			// The tablet has gone back to blocks.
			s.snapshot.view = nil
		}
	}
}

// openSnapshot answers SnapshotOpen. The tablet will drop its history, so
// the view must be on a second relay first. The exception is Config.UnconfirmedSnapshots.
func (s *Session) openSnapshot(now time.Time) {
	r, service := s.replica, &s.snapshot
	if request, isOpen := service.request.(*wire.SnapshotOpen); isOpen {
		service.view = nil
		if r.canServeSnapshot() {
			service.view = r.findPin(now, request.RequiredHeads, request.IsResumed)
		}
		service.request, service.isOpening, service.openedAt = nil, true, now
	}
	if !service.isOpening {
		return
	}
	if view := service.view; view != nil && len(view.holders.holders) == 0 && (r.askHolders(now, view.holders) || r.lacksSecondRelay()) {
		if now.Sub(service.openedAt) < holderTimeout {
			return
		}
		service.view = nil
	}
	reply := &wire.SnapshotTarget{}
	service.isOpening = false
	if service.view != nil {
		target := &service.view.target
		reply.Genesis, reply.Heads, reply.BlockCount = target.Genesis, target.Heads, target.BlockCount
	}
	s.queue(reply)
}

// stepSnapshot starts the next chunk, if the tablet has asked for any.
func (s *Session) stepSnapshot(now time.Time) bool {
	r := s.replica
	r.mutex.Lock()
	s.openSnapshot(now)
	request, _ := s.snapshot.request.(*wire.SnapshotRange)
	view := s.snapshot.view
	s.snapshot.request = nil
	r.mutex.Unlock()
	if request == nil && s.producer == nil {
		return false
	}
	err := errors.New("no snapshot is open")
	if view != nil && r.canServeSnapshot() {
		err = s.startChunk(request, view)
	}
	if err != nil {
		r.logger.Info("cannot serve a snapshot", "peer", s.peer.Name, "error", err)
		s.closeProducer()
		s.queueUnlocked(&wire.SnapshotTarget{})
	}
	return true
}

func (s *Session) startChunk(request *wire.SnapshotRange, view *pinnedView) error {
	r, sizeLimit := s.replica, s.sender.GetSizeLimit()
	defer r.server.AcquireBulkSlot()()
	var partials []wire.Partial
	if request != nil {
		s.closeProducer()
		producer, err := snapshot.NewProducer(r.store, view.Pin, view.cache, snapshot.Request{Interval: snapshot.Interval{After: request.After, Through: request.Through}, Base: request.Base})
		if err != nil {
			return err
		}
		s.producer, partials = producer, request.Partials
		// A request's first chunk is the same on every attempt, so a large value in it can resume.
		sizeLimit = transfer.FirstPackBytes
	}
	readAheadCount := 0
	if sizeLimit >= minReadAheadBytes && r.server.HasIdleCores() {
		readAheadCount = readAheadChunks
	}
	chunk, isLast, err := s.producer.Next(sizeLimit, readAheadCount)
	if err != nil {
		return err
	}
	if s.sender.StartChunk(chunk, request != nil, partials); isLast {
		s.closeProducer()
	}
	return nil
}

func (s *Session) closeProducer() {
	if s.producer != nil {
		s.producer.Close()
		s.producer = nil
	}
}

// answerSnapshotQuery tells which blocks the open snapshot contains.
func (s *Session) answerSnapshotQuery(query *wire.Query) (err error) {
	s.replica.mutex.Lock()
	view := s.snapshot.view
	s.replica.mutex.Unlock()
	if view == nil {
		return errors.New("peer asked about a snapshot that is not open")
	}
	answer := query.Evaluate(func(id block.ID) (isContained bool) {
		if err == nil {
			isContained, err = snapshot.Contains(s.replica.store, view.Pin, id)
		}
		return isContained
	})
	if err == nil {
		s.queueUnlocked(answer)
	}
	return err
}
