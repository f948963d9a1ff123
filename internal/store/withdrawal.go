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
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	// A salvage must know the withdrawal before it merges the blocks.
	s.saveOutbox()
	s.copies.end = 0
	s.hasCheckedReplay.Store(false)
	s.background.requestMaintenance()
	return nil
}

// findWithdrawnRanges returns the log positions of the readable blocks that a peer has confirmed in previous and not in next.
func (s *Store) findWithdrawnRanges(previous, next OutboxEntry) (ranges []Range, err error) {
	if next.Peer.Count >= previous.Peer.Count {
		return nil, nil
	}
	positions := Range{First: max(next.Positions.First, next.Peer.End), End: next.Positions.End}
	err = s.visitLogBackward(positions, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
		dot, position := source.GetBlockLink(index).Dot, source.First+uint64(index)
		switch last := len(ranges) - 1; {
		case dot.Writer != next.GetWriter() || dot.Sequence <= next.Peer.Count:
		case last >= 0 && ranges[last].First == position+1:
			ranges[last].First--
		default:
			ranges = append(ranges, Range{First: position, End: position + 1})
		}
		return true
	})
	slices.Reverse(ranges)
	return ranges, err
}
