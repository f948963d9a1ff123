package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
)

// Format is the version of the directory layout, the log records and the index keys.
const Format = 1

const formatFileName = "FORMAT"

// Open opens the store in options.Directory, and creates an empty one if there is none.
func Open(options Options) (_ *Store, err error) {
	options.applyDefaults()
	s := &Store{options: options, fs: options.FS, cache: newPackCache(options.CacheBytes), scanners: make(map[*Scanner]struct{})}
	if err := fileutil.MakeDirectory(s.fs, options.Directory); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	if s.lock, err = s.fs.Lock(s.fs.PathJoin(options.Directory, "LOCK")); err != nil {
		return nil, fmt.Errorf("lock %s, which another process may have open: %w", options.Directory, err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.lock.Close())
		}
	}()
	indexDirectory := s.fs.PathJoin(options.Directory, "index")
	if err := s.checkFormat(); err != nil {
		return nil, err
	}
	if err := errors.Join(fileutil.MakeDirectory(s.fs, s.getLogDirectory()), fileutil.MakeDirectory(s.fs, indexDirectory)); err != nil {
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

func (s *Store) checkFormat() error {
	path, expected := s.fs.PathJoin(s.options.Directory, formatFileName), fmt.Appendf(nil, "dagkv store %d\n", Format)
	content, err := fileutil.ReadFile(s.fs, path)
	if errors.Is(err, fs.ErrNotExist) {
		return fileutil.WriteFile(s.fs, path, expected)
	}
	if err == nil && !bytes.Equal(content, expected) {
		return fmt.Errorf("%s has format %.40q, and this release reads only %q: upgrade dagkv",
			s.options.Directory, bytes.TrimSpace(content), bytes.TrimSpace(expected))
	}
	return err
}

// install replaces the in-memory state. The caller holds every lock, or is Open.
func (s *Store) install(loaded *loadedState, generation uint64) {
	s.frontier, s.active, s.frozen, s.log, s.syncError = loaded.frontier, loaded.active, loaded.frozen, loaded.log, nil
	s.latest = s.makeView(generation)
	s.publish(s.latest)
}
