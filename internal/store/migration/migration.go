// Package migration raises a store of an earlier format to the current one. It is the only code that knows
// the forks, kept packs and horizons of those formats, and which writes of format 1 need a carrier. See docs/formats.md.
//
// Each step can be repeated, and the index records the progress, so a kill or a full disk costs at most one batch.
// Memory does not grow with the store.
package migration

import (
	"context"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// Store is an open store. Local writes, merges and prunes may run beside a migration that has failed before.
type Store interface {
	// GetFrontier returns a copy of the frontier of the latest commit.
	GetFrontier() frontier.Frontier
	ReadPack(position uint64, level mergelog.DecodeLevel) (*mergelog.Pack, error)
	// Commit durably commits mutations, and all that precedes them.
	Commit(mutations ...mergelog.Mutation) error
	// WriteIndex calls write while the index has every commit so far and no checkpoint runs, and then durably commits its run.
	WriteIndex(write func(*index.Run) error) error
	// CommitCarriers commits those of carriers as local blocks that change a version.
	CommitCarriers(carriers []*block.Block) error
	// CarryOwnWrites commits all of carriers, which are those of the next local writes of format 1.
	CarryOwnWrites(carriers []*block.Block) error
	// Stage ingests p, and also stages its blocks of format 1 that a hole may have.
	Stage(p *pack.Pack) error
	// SaveJournal makes the result of ListOwnWrites durable in the journal.
	SaveJournal() error
	JoinDotlessHeads() error
	// RestageForHole applies a hole's cover of the zero dot to the staged blocks.
	RestageForHole() error
	RequireVerification() error
	RecountBlocks() error
	CountDamaged() uint64
}

// Migration describes the store to migrate.
type Migration struct {
	Store     Store
	Index     *index.DB
	State     *state.DB
	Directory layout.Directory
	// Author is the name of the device.
	Author string
	// IsRelay says that the device's own writes are on a relay, so that they only need to reach any peer.
	IsRelay bool
	// IsSuccessor says that the store has replaced the damaged one of the earlier format, whose confirmations of format 1 are lost.
	IsSuccessor bool

	// step counts the finished steps. cursor is the log position from which the next one continues.
	step, cursor uint64
}

// Run does the steps that remain.
func (m *Migration) Run(ctx context.Context) error {
	steps := []struct {
		description string
		run         func(context.Context) error
	}{
		{"count the blocks", func(context.Context) error { return m.Store.RecountBlocks() }},
		{"correct the index of format 1", m.correctMovedVersions},
		{"remove the forks", m.removeForks},
		{"derive the names of superseded versions", m.deriveNames},
		{"set the floors", m.setFloors},
		{"carry the unconfirmed writes of format 1", m.carryUnconfirmedWrites},
		{"carry the kept blocks", m.carryKeptBlocks},
		{"remove the obsolete records", m.removeObsoleteRecords},
		{"join the heads", m.finishHistory},
	}
	value, err := m.State.GetLatest(keyspace.Migration)
	if err != nil {
		return fmt.Errorf("read the progress: %w", err)
	}
	progress := codec.NewReader(value)
	for m.step, m.cursor = progress.Uint(), progress.Uint(); m.step < uint64(len(steps)); {
		current := steps[m.step]
		if err = current.run(ctx); err == nil {
			m.step++
			err = m.saveProgress(0)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", current.description, err)
		}
	}
	return nil
}

func (m *Migration) saveProgress(cursor uint64) error {
	m.cursor = cursor
	return m.Store.Commit(mergelog.Mutation{Key: keyspace.Migration, Value: codec.AppendUints(nil, m.step, cursor)})
}

// visitPacks calls visit for each readable pack with a block in positions, and with the positions of those blocks.
func (m *Migration) visitPacks(ctx context.Context, positions mergelog.Range, level mergelog.DecodeLevel, visit func(*mergelog.Pack, mergelog.Range) error) error {
	for position := positions.First; position < positions.End && ctx.Err() == nil; {
		source, err := m.Store.ReadPack(position, level)
		if unreadable, isSkipped := mergelog.FindUnreadable(err); isSkipped {
			position = unreadable.End
			continue
		}
		if err != nil {
			return err
		}
		visited := mergelog.Range{First: position, End: min(positions.End, source.Range().End)}
		if err := visit(source, visited); err != nil {
			return err
		}
		position = visited.End
	}
	return ctx.Err()
}

// finishHistory makes every head a block with a dot. The earlier state merges of a store with a hole may have guessed,
// so its first sync is a verification.
func (m *Migration) finishHistory(context.Context) error {
	f := m.Store.GetFrontier()
	if f.CoversZeroDot() {
		if err := m.Store.RequireVerification(); err != nil {
			return err
		}
	}
	// The context counts every block of the log that has a dot of its own.
	if f.CountOffset < 0 {
		if err := m.Store.Commit(frontier.MakeDotlessMutation(f.End)); err != nil {
			return err
		}
	}
	if err := m.Store.RestageForHole(); err != nil {
		return err
	}
	return m.Store.JoinDotlessHeads()
}
