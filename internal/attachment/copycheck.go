package attachment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/wire"
)

// ErrOnlyCopy is a referenced file of a dataset's only relay that no connected peer has.
var ErrOnlyCopy = errors.New("this is the only relay of the dataset, and no connected peer has the attachment")

// CopyCheck proves that other devices have each file that this node had at NewCopyCheck.
// It uses no saved confirmation, since the relay that gave one may have been wiped, restored or revoked since.
type CopyCheck struct {
	service *Service
	refs    []files.Ref
	// isReader marks a tablet whose offers no relay takes.
	isReader bool
}

// NewCopyCheck returns once nothing is pinned that is pinned now.
func (s *Service) NewCopyCheck(ctx context.Context, isReader bool) (*CopyCheck, error) {
	if err := s.waitUntilUnpinned(ctx); err != nil {
		return nil, err
	}
	entries, err := s.unpinned.List()
	if err != nil {
		return nil, err
	}
	check := &CopyCheck{service: s, isReader: isReader}
	for _, entry := range entries {
		if !entry.IsPartial {
			check.refs = append(check.refs, entry.Ref)
		}
	}
	return check, nil
}

// IsEmpty reports whether the node had no file.
func (c *CopyCheck) IsEmpty() bool { return len(c.refs) == 0 }

// Wait returns once countRelays relays have confirmed each file. Unless the first round of queries has
// confirmed all of them, hasWaited is true, and the earlier answers may be outdated.
//
// While countRelays returns 0 and no relay is connected, any peer counts, and Wait returns ErrOnlyCopy instead of waiting.
func (c *CopyCheck) Wait(ctx context.Context, countRelays func() int) (hasWaited bool, err error) {
	s := c.service
	for pending := slices.Clone(c.refs); ; hasWaited = true {
		pending = slices.DeleteFunc(pending, func(ref files.Ref) bool { return !s.needsHandOver(ref) })
		switch relayCount := countRelays(); {
		case !s.config.IsRelay:
			pending = s.listUnconfirmedCache(ctx, pending, relayCount)
		case relayCount == 0 && len(s.listHolders()) == 0:
			return hasWaited, s.requirePeerCopies(ctx, pending)
		default:
			pending = s.listAbsent(ctx, pending, max(1, relayCount), queryOffer)
		}
		// The relays may have collected an unreferenced file, and those of the fourth release tell only a writer that they do not need it.
		if c.isReader && !hasWaited && len(pending) > 0 && ctx.Err() == nil {
			referenced, err := s.findReferenced(ctx, c.refs)
			if err != nil {
				return false, err
			}
			isUnreferenced := func(ref files.Ref) bool { return !referenced[ref] }
			c.refs, pending = slices.DeleteFunc(c.refs, isUnreferenced), slices.DeleteFunc(pending, isUnreferenced)
		}
		if len(pending) == 0 {
			return hasWaited, context.Cause(ctx)
		}
		if err := sleep(ctx, pollInterval, nil); err != nil {
			return true, err
		}
	}
}

// needsHandOver holds for an unreferenced file of a relay too, since a revert may refer to it again.
func (s *Service) needsHandOver(ref files.Ref) bool {
	s.mutex.Lock()
	isUnreferenced := s.collector.isMarked(ref)
	s.mutex.Unlock()
	if !s.config.IsRelay {
		return !isUnreferenced && s.unpinned.Has(ref)
	}
	return s.unpinned.Has(ref) || !isUnreferenced && s.unpinned.IsDamaged(ref)
}

// listUnconfirmedCache returns those of a tablet's refs that fewer than relayCount relays have, and offers those that none has.
// A relay asks the others about a file that no second connected relay has.
func (s *Service) listUnconfirmedCache(ctx context.Context, refs []files.Ref, relayCount int) []files.Ref {
	const replicatedCount = 2
	counts, holders := make(map[files.Ref]int), s.listHolders()
	askHolders := func(kind queryKind, visit func(ref files.Ref, hasSecondCopy bool)) {
		for _, p := range holders {
			_ = p.queryBatches(ctx, refs, kind, visit) // A file without an answer stays unconfirmed.
			refs = slices.DeleteFunc(refs, func(ref files.Ref) bool { return counts[ref] >= max(1, relayCount) })
		}
	}
	if len(holders) >= relayCount {
		askHolders(queryQuestion, func(ref files.Ref, _ bool) { counts[ref]++ })
	}
	if relayCount >= replicatedCount {
		askHolders(queryOnTwoRelays, func(ref files.Ref, hasSecondCopy bool) {
			if counts[ref] = 1; hasSecondCopy {
				counts[ref] = replicatedCount
			}
		})
	}
	absent := slices.DeleteFunc(slices.Clone(refs), func(ref files.Ref) bool { return counts[ref] > 0 })
	refs = slices.DeleteFunc(refs, func(ref files.Ref) bool { return counts[ref] == 0 })
	return append(refs, s.listAbsent(ctx, absent, 1, queryCacheOffer)...)
}

// queryBatches calls visit for each of refs that the peer has. Its timeout keeps a paused peer from delaying the queries to the others for long.
// From a relay that predates queryOnTwoRelays, hasSecondCopy says only that it has unpinned the file.
func (p *Peer) queryBatches(ctx context.Context, refs []files.Ref, kind queryKind, visit func(ref files.Ref, hasSecondCopy bool)) error {
	ctx, cancel := limitQueryTime(ctx, len(refs))
	defer cancel()
	for batch := range slices.Chunk(refs, wire.MaxAttachmentCount) {
		answer, err := p.query(ctx, batch, kind)
		if err != nil {
			return err
		}
		secondCopyBits := answer.SecondRelayBits
		if len(secondCopyBits) != len(batch) {
			secondCopyBits = answer.ReplicatedBits
		}
		for i, ref := range batch {
			if answer.StoredBits[i] {
				visit(ref, secondCopyBits[i])
			}
		}
	}
	return nil
}

// requirePeerCopies returns ErrOnlyCopy unless a connected peer has each of refs that a live version refers to. Tablets keep no history,
// so no revert could need the others after a wipe. It ends at the first batch with an absent file, since tablets have metered links.
func (s *Service) requirePeerCopies(ctx context.Context, refs []files.Ref) error {
	if len(refs) == 0 {
		return nil
	}
	referenced, err := s.findReferenced(ctx, refs)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	peers := slices.DeleteFunc(slices.Clone(s.peers), func(p *Peer) bool { return p.config.IsReadOnly })
	s.mutex.Unlock()
	for batch := range slices.Chunk(slices.DeleteFunc(refs, func(ref files.Ref) bool { return !referenced[ref] }), wire.MaxAttachmentCount) {
		for _, p := range peers {
			isStored := make(map[files.Ref]bool)
			_ = p.queryBatches(ctx, batch, queryQuestion, func(ref files.Ref, _ bool) { isStored[ref] = true }) // A peer that does not answer has no copy.
			batch = slices.DeleteFunc(batch, func(ref files.Ref) bool { return isStored[ref] })
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if len(batch) > 0 {
			return fmt.Errorf("%w %s", ErrOnlyCopy, batch[0])
		}
	}
	return nil
}

// findReferenced maps each of refs to whether a live version refers to it. It scans all values.
func (s *Service) findReferenced(ctx context.Context, refs []files.Ref) (map[files.Ref]bool, error) {
	referenced := make(map[files.Ref]bool, len(refs))
	for _, ref := range refs {
		referenced[ref] = false
	}
	_, err := s.host.ScanValues(ctx, func(value []byte, _ time.Time) {
		for ref := range FindReferences(value) {
			if _, isListed := referenced[ref]; isListed {
				referenced[ref] = true
			}
		}
	})
	return referenced, err
}
