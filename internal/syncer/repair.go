package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A repair fetches the blocks of a damaged pack by ID, from any peer, one request at a time.
const (
	// repairTimeout is the silence after which another peer is asked. A later reply is still used.
	repairTimeout = 10 * time.Second
	// repairRetryDelay follows a pack that no connected peer could serve.
	repairRetryDelay = 2 * time.Second
)

var errNoRepair = errors.New("peer sent a repair that was not requested")

// repairSession is the repair state of one session. Replica.mutex guards it.
type repairSession struct {
	// request is the peer's open request.
	request *wire.Repair
	// lastProgress is the time of this node's open request or its latest fragment, or zero.
	lastProgress time.Time
	hasRefused   bool
}

// repairClient belongs to Maintain, except for asked and reply, which Replica.mutex guards.
type repairClient struct {
	current *store.Repair
	// nextPosition rotates through the damaged packs, so that one that is lost for good delays no other.
	nextPosition uint64
	retryAt      time.Time
	refusals     map[store.Range]refusal
	// relayReachedAt is the last step at which the node was in a relay's tree. On short connections it may not be at any refusal.
	relayReachedAt time.Time

	asked *Session
	reply *repairReply
}

// repairReply has the decoded blocks, or nil for a refusal.
type repairReply struct {
	sender *Session
	blocks *pack.Pack
}

// maintainRepair does one step of repairing the damaged packs, and reports whether there is more.
func (r *Replica) maintainRepair(now time.Time) (more bool, err error) {
	c := &r.repair
	if isWaiting := r.takeRepairReply(now); isWaiting || now.Before(c.retryAt) {
		return false, nil
	}
	damage := r.store.ListDamage()
	if more, err := r.abandonRepairs(damage); more || err != nil {
		return more, err
	}
	if c.current != nil && !slices.Contains(damage, c.current.Positions) {
		c.current = nil
	}
	switch {
	case len(damage) == 0:
		return false, nil
	case c.current == nil:
		next := damage[max(0, slices.IndexFunc(damage, func(positions store.Range) bool { return positions.First >= c.nextPosition }))]
		c.nextPosition = next.End
		c.current, err = r.store.StartRepair(next)
	case len(c.current.Needed) == 0:
		// A disk that cannot take the pack now must not cause its download at each retry.
		if err = r.store.FinishRepair(c.current); errors.Is(err, store.ErrStorage) {
			c.retryAt = now.Add(repairRetryDelay)
			return false, err
		}
		c.current = nil
	default:
		r.requestRepair(now, len(damage))
		return false, nil
	}
	if err != nil {
		c.current, c.retryAt = nil, now.Add(repairRetryDelay)
	}
	return err == nil, err
}

// takeRepairReply adds the blocks that have arrived, and reports whether the open request is still awaited.
func (r *Replica) takeRepairReply(now time.Time) (isWaiting bool) {
	c := &r.repair
	r.mutex.Lock()
	reply := c.reply
	isWaiting = c.asked != nil && !c.asked.hasFailed && !c.asked.repair.lastProgress.IsZero() && now.Sub(c.asked.repair.lastProgress) < repairTimeout
	if !isWaiting {
		c.asked = nil
	}
	if c.reply = nil; r.tree.ReachesRelay() {
		c.relayReachedAt = now
	}
	r.mutex.Unlock()
	if reply == nil || c.current == nil {
		return isWaiting
	}
	addedCount := 0
	for reply.blocks != nil && addedCount < reply.blocks.Len() && c.current.AddBlock(reply.blocks, addedCount) == nil {
		addedCount++
	}
	_ = c.current.AddOwnBlocks() // A peer is asked for a block that fails.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reply.sender.repair.hasRefused = addedCount == 0
	return isWaiting
}

// requestRepair asks a peer that has not refused this pack, and a relay if it can.
func (r *Replica) requestRepair(now time.Time, damagedPackCount int) {
	c := &r.repair
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.sessions {
		isAvailable := s.hasHello && !s.hasFailed && !s.repair.hasRefused && s.repair.lastProgress.IsZero()
		if isAvailable && (c.asked == nil || s.peer.IsRelay && !c.asked.peer.IsRelay) {
			c.asked = s
		}
	}
	if s := c.asked; s != nil {
		s.repair.lastProgress = now
		s.queue(&wire.Repair{IDs: c.current.Needed[:min(len(c.current.Needed), wire.MaxRepairIDs)], Partials: r.partials.List(s.peer.Name)})
		return
	}
	// The blocks that have arrived are kept across a reconnect. A repair without any starts over, which also rereads the disk.
	hasBlocks := uint64(len(c.current.Needed)) < c.current.Positions.Len()
	isRefused := slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.repair.hasRefused })
	isAwaited := slices.ContainsFunc(r.sessions, func(s *Session) bool { return !s.repair.lastProgress.IsZero() })
	// Only a repeated refusal delays the next request, so the grace periods of many packs overlap.
	if isRefused && (isAwaited || r.recordRefusal(now)) {
		c.retryAt = now.Add(repairRetryDelay)
	}
	if !hasBlocks || isRefused && damagedPackCount > 1 {
		c.current = nil
	}
	for _, s := range r.sessions {
		s.repair.hasRefused = false
	}
}

// handleRepairFragment takes the mutex itself.
func (s *Session) handleRepairFragment(now time.Time, m *Message) (err error) {
	var blocks *pack.Pack
	if m.fragment.Pack != nil {
		if blocks, err = s.resolvePack(m); err != nil {
			return err
		}
	}
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	if m.fragment.Pack != nil {
		return s.recordRepairReply(blocks)
	}
	if s.repair.lastProgress.IsZero() {
		return errNoRepair
	}
	s.repair.lastProgress = now
	return nil
}

func (s *Session) recordRepairReply(blocks *pack.Pack) error {
	if s.repair.lastProgress.IsZero() {
		return errNoRepair
	}
	s.repair.lastProgress, s.replica.repair.reply = time.Time{}, &repairReply{s, blocks}
	s.replica.requestMaintenance()
	return nil
}

func (s *Session) handleRepairRequest(m *wire.Repair) error {
	if s.repair.request != nil {
		return errors.New("peer sent a repair request before the previous one was answered")
	}
	s.repair.request = m
	s.driver.Wake()
	return nil
}

// answerRepairRequest runs in Next, between two packs.
func (s *Session) answerRepairRequest() {
	s.replica.mutex.Lock()
	request := s.repair.request
	s.repair.request = nil
	s.replica.mutex.Unlock()
	if request != nil {
		s.sender.StartRepair(request)
	}
}
