package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A fill fetches the blocks of a hole by hash, newest first, one pack per round trip and from one peer at a time. That keeps it
// behind live traffic. Its whole position is the missing blocks of store.Fill, so any peer can resume it after any failure.
const (
	// fillTimeout is the silence after which another peer is asked. A later reply is still used.
	fillTimeout = repairTimeout
	// fillRetryDelay follows a reply that could not be stored.
	fillRetryDelay = 5 * time.Second
	// minFillBlocks is the least wire.Fill.MaxBlocks once the estimate of a hole's size has proved too low.
	minFillBlocks = 64
	// maxRefusals limits fillSession.refused. A peer that has refused so many blocks is asked for no others.
	maxRefusals = 1 << 16
)

var errNoFill = errors.New("peer answered a fill that was not requested")

// fillClient is the state of the fills of a replica. Replica.mutex guards it.
type fillClient struct {
	// asked has the latest request, which may have been answered. It is asked first for the next one.
	asked   *Session
	retryAt time.Time
	// isActive says that a request is open, or will follow.
	isActive bool
	// settled is what the last search for a peer depended on, if that found none.
	settled fillInputs
	carried carriedBlocks
}

// fillInputs changes whenever a fill may have a new missing block, or a new peer to ask.
type fillInputs struct {
	unstoredCount, snapshotCount, generation uint64
	holeCount                                int
	spaceLevel                               store.SpaceLevel
	isValid                                  bool
}

// fillSession is the state of the fills on one session, in both directions. Replica.mutex guards it.
type fillSession struct {
	// open is this node's unanswered request, or nil. lastProgress is its time or that of its latest fragment.
	open         *openFill
	lastProgress time.Time
	// refused are the blocks that the peer cannot send until it says otherwise.
	refused map[block.ID]bool
	served  servedFill
}

type openFill struct {
	// hole is empty if the request is for carried blocks.
	hole store.Range
	ids  []block.ID
}

// keepsAllHistory reports whether this node fills every hole.
func (r *Replica) keepsAllHistory() bool {
	return r.config.IsRelay && r.config.RetentionBytes == 0 && !defect.IsEnabled(defect.NoHoleFilling)
}

// IsFillingHoles reports whether a connected peer may yet supply a block that this node has merged and does not store.
func (r *Replica) IsFillingHoles() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.keepsAllHistory() && (r.fill.isActive || r.fill.settled != r.getFillInputs())
}

func (r *Replica) getFillInputs() fillInputs {
	view := r.store.View()
	return fillInputs{view.CountUnstored(), view.SnapshotCount, view.Generation, len(view.Holes), r.space.level, true}
}

// updateFill sends the next request, unless one is open.
func (r *Replica) updateFill(now time.Time) {
	c := &r.fill
	if c.asked != nil && c.asked.hasFailed {
		c.asked = nil
	}
	if c.asked != nil && c.asked.isFillAwaited(now) || now.Before(c.retryAt) {
		return
	}
	inputs := r.getFillInputs()
	// The sweep first moves the staged blocks that a state merge has covered into the fill.
	if c.settled == inputs && !c.isActive || r.store.View().IsRestaging {
		return
	}
	c.isActive = r.requestNextFill(now)
	c.settled = inputs
}

func (s *Session) isFillAwaited(now time.Time) bool {
	return !s.hasFailed && s.fill.open != nil && now.Sub(s.fill.lastProgress) < fillTimeout
}

// requestNextFill reports false if every connected peer has refused all missing blocks, or has let a request time out.
// The oldest hole goes first, since blocks are served and reported in that order.
func (r *Replica) requestNextFill(now time.Time) (isActive bool) {
	if !r.keepsAllHistory() && r.fill.carried.hole.Len() == 0 || r.space.level >= store.SpaceLow {
		return false
	}
	for _, fill := range r.store.ListIncompleteFills() {
		for _, s := range r.listFillSenders(fill) {
			if ids := s.listUnrefused(fill.Missing); len(ids) > 0 {
				maxBlocks := fill.CountUnstored()
				if fill.Positions.Len() >= fill.Hole.Len() {
					maxBlocks = max(maxBlocks, minFillBlocks)
				}
				s.sendFill(now, &openFill{fill.Hole, ids}, maxBlocks)
				return true
			}
		}
	}
	return false
}

// listFillSenders returns the peers that may be asked for the blocks of fill: the last one that was asked, the relays, and the tablets.
func (r *Replica) listFillSenders(fill store.Fill) []*Session {
	getRank := func(s *Session) int {
		switch {
		case s == r.fill.asked:
			return 0
		case s.peer.IsRelay:
			return 1
		}
		return 2
	}
	senders := slices.DeleteFunc(slices.Clone(r.sessions), func(s *Session) bool {
		return !s.hasHello || s.hasFailed || s.fill.open != nil || !r.keepsAllHistory() && !r.carriesMore(s, fill)
	})
	slices.SortStableFunc(senders, func(a, b *Session) int { return getRank(a) - getRank(b) })
	return senders
}

// listUnrefused returns the IDs of missing that one request can name, and that the peer has not refused.
func (s *Session) listUnrefused(missing []block.Link) (ids []block.ID) {
	if len(s.fill.refused)+wire.MaxFillIDs > maxRefusals {
		return nil
	}
	for _, link := range missing {
		if id := link.Hash.ID(); !s.fill.refused[id] && len(ids) < wire.MaxFillIDs {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *Session) sendFill(now time.Time, request *openFill, maxBlocks uint64) {
	r := s.replica
	r.fill.asked, s.fill.open, s.fill.lastProgress = s, request, now
	s.queue(&wire.Fill{IDs: request.ids, MaxBlocks: maxBlocks, Partials: r.partials.List(s.peer.Name)})
}

// resumeFill follows an event that gives the fills a peer to ask.
func (r *Replica) resumeFill(now time.Time) {
	r.fill.settled = fillInputs{}
	r.updateFill(now)
}

// finishFillRequest closes the open request. Its blocks count as refused unless hasProgress.
func (s *Session) finishFillRequest(now time.Time, hasProgress bool) error {
	request := s.fill.open
	if request == nil {
		return errNoFill
	}
	if !hasProgress {
		if s.fill.refused == nil {
			s.fill.refused = make(map[block.ID]bool)
		}
		for _, id := range request.ids {
			s.fill.refused[id] = true
		}
	}
	s.fill.open = nil
	if request.hole.Len() == 0 {
		s.replica.updateSchedule(now)
	}
	s.replica.resumeFill(now)
	return nil
}

func (s *Session) handleFillAvailable(now time.Time) {
	s.fill.refused = nil
	s.replica.resumeFill(now)
}

// handleFillFragment stores the pack that m completes, if any. It takes the mutex itself.
func (s *Session) handleFillFragment(now time.Time, m *Message) error {
	r := s.replica
	r.mutex.Lock()
	request := s.fill.open
	s.fill.lastProgress = now
	r.mutex.Unlock()
	if request == nil {
		return errNoFill
	}
	if m.fragment.Pack == nil {
		return nil
	}
	p, err := s.resolvePack(m)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(p.Hashes(), func(hash block.Hash) bool { return slices.Contains(request.ids, hash.ID()) }) {
		return errors.New("peer answered a fill with none of the requested blocks")
	}
	isStored := true
	if request.hole.Len() == 0 {
		s.addCarriedPack(p)
	} else {
		isStored = r.storeFillPack(request.hole, p)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isStored {
		r.fill.retryAt, r.fill.isActive = now.Add(fillRetryDelay), true
	}
	return s.finishFillRequest(now, true)
}

// storeFillPack reports false if p has changed nothing, so that the same request must not follow at once.
func (r *Replica) storeFillPack(hole store.Range, p *pack.Pack) (hasProgress bool) {
	storedCount, err := r.store.FillHole(hole, p)
	if err != nil {
		r.logger.Debug("cannot store the blocks of a hole", "error", err)
	}
	return err == nil && storedCount > 0
}
