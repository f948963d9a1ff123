package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// A relay computes the edits of each block once, right after its merge, whether or not a tablet is connected. A second
// goroutine seals the complete segments, and builds the missing ones, so that a live push never waits behind that work.
const (
	// editTimeout is the longest that a pack waits for the edits of its blocks.
	editTimeout = 200 * time.Millisecond
	// maxLiveEditBlocks limits one step behind the end of the log. A conflict in a longer backlog may have been resolved since.
	maxLiveEditBlocks = 1024
	// sealInterval spaces the searches for a missing segment, and sealRetryDelay follows a failed write.
	sealInterval, sealRetryDelay = time.Second, time.Minute
)

// RunEncoder builds the segments of a relay until ctx ends.
func (s *Server) RunEncoder(ctx context.Context) {
	if !s.config.IsRelay {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for ctx.Err() == nil {
			if view := s.config.Store.View(); !s.extendOpenSegment(ctx, view) {
				select {
				case <-ctx.Done():
				case <-view.Superseded():
				}
			}
		}
	})
	for ctx.Err() == nil {
		delay := sealInterval
		if isSealed, err := s.sealMissingSegment(ctx); err != nil {
			s.config.Logger.Debug("cannot store a segment", "error", err)
			delay = sealRetryDelay
		} else if isSealed {
			continue
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

// StepEncoder replaces RunEncoder if the server is synchronous. It reports whether it has sealed a segment.
func (s *Server) StepEncoder(ctx context.Context) bool {
	if !s.config.IsRelay || !s.config.Synchronous {
		return false
	}
	for more := true; more && ctx.Err() == nil; {
		more = s.extendOpenSegment(ctx, s.config.Store.View())
	}
	isSealed, _ := s.sealMissingSegment(ctx) // The next step tries again.
	return isSealed
}

// extendOpenSegment does one step towards view.End, and reports false if there is none left.
func (s *Server) extendOpenSegment(ctx context.Context, view *store.View) bool {
	set := s.segments
	set.mutex.Lock()
	open, previous := set.open, set.previous
	set.mutex.Unlock()
	next := open.positions.End
	if next >= view.End {
		return false
	}
	// After a start or an import, the live pushes need the end of the log first.
	if _, isStored := set.findFile(next, gainNone); isStored || view.End-next > 2*set.segmentBlocks {
		next = max(next, view.End-view.End%set.segmentBlocks)
	}
	if next = max(next, view.Horizon.End); next != open.positions.End || next%set.segmentBlocks == 0 {
		open, previous = &segment{positions: store.Range{First: next, End: next}, gain: open.gain}, open
	}
	open = s.extendSegment(ctx, *open, min(view.End, set.getSegmentEnd(next), next+maxLiveEditBlocks), view.End-next <= maxLiveEditBlocks)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	close(set.extended)
	set.open, set.previous, set.extended, set.isOverdue = open, previous, make(chan struct{}), false
	return true
}

// waitForEdits returns once the edits below end are computed, or will not be in time, or are expected to have less than minGain.
func (s *Server) waitForEdits(end uint64, minGain editGain) {
	set := s.segments
	var timeout <-chan time.Time
	for {
		set.mutex.Lock()
		open, extended, isOverdue := set.open, set.extended, set.isOverdue
		set.mutex.Unlock()
		if end <= open.positions.End {
			return
		}
		if s.config.Synchronous {
			if !s.extendOpenSegment(context.Background(), s.config.Store.View()) {
				return
			}
			continue
		}
		if isOverdue || open.gain < minGain || end-open.positions.End > set.segmentBlocks {
			return
		}
		if timeout == nil {
			timeout = time.After(editTimeout)
		}
		select {
		case <-extended:
		case <-timeout:
			set.mutex.Lock()
			set.isOverdue = set.extended == extended
			set.mutex.Unlock()
			return
		}
	}
}

// sealMissingSegment reports false if no segment is missing, or if the disk has too little room for one.
func (s *Server) sealMissingSegment(ctx context.Context) (isSealed bool, err error) {
	set, space := s.segments, s.config.Store.GetUnclaimedSpace()
	positions := set.findMissing(s.config.Store.View())
	if positions.Len() == 0 || space.CountBytesAbove(store.SpaceLow) < space.ReserveBytes/4 {
		return false, nil
	}
	g := set.findRecent(positions.First)
	if g == nil || g.positions != positions {
		g = s.extendSegment(ctx, segment{positions: store.Range{First: positions.First, End: positions.First}}, positions.End, false)
	}
	if ctx.Err() != nil {
		return false, nil //nolint:nilerr // The next run builds the segment.
	}
	file, err := set.writeSegment(s.sealSegment(*g))
	if err != nil {
		return false, err
	}
	set.addFile(file)
	s.config.Store.MeasureSpace()
	return true, nil
}
