package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
)

// Open opens the store in options.Directory, and creates an empty one if there is none.
func Open(options Options) (_ *Store, err error) {
	options.applyDefaults()
	s := newStore(options)
	if err := fileutil.MakeDirectory(s.fs, options.Directory); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	if s.lock, err = lockDirectory(s.fs, options.Directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.lock.Close())
		}
	}()
	if err := s.checkFormat(); err != nil {
		return nil, err
	}
	_ = s.fs.RemoveAll(s.getPath(backupDirectoryName)) // The links of an interrupted backup only take space.
	if err := s.start(context.Background()); err != nil {
		return nil, err
	}
	return s, nil
}

func newStore(options Options) *Store {
	s := &Store{options: options, fs: options.FS, cache: newPackCache(max(options.CacheBytes/3, options.LiveCacheBytes)), scanners: make(map[*Scanner]struct{})}
	s.readSlots = make(chan struct{}, readSlotsPerCore*max(2, runtime.GOMAXPROCS(0)))
	s.indexDamaged = make(chan struct{})
	return s
}

func (s *Store) start(ctx context.Context) error {
	err := s.openFiles(ctx)
	if err == nil && !s.options.Manual {
		s.startBackground()
	}
	return err
}

// Rebuild closes the files of s, rebuilds the index from the log, and passes the new store to accept. Like Close, it
// must be the only user of s. After a success, the new store holds the directory's lock, and s must not be closed.
// After a failure, s keeps the lock until Close, WriteError has the cause, and another Rebuild resumes.
func (s *Store) Rebuild(ctx context.Context, accept func(*Store) error) (err error) {
	defer func() {
		if err != nil {
			failure := fmt.Errorf("rebuild the damaged index: %w", err)
			s.indexDamage.Store(&failure)
		}
	}()
	if !s.hasClosedFiles {
		if err := s.markForRebuild(); err != nil {
			return err
		}
		_ = s.closeFiles() // It reports the damage again. Acknowledged commits are durable.
	}
	next := newStore(s.options)
	next.lock = s.lock
	if err = next.start(ctx); err == nil {
		next.mergedCount.Store(0) // s has counted those blocks.
		if err = accept(next); err != nil {
			err = errors.Join(err, next.closeFiles())
		}
	}
	return next.ClassifyError(err)
}

func (s *Store) makeIndexOptions() index.Options {
	return index.Options{
		FS: indexFS{s.fs, s.reportIndexDamage}, Directory: s.getPath(indexDirectoryName), CacheBytes: int64(s.options.CacheBytes),
		DisableCompactions: s.options.Manual, Logger: s.options.Logger,
	}
}

// install replaces the in-memory state. The caller holds every lock, or is Open.
func (s *Store) install(loaded *loadedState, generation uint64) {
	s.frontier, s.active, s.frozen, s.log, s.syncError = loaded.frontier, loaded.active, loaded.frozen, loaded.log, nil
	s.latest = s.makeView(generation)
	s.publish(s.latest)
}
