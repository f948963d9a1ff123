package store

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
)

// Open opens the store in options.Directory, and creates an empty one if there is none.
func Open(options Options) (_ *Store, err error) {
	options.applyDefaults()
	s := &Store{options: options, fs: options.FS, cache: newPackCache(options.CacheBytes), scanners: make(map[*Scanner]struct{})}
	s.readSlots = make(chan struct{}, readSlotsPerCore*max(2, runtime.GOMAXPROCS(0)))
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
	if err := s.openFiles(); err != nil {
		return nil, err
	}
	if !options.Manual {
		s.startBackground()
	}
	return s, nil
}

func (s *Store) makeIndexOptions() index.Options {
	return index.Options{
		FS: s.fs, Directory: s.getPath(indexDirectoryName), CacheBytes: int64(s.options.CacheBytes),
		DisableCompactions: s.options.Manual, Logger: s.options.Logger,
	}
}

// install replaces the in-memory state. The caller holds every lock, or is Open.
func (s *Store) install(loaded *loadedState, generation uint64) {
	s.frontier, s.active, s.frozen, s.log, s.syncError = loaded.frontier, loaded.active, loaded.frozen, loaded.log, nil
	s.latest = s.makeView(generation)
	s.publish(s.latest)
}
