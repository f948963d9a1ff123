package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/state"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

// cacheBytesPerLogRead scales the concurrent reads of the log with the memory of the node: 3 on a tablet, 16 on a relay.
const cacheBytesPerLogRead = 2 << 20

// Open opens the store in options.Directory, and creates an empty one if there is none.
func Open(options Options) (_ *Store, err error) {
	options.applyDefaults()
	s := newStore(options)
	if err := s.directory.Create(); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	s.lock, err = s.directory.Lock()
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.lock.Close())
		}
	}()
	needsMigration, err := layout.Directory{FS: s.retryFS, Path: options.Directory}.CheckFormat()
	if err != nil {
		return nil, err
	}
	s.migration.isDue.Store(needsMigration)
	if links, err := recovery.FindReplaceable(s.directory, layout.BackupDirectoryName); err == nil {
		_ = links.Current.RemoveAll() // The links of an interrupted backup only take space.
	}
	s.adoptArchivedLoss()
	if err := s.start(context.Background()); err != nil {
		return nil, s.ExplainFullDisk(err)
	}
	return s, nil
}

func newStore(options Options) *Store {
	directory := layout.Directory{FS: options.FS, Path: options.Directory}
	retryFS := recovery.NewRetryFS(directory)
	retrying := layout.Directory{FS: retryFS, Path: options.Directory}
	return &Store{
		options: options, directory: directory, retryFS: retryFS,
		files: mergelog.Files{Directory: retrying.GetChild(layout.LogDirectoryName)}, rebuild: recovery.NewRebuild(retrying),
	}
}

// WrapFS returns fileSystem, which is on the store's disk, with reads that fail with fileutil.ErrReadOutage while that disk fails every read.
func (s *Store) WrapFS(fileSystem vfs.FS) vfs.FS { return s.retryFS.Wrap(fileSystem) }

func (s *Store) start(ctx context.Context) error {
	// A start cuts the log or discards the index after a failed read, so it first waits for the disk.
	if !s.options.Manual {
		defer s.retryFS.EnableDelays(ctx)()
	}
	err := errors.Join(s.loadLoss(), s.loadRecordFiles())
	if err == nil {
		err = s.replaceDamagedDirectories()
	}
	if err == nil {
		err = s.openFiles(ctx)
	}
	if err == nil {
		s.loadIndexSuspicion()
	}
	if err != nil {
		return err
	}
	if err := s.migrate(ctx); err != nil {
		s.options.Logger.Error("cannot upgrade the data directory yet; free disk space", "error", err)
	}
	s.countDotlessOrphans()
	// A measurement may remove cache files, which a caller of GetSpace must not wait for.
	if s.allocateRebuildReserve(s.MeasureSpace()); !s.options.Manual {
		s.startBackground()
	}
	return nil
}

// isIndexExpected reports whether a missing index needs a rebuild. Retention may erase every log file, and only a rebuild restores the outbox.
func (s *Store) isIndexExpected(logNames []string) (bool, error) {
	// recovery.PhaseIngest follows the removal of the index, and restores the outbox itself.
	if len(logNames) > 0 || s.rebuild.GetPhase() == recovery.PhaseIngest {
		return len(logNames) > 0, nil
	}
	outbox, _, err := s.readOutboxFile()
	return len(outbox) > 0, err
}

func (s *Store) openIndexAndLog(ctx context.Context) (err error) {
	derived, err := s.findDerivedDirectories()
	if err != nil {
		return err
	}
	s.indexDirectory = derived.index
	logNames, err := s.files.List()
	if err = errors.Join(err, s.loadRetainedIndexes(), s.files.Create(), derived.index.Create()); err != nil {
		return err
	}
	mustExist, err := s.isIndexExpected(logNames)
	if err != nil {
		return err
	}
	s.index, err = index.Open(index.Options{
		FS: recovery.MonitorReads(s.retryFS, s.reportIndexDamage), Directory: derived.index.Path, CacheBytes: int64(s.options.CacheBytes),
		DisableCompactions: s.options.Manual, MustExist: mustExist, OnCorruption: s.reportIndexDamage, Logger: s.options.Logger,
	})
	if err != nil {
		return err
	}
	s.copies = copyState{files: mergelog.CopyFiles{Directory: derived.copies}}
	s.log = mergelog.NewReader(mergelog.ReaderOptions{
		Files: s.files, Copies: s.copies.files, CacheBytes: max(s.options.CacheBytes/3, s.options.LiveCacheBytes),
		FindLocation: s.findLocation, OnDamage: s.addDamage, Logger: s.options.Logger,
	})
	s.valueCache = valuecache.New(derived.values, valueRunsPerCache*s.options.ValueRunBytes)
	s.state = state.New(s.index, s.log, s.valueCache, state.Options{
		GetVisibleEnd: func() uint64 { return s.View().End }, OnSkip: s.background.requestMaintenance,
		ValueRunBytes: s.options.ValueRunBytes, DigestRangeKeys: s.options.DigestRangeKeys, IsSequential: s.options.Manual,
		LogReadCount: s.options.CacheBytes / cacheBytesPerLogRead,
	})
	loaded, err := s.load(0)
	if err == nil {
		s.install(loaded, 0)
		s.repairHoleHeads()
		copiedError := s.state.LoadCopiedEnd()
		s.loadValueCache()
		defer func() {
			if err != nil {
				s.valueCache.Close()
			}
		}()
		err = errors.Join(copiedError, s.loadReleasedPrefix(), s.loadDamage())
	}
	if err == nil {
		err = s.loadUnerasedTime()
	}
	if err == nil {
		err = s.recoverLog(ctx, loaded.Damage)
	}
	if err == nil {
		_ = s.CommitReleasedHole() // Maintenance retries it, and reports a failure.
	}
	if err != nil {
		return errors.Join(err, s.writer.Close(), s.index.Close())
	}
	return nil
}
