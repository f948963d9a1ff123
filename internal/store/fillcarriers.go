package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// A filled carrier has not merged, so it has no outcomes, and the hash prefix of its versions does not lead to it.

// addFilledCarriers adds to record the positions of the carried versions of p, which starts at the filled position first.
func (s *Store) addFilledCarriers(record *mergelog.Record, p *pack.Pack, first uint64) error {
	if err := p.DecodeKeys(); err != nil {
		return err
	}
	view := s.latest
	for index := range slices.Backward(p.Blocks) {
		content, position := &p.Blocks[index], first+uint64(index)
		record.Mutations = state.AppendCarriedBlock(record.Mutations, content)
		for i := 0; i < len(content.Operations) && content.IsCarrier(); i++ {
			key, version := content.Operations[i].Key, content.GetVersion(i, nil)
			known, found, err := s.state.FindCarrierPosition(key, version)
			if err != nil {
				return err
			}
			if !found || IsFilledPosition(known) && (ComparePositions(position, known) < 0 || !view.Fills.ContainsFilled(&view.History, known)) {
				record.Mutations = append(record.Mutations, state.MakeCarriedVersionMutation(key, version, state.Carrier{Position: position, Dot: content.Dot}))
			}
		}
	}
	return nil
}

// findFilledOutcomes returns state.OutcomeRepeated for each operation of the filled carrier at position whose version an earlier stored block has.
func (s *Store) findFilledOutcomes(carrier *block.Block, position uint64) (state.CarryOutcomes, error) {
	outcomes, view := make(state.CarryOutcomes, len(carrier.Operations)), s.View()
	for i := range carrier.Operations {
		version := carrier.GetVersion(i, nil)
		positions, err := s.FindVersionPositions(carrier.Operations[i].Key, version)
		if err != nil {
			return nil, err
		}
		for _, earlier := range positions {
			if ComparePositions(earlier, position) >= 0 || !IsFilledPosition(earlier) && view.IsInHole(earlier) {
				continue
			}
			if isWriter, err := s.isWriterOfVersion(earlier, version); err != nil {
				return nil, err
			} else if isWriter {
				outcomes[i] = byte(state.OutcomeRepeated)
			}
		}
	}
	return outcomes, nil
}
