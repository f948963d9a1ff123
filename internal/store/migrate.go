package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/migration"
)

// migrationState says whether the format file names an unfinished migration.
type migrationState struct {
	// mutex is taken before commitMutex.
	mutex sync.Mutex
	isDue atomic.Bool
	// failure is the error of the last attempt.
	failure atomic.Pointer[error]
}

// GetMigrationError returns why the migration from an earlier format is unfinished, or nil. The store then serves reads and local writes, and
// exchanges blocks, so that a full tablet can upload and prune. It neither installs nor serves a state. Maintenance repeats the migration.
func (s *Store) GetMigrationError() error {
	if err := s.migration.failure.Load(); err != nil && s.migration.isDue.Load() {
		return *err
	}
	return nil
}

// CheckStateIsMigrated fails while the state may lack names or have ambiguous dots. A damaged index must still pass its state on,
// since the migration awaits its rebuild.
func (s *Store) CheckStateIsMigrated() error {
	if s.HasDamagedIndex() {
		return nil
	}
	return s.GetMigrationError()
}

// migrate finishes the migration if it is due.
func (s *Store) migrate(ctx context.Context) error {
	s.migration.mutex.Lock()
	defer s.migration.mutex.Unlock()
	if !s.migration.isDue.Load() {
		return nil
	}
	start, run := time.Now(), s.newMigration()
	if s.migration.failure.Load() == nil {
		s.options.Logger.Info("upgrading the data directory to the format of this release", "blocks", s.View().End)
	}
	err := run.Run(ctx)
	if err == nil {
		err = run.Directory.OverwriteFormat(layout.MakeFormatText())
	}
	if err != nil {
		err = fmt.Errorf("%w: the upgrade of the data directory is unfinished, so this node exchanges no snapshots: %w", ErrStorage, err)
		s.migration.failure.Store(&err)
		s.background.requestMaintenance()
		return err
	}
	s.migration.isDue.Store(false)
	s.options.Logger.Info("the data directory is upgraded", "duration", time.Since(start))
	return nil
}

func (s *Store) newMigration() *migration.Migration {
	return &migration.Migration{
		Store: migratedStore{s}, Index: s.index, State: s.state, Directory: layout.Directory{FS: s.retryFS, Path: s.options.Directory},
		Author: s.options.Author, IsRelay: s.options.IsRelay, IsSuccessor: s.generation > 0,
	}
}

// adoptEarlierWrites enters the local writes of an earlier store format in an empty journal.
func (s *Store) adoptEarlierWrites(ctx context.Context) error {
	if earlier := s.frontier.Earlier.Ranges; len(earlier) > 0 {
		first, _ := s.ReadLink(earlier[0].First) // An unreadable block counts as one without a dot.
		s.own.hasDotlessWrites.Store(first.Dot.IsLegacy())
	}
	if !s.migration.isDue.Load() || s.journal.GetProgress().LastNumber > 0 {
		return nil
	}
	runs, confirmations, err := s.newMigration().ListOwnWrites(ctx)
	if err != nil {
		return fmt.Errorf("read the local writes of the earlier format: %w", err)
	}
	s.journal.Adopt(runs, confirmations)
	return nil
}

// adoptByAuthor enters this device's blocks of p, a pack of a retired store, in the journal if that store had no outbox that names them.
func (s *Store) adoptByAuthor(p *pack.Pack) error {
	if !s.migration.isDue.Load() || s.newMigration().HasOutboxFile() {
		return nil
	}
	err := p.DecodeKeys()
	for i := 0; i < p.Len() && err == nil; i++ {
		if content := &p.Blocks[i]; !content.Dot.IsLegacy() && !content.IsCarrier() && s.isOwn(content) {
			s.journal.Extend(p.GetBlockLink(i).Ref())
		}
	}
	return err
}

func (s migratedStore) SaveJournal() error { return s.journal.Save() }

// retryMigration leaves the reserve of a full disk to pruning.
func (s *Store) retryMigration(ctx context.Context) error {
	if !s.migration.isDue.Load() || s.HasDamagedIndex() {
		return nil
	}
	if s.MeasureSpace().GetLevel() >= SpaceFull {
		return s.GetMigrationError()
	}
	return s.migrate(ctx)
}

// migratedStore is a migration.Store.
type migratedStore struct{ *Store }

func (s migratedStore) GetFrontier() frontier.Frontier {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	f := *s.frontier
	f.Staging = f.Staging.CopyCounters()
	return f
}

func (s migratedStore) Commit(mutations ...mergelog.Mutation) error {
	return s.commitDurably(func() error { return s.commit(&mergelog.Record{Mutations: mutations}, nil) })
}

// commitDurably runs change under commitMutex, and returns once its commits are durable.
func (s *Store) commitDurably(change func() error) error {
	return s.withCommitLock(func() error {
		if err := change(); err != nil {
			return err
		}
		return s.Sync()
	})
}

func (s migratedStore) WriteIndex(write func(*index.Run) error) error {
	return s.withCommitLock(func() error {
		if err := s.checkpointActive(); err != nil {
			return err
		}
		run := s.index.NewRun("migration")
		defer run.Discard()
		err := write(run)
		if err == nil {
			err = run.Commit()
		}
		return errors.Join(err, s.syncIndex())
	})
}

func (s migratedStore) CommitCarriers(carriers []*block.Block) error {
	return s.commitDurably(func() error {
		_, err := s.carryUnmerged(carriers)
		return err
	})
}

func (s migratedStore) CarryOwnWrites(carriers []*block.Block) error {
	if err := s.commitDurably(func() error { return s.commitAboveHeads(carriers...) }); err != nil {
		return err
	}
	// A repeated migration may follow other local writes.
	first, last := carriers[0], carriers[len(carriers)-1]
	if run, _ := s.journal.FindRun(last.Dot.Writer); first.Dot.Writer == last.Dot.Writer && run.Originals.CarrierCount+1 == first.Dot.Sequence {
		s.journal.SetOriginals(last.Dot.Writer, journal.Originals{CarrierCount: last.Dot.Sequence, Key: string(last.Operations[0].Key), Version: last.GetVersion(0, nil)})
	}
	return nil
}

func (s migratedStore) Stage(p *pack.Pack) error {
	return s.commitDurably(func() error {
		err := p.DecodeKeys()
		if err == nil {
			_, err = s.ingest(p, ingestOrigin{stagesDotless: true}, s.options.Now())
		}
		return err
	})
}

// checkPositionsAreMigrated fails while live versions may have the positions of pruned blocks, which a new hole would hide from the migration.
func (s *Store) checkPositionsAreMigrated() error {
	if !s.migration.isDue.Load() || !(migratedStore{s}).GetFrontier().HasVersion1Horizon {
		return nil
	}
	if err := s.migrate(context.Background()); (migratedStore{s}).GetFrontier().HasVersion1Horizon {
		return err
	}
	return nil
}

func (s migratedStore) RestageForHole() error {
	return s.commitDurably(func() error {
		_ = s.saveHoleHeads(s.frontier.History) // An earlier format has not saved them. The next prune repeats a failure.
		return s.restageForHole()
	})
}
