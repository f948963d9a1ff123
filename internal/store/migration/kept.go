package migration

import (
	"context"
	"errors"

	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/staging"
)

// Format 3 kept the blocks that had left the staging area without a merge: those that a snapshot may have contained,
// and the local ones of a drop. No peer may have them.

const (
	// keptCopyDirectoryName has a second copy of the local kept blocks.
	keptCopyDirectoryName = "kept-copy"
	// unmergedBlockPrefix starts the keys of the staged blocks that a snapshot's sender had denied.
	unmergedBlockPrefix = "k"
)

// carryKeptBlocks carries the kept blocks whose versions the store neither has nor supersedes.
func (m *Migration) carryKeptBlocks(ctx context.Context) error {
	reader := staging.Reader{GetValue: m.State.GetLatest}
	for number, end := m.cursor, m.Store.GetFrontier().Staging.GetCounters().GetFirstNumber(); number < end; number++ {
		p, deletions, err := reader.ReadFormerPack(number)
		if err = errors.Join(err, ctx.Err()); p != nil && err == nil {
			err = m.carryPack(p)
		}
		if len(deletions) > 0 && err == nil {
			err = m.Store.Commit(deletions...)
		}
		if err != nil {
			return err
		}
	}
	// A rebuild may have discarded the index that had the packs.
	copies := mergelog.Files{Directory: m.Directory.GetChild(keptCopyDirectoryName)}
	return copies.VisitPacks(m.carryPack)
}

func (m *Migration) carryPack(p *pack.Pack) error {
	if m.Store.GetFrontier().End == 0 {
		return m.Store.Stage(p)
	}
	// Another device's block of format 1 may lack an ancestor, and waits for it like a staged one.
	isCarried := func(index int) bool {
		return !p.Blocks[index].Dot.IsLegacy() || string(p.Blocks[index].Author) == m.Author
	}
	carriers, err := p.ListCarriers(isCarried)
	var waiting *pack.Pack
	if err == nil {
		waiting, err = p.Select(func(index int) bool { return !isCarried(index) })
	}
	if waiting != nil && err == nil {
		err = m.Store.Stage(waiting)
	}
	if err != nil {
		return err
	}
	return m.Store.CommitCarriers(carriers)
}

// removeObsoleteRecords removes the index keys and the files that only the earlier formats read.
func (m *Migration) removeObsoleteRecords(context.Context) error {
	err := m.Store.SaveJournal()
	if err == nil {
		err = m.Store.Commit(frontier.MakeClearingMutation())
	}
	if err != nil {
		return err
	}
	err = m.Store.WriteIndex(func(run *index.Run) error {
		for _, prefix := range []string{
			withdrawnCountKey, forksKey, withdrawnRangesKey, keyspace.Outbox, keyspace.Holders, keyspace.LocalRanges, keyspace.EvictedRow,
			keyspace.Setting + "reissue/", keyspace.Setting + "replaced/", keyspace.Setting + "upgrade-finished", unmergedBlockPrefix,
		} {
			end := []byte(prefix)
			end[len(end)-1]++
			run.DeleteRange([]byte(prefix), end)
		}
		return nil
	})
	names := []string{keptCopyDirectoryName, "REISSUES", "LASTWRITE1", "RESTORED", outboxFileName, lastWriteFileName, "EVICTED", "REFUTED", "REFUTED.allocated"}
	for _, name := range names {
		if err == nil {
			err = m.Directory.GetChild(name).RemoveAll()
		}
	}
	return errors.Join(err, m.Directory.Sync())
}
