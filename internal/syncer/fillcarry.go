package syncer

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
)

// Blocks that no relay has confirmed travel with a state. Otherwise the receiver could pass them on only as state, and so could
// every node after it. A tablet prunes only confirmed blocks, so the blocks that it stores in the new hole include all the others.
//
// The newest of them arrive before the installation, since the two tablets may part as soon as the state is visible.
// The rest follow it, whenever that tablet is connected.
const maxCarriedBytes = 1 << 20

// A relay fetches them before it pauses its other fetches. It sends requests for carryTimeout, and awaits the last reply for as long again.
// A pass that finds a new target within the pause has only pausedCarryTimeout for each.
const carryTimeout, pausedCarryTimeout = blockGracePeriod, time.Second

// carriedBlocks are the blocks that come with the state of one tablet. Replica.mutex guards it.
type carriedBlocks struct {
	// senderName is empty unless the last complete download is from a tablet.
	senderName string
	// packs wait in memory for the installation. missing continues them.
	packs     []*pack.Pack
	byteCount int
	missing   []block.Link
	// remainingCount estimates the blocks of the hole that are not in packs.
	remainingCount uint64
	// On a relay, no request follows requestDeadline, and no reply is awaited after replyDeadline. The packs belong to the target targetDigest.
	requestDeadline, replyDeadline time.Time
	targetDigest                   block.ID
	// hole is that of the installation, once it has one.
	hole store.Range
}

// listCarriedHeads returns the heads of a complete download whose blocks are to travel with it. It reads the index.
func (s *Session) listCarriedHeads(heads []block.Link) []block.Link {
	if s.peer.IsRelay {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(heads), func(head block.Link) bool { return s.replica.isMerged(head.Ref()) })
}

// startCarrying takes a result of listCarriedHeads, after each pass that completes the download of target.
func (s *Session) startCarrying(now time.Time, heads []block.Link, target *snapshot.Target, isExclusive bool) {
	r := s.replica
	previous, isLimited := r.fill.carried, downloadHost{r}.PrefersBlocks()
	hasStarted := previous.senderName == s.peer.Name && !previous.requestDeadline.IsZero()
	if !isExclusive && (!isLimited || len(heads) == 0) || hasStarted && previous.targetDigest == target.Digest {
		return
	}
	if r.fill.carried = (carriedBlocks{}); len(heads) == 0 {
		return
	}
	carried := &r.fill.carried
	carried.senderName, carried.missing, carried.targetDigest = s.peer.Name, heads, target.Digest
	carried.remainingCount = target.BlockCount - min(target.BlockCount, r.store.View().BlockCount)
	switch {
	case !isLimited:
	case isExclusive:
		carried.requestDeadline, carried.replyDeadline = now.Add(pausedCarryTimeout), now.Add(2*pausedCarryTimeout)
	case hasStarted: // Connections shorter than carryTimeout would otherwise never reach the installation.
		carried.requestDeadline, carried.replyDeadline = previous.requestDeadline, previous.replyDeadline
	default:
		carried.requestDeadline, carried.replyDeadline = now.Add(carryTimeout), now.Add(2*carryTimeout)
	}
}

// awaitCarriedBlocks requests the next pack that precedes the installation, and reports whether one is awaited.
func (r *Replica) awaitCarriedBlocks(now time.Time) (isAwaited bool) {
	carried := &r.fill.carried
	s := r.sessionsByName[carried.senderName]
	isOverdue := func(deadline time.Time) bool { return !carried.requestDeadline.IsZero() && !now.Before(deadline) }
	if s == nil || s.hasFailed || !s.hasHello || s.fill.open != nil || isOverdue(carried.requestDeadline) {
		return s != nil && s.isFillAwaited(now) && !isOverdue(carried.replyDeadline)
	}
	ids := s.listUnrefused(carried.missing)
	if len(ids) == 0 || int64(carried.byteCount) >= min(maxCarriedBytes, cmp.Or(r.config.RetentionBytes, maxCarriedBytes)) {
		return false
	}
	s.sendFill(now, &openFill{ids: ids}, max(carried.remainingCount, minFillBlocks))
	return true
}

// addCarriedPack keeps a reply to awaitCarriedBlocks. It takes the mutex itself.
func (s *Session) addCarriedPack(p *pack.Pack) {
	r, carried := s.replica, &s.replica.fill.carried
	r.mutex.Lock()
	missing := carried.missing
	r.mutex.Unlock()
	_, missing = store.FollowLinks(missing, p, func(tableIndex int) bool { return r.isMerged(p.GetLink(tableIndex).Ref()) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if carried.senderName == s.peer.Name && len(carried.missing) > 0 {
		carried.packs, carried.missing = append(carried.packs, p), missing
		carried.byteCount += p.RawSize() + len(p.Table)*len(block.Hash{})
		carried.remainingCount -= min(carried.remainingCount, uint64(p.Len()))
	}
}

// storeCarriedBlocks follows an installation, which has appended a hole of skippedCount blocks. It takes the mutex itself.
func (r *Replica) storeCarriedBlocks(skippedCount uint64) {
	holes := r.store.View().Holes
	r.mutex.Lock()
	carried := r.fill.carried
	r.fill.carried = carriedBlocks{}
	r.mutex.Unlock()
	if skippedCount == 0 || carried.senderName == "" {
		return
	}
	hole := holes[len(holes)-1].Range
	for _, p := range carried.packs {
		r.storeFillPack(hole, p)
	}
	_ = r.store.Sync() // The store reports a failure, and the state has the effects of the blocks.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.fill.carried, r.fill.settled = carriedBlocks{senderName: carried.senderName, hole: hole}, fillInputs{}
}

// carriesMore reports whether a node that does not keep all history asks s for more blocks of fill. Its budget bounds all fills together.
func (r *Replica) carriesMore(s *Session, fill store.Fill) bool {
	carried, budget := &r.fill.carried, r.config.RetentionBytes
	return s.peer.Name == carried.senderName && fill.Hole == carried.hole && (budget == 0 || r.store.View().CountFilledBytes(0) < budget)
}

// stopCarryingBelow ends the requests for a carried hole that ends at or below log position end. An erasure up to end
// drops that hole's fill, which would otherwise be fetched again after each erasure. It takes the mutex itself.
func (r *Replica) stopCarryingBelow(end uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.fill.carried.hole.End <= end {
		r.fill.carried.hole = store.Range{}
	}
}

// dropExcessFills is for a node that prunes. Its fills usually go with the pruning of their holes. Like its other
// unconfirmed blocks, they go earlier if they far exceed its budget or the disk is full. It takes the mutex itself.
func (r *Replica) dropExcessFills() (hasDropped bool, err error) {
	r.mutex.Lock()
	filledBytes, limit := r.store.View().CountFilledBytes(0), unconfirmedBudgetFactor*r.config.RetentionBytes
	isDue := r.config.RetentionBytes > 0 && (filledBytes > limit || filledBytes > 0 && r.space.isFull)
	if isDue {
		r.fill.carried.hole = store.Range{}
	}
	r.mutex.Unlock()
	if !isDue {
		return false, nil
	}
	return r.store.DropFills()
}
