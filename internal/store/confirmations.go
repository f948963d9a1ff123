package store

import (
	"fmt"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// Confirmation is a request's statement that some keys are to have the values that it reads next. It writes no version,
// but a RaceGuard treats it as one, so that an older request cannot overwrite a value that an import has skipped as unchanged.
type Confirmation struct {
	// RaceGuard is that of the request, or nil.
	RaceGuard *RaceGuard
	// Time is the time that a write of the keys would have.
	Time time.Time
	// number counts the confirmations of one Store from 1.
	number uint64
}

// confirmationSet has the last confirmation of each recent key. It is not stored, since a ticket from before a restart counts
// every version as later. The commit lock guards it, except for reads of count.
type confirmationSet struct {
	count atomic.Uint64
	seed  maphash.Seed
	// generations has the newest first.
	generations [2]confirmationGeneration
	// evicted stands for the confirmations of the dropped generations, and so counts for every key.
	evicted *Confirmation
	// foreign stands for the last join block of another node, which ends an import that has skipped rows there. It counts for every key,
	// and has no time, so that it refuses no request with a grace period.
	foreign *Confirmation
}

type confirmationGeneration struct {
	byKeyHash map[uint64]*Confirmation
	latest    *Confirmation
}

// CountConfirmations returns the number of calls of ConfirmKeys, and of merged packs with a join block of another node.
func (s *Store) CountConfirmations() uint64 { return s.writes.confirmations.count.Load() }

// ConfirmKeys records confirmation for keys, and returns once reads show every write that was not checked against it.
// The store tells apart at least the last maxKeyCount keys, and at most twice as many.
func (s *Store) ConfirmKeys(confirmation Confirmation, keys []string, maxKeyCount int) error {
	s.commitMutex.Lock()
	s.writes.confirmations.addKeys(&confirmation, keys, maxKeyCount)
	view := s.latest
	s.commitMutex.Unlock()
	err := s.syncThrough(view)
	if err != nil {
		s.background.requestSync() // It starts the recovery.
	}
	return err
}

func (c *confirmationSet) assignNumber(confirmation *Confirmation) {
	if confirmation.number = c.count.Add(1); confirmation.number == 1 {
		c.seed = maphash.MakeSeed()
	}
}

// addForeignBlocks takes merged blocks that this node has not written.
func (c *confirmationSet) addForeignBlocks(blocks []block.Block) {
	for i := range blocks {
		if blocks[i].IsJoin() {
			c.foreign = new(Confirmation)
			c.assignNumber(c.foreign)
			return
		}
	}
}

func (c *confirmationSet) addKeys(confirmation *Confirmation, keys []string, maxKeyCount int) {
	c.assignNumber(confirmation)
	current := &c.generations[0]
	if current.byKeyHash == nil || len(current.byKeyHash) >= maxKeyCount {
		c.evicted = selectLater(c.evicted, c.generations[1].latest)
		c.generations[1], *current = *current, confirmationGeneration{byKeyHash: make(map[uint64]*Confirmation)}
	}
	current.latest = selectLater(current.latest, confirmation)
	for _, key := range keys {
		hash := maphash.String(c.seed, key)
		current.byKeyHash[hash] = selectLater(current.byKeyHash[hash], confirmation)
	}
}

// selectLater returns next, unless that is nil or from a request that previous has overtaken. Either may be nil.
func selectLater(previous, next *Confirmation) *Confirmation {
	if next == nil || next.RaceGuard.isOvertakenBy(previous) && !previous.Time.Before(next.Time) {
		return previous
	}
	return next
}

// checkKey fails if another request has confirmed key after the start of guard.
func (c *confirmationSet) checkKey(key []byte, guard *RaceGuard) error {
	if c.count.Load() == guard.ConfirmationCount {
		return nil
	}
	hash := maphash.Bytes(c.seed, key)
	if guard.isOvertakenBy(c.generations[0].byKeyHash[hash]) || guard.isOvertakenBy(c.generations[1].byKeyHash[hash]) {
		return fmt.Errorf("%w: a newer import has a line for key %.64q", ErrNewerVersion, key)
	}
	if guard.isOvertakenBy(c.evicted) || guard.isOvertakenBy(c.foreign) {
		return fmt.Errorf("%w: a newer import may have a line for key %.64q", ErrNewerVersion, key)
	}
	return nil
}

// isOvertakenBy reports whether confirmation is of another request, and newer than g. Either may be nil.
func (g *RaceGuard) isOvertakenBy(confirmation *Confirmation) bool {
	return g != nil && confirmation != nil && confirmation.RaceGuard != g && confirmation.number > g.ConfirmationCount &&
		g.IsProtectedTime(uint64(max(confirmation.Time.UnixMilli(), 1)))
}
