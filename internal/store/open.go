package store

import (
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
)

// Open opens the store in options.Directory, and creates an empty one if there is none.
func Open(options Options) (_ *Store, err error) {
	options.applyDefaults()
	s := &Store{options: options, fs: options.FS, cache: newPackCache(options.CacheBytes), scanners: make(map[*Scanner]struct{})}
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
	indexDirectory := s.getPath(indexDirectoryName)
	if err := s.checkFormat(); err != nil {
		return nil, err
	}
	if err := errors.Join(fileutil.MakeDirectory(s.fs, s.getLogDirectory()), fileutil.MakeDirectory(s.fs, indexDirectory),
		s.fs.RemoveAll(s.getPath(backupDirectoryName))); err != nil {
		return nil, err
	}
	s.index, err = index.Open(index.Options{
		FS: s.fs, Directory: indexDirectory, CacheBytes: int64(options.CacheBytes),
		DisableCompactions: options.Manual, Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	loaded, err := s.load(0)
	if err == nil {
		err = s.loadValueEnd()
	}
	if err != nil {
		return nil, errors.Join(err, s.index.Close())
	}
	s.install(loaded, 0)
	if !options.Manual {
		s.startBackground()
	}
	return s, nil
}

// install replaces the in-memory state. The caller holds every lock, or is Open.
func (s *Store) install(loaded *loadedState, generation uint64) {
	s.frontier, s.active, s.frozen, s.log, s.syncError = loaded.frontier, loaded.active, loaded.frozen, loaded.log, nil
	s.latest = s.makeView(generation)
	s.publish(s.latest)
}
