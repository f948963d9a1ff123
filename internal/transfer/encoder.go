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
	// After a burst of up to maxEditLagSegments, a pack for a cellular link waits instead until segmentSet.stalledFor is editStallTimeout.
	// Whole values have over twice the bytes, and their compression would take the CPU time that the edits need.
	maxEditLagSegments, editStallTimeout = 16, 2 * time.Second
	// editBlockTime is 60% of the interval of writes at peak load, so that no tablet waits for an editor that cannot catch up.
	editBlockTime = 2400 * time.Microsecond
	// editStepBlocks limits one step. A conflict that is over maxLiveEditBlocks behind the end of the log may have been resolved since.
	editStepBlocks, maxLiveEditBlocks = 256, 1024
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
	open := set.open
	set.mutex.Unlock()
	next := open.positions.End
	if next >= view.End {
		return false
	}
	// After a start or an import, the live pushes need the end of the log first.
	if _, isStored := set.findFile(next, gainNone); isStored || view.End-next > maxEditLagSegments*set.segmentBlocks {
		next = max(next, view.End-view.End%set.segmentBlocks)
	}
	var previous *segment
	if next = max(next, view.Horizon.End); next != open.positions.End || next%set.segmentBlocks == 0 {
		open, previous = &segment{positions: store.Range{First: next, End: next}, gain: open.gain}, open
	}
	open = s.extendSegment(ctx, *open, min(view.End, set.getSegmentEnd(next), next+editStepBlocks), view.End-next <= maxLiveEditBlocks)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	close(set.extended)
	set.open, set.extended = open, make(chan struct{})
	if set.stalledFor -= time.Duration(open.positions.End-next) * editBlockTime; set.stalledFor < 0 || open.positions.End == view.End {
		set.stalledFor = 0
	}
	if previous != nil {
		set.closed = append(set.closed, previous)
		set.trimClosed(maxUnsealedEditBytes)
	}
	return true
}

// waitForEdits returns once the edits below end are computed, or will not be in time, or are expected to have less than minGain.
// It reports false if the caller should wait again.
func (s *Server) waitForEdits(end uint64, minGain editGain) bool {
	set := s.segments
	var timeout <-chan time.Time
	for {
		set.mutex.Lock()
		open, extended, stalledFor := set.open, set.extended, set.stalledFor
		set.mutex.Unlock()
		if end <= open.positions.End {
			return true
		}
		if s.config.Synchronous {
			if !s.extendOpenSegment(context.Background(), s.config.Store.View()) {
				return true
			}
			continue
		}
		lag := s.config.Store.View().End - open.positions.End
		isBurst := minGain < gainLarge && lag > set.getPackBlocks() && lag <= maxEditLagSegments*set.segmentBlocks
		if open.gain < minGain || stalledFor >= editStallTimeout || !isBurst && (stalledFor > 0 || end-open.positions.End > set.segmentBlocks) {
			return true
		}
		if timeout == nil {
			timeout = time.After(editTimeout)
		}
		select {
		case <-extended:
		case <-timeout:
			set.mutex.Lock()
			defer set.mutex.Unlock()
			if set.extended == extended {
				set.stalledFor = max(set.stalledFor, stalledFor+editTimeout)
			}
			return !isBurst
		}
	}
}

// sealMissingSegment reports false if no segment is missing, if the disk has too little room for one, or if sealing must wait.
func (s *Server) sealMissingSegment(ctx context.Context) (isSealed bool, err error) {
	set, space := s.segments, s.config.Store.GetUnclaimedSpace()
	hasRoom := space.CountBytesAbove(store.SpaceLow) >= space.ReserveBytes/4
	defer func() {
		set.mutex.Lock()
		defer set.mutex.Unlock()
		if hasRoom && err == nil {
			set.trimClosed(maxUnsealedEditBytes)
		} else {
			set.trimClosed(0)
		}
	}()
	positions := set.findMissing(s.config.Store.View())
	if positions.Len() == 0 || !hasRoom || set.defersSealing() {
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
