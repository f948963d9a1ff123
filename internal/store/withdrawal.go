package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

var errConfirmationChanged = errors.New("a confirmation has changed since its withdrawal was prepared")

// WithdrawConfirmation durably replaces the confirmations of previous with those of next, its next revision.
// The stored blocks that no peer holds any longer are kept from pruning, and get their second copies again.
func (s *Store) WithdrawConfirmation(previous, next OutboxEntry) error {
	generation := s.View().Generation
	ranges, err := s.findWithdrawnRanges(previous, next)
	if err != nil {
		return err
	}
	err = s.withGeneration(generation, func() error {
		known, _ := s.frontier.Replication.Outbox.Find(previous.GetWriter())
		if known.Revision != previous.Revision || known.Peer != previous.Peer || known.Relay != previous.Relay {
			return errConfirmationChanged
		}
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{Outbox{next}.MakeMutation(), frontier.MakeWithdrawnMutation(ranges)}}, nil)
	})
	if err = errors.Join(err, s.syncGeneration(generation)); err != nil {
		return err
	}
	s.protectWithdrawnWrites()
	return nil
}

// protectWithdrawnWrites follows the durable commit of a withdrawal, and requests the second copies of its blocks.
func (s *Store) protectWithdrawnWrites() {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	// A salvage must know the withdrawal before it merges the blocks.
	s.saveOutbox()
	s.copies.end = 0
	s.hasCheckedReplay.Store(false)
	s.background.requestMaintenance()
}

// findWithdrawnRanges returns the log positions of the readable blocks that a peer has confirmed in previous and not in next.
func (s *Store) findWithdrawnRanges(previous, next OutboxEntry) (ranges []Range, err error) {
	if next.Peer.Count >= previous.Peer.Count {
		return nil, nil
	}
	positions := Range{First: max(next.Positions.First, next.Peer.End), End: next.Positions.End}
	err = s.visitLogBackward(positions, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
		if dot := source.GetBlockLink(index).Dot; dot.Writer == next.GetWriter() && dot.Sequence > next.Peer.Count {
			ranges = prependPosition(ranges, source.First+uint64(index))
		}
		return true
	})
	slices.Reverse(ranges)
	return ranges, err
}

// prependPosition adds position, which is below all of ranges. Those are in reverse log order.
func prependPosition(ranges []Range, position uint64) []Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].First == position+1 {
		ranges[last].First--
		return ranges
	}
	return append(ranges, Range{First: position, End: position + 1})
}
