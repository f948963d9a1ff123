package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/retirement"
	"github.com/norvane/dagkv/internal/store/state"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

// cacheBytesPerLogRead scales the concurrent reads of the log with the memory of the node: 3 on a tablet, 16 on a relay.
const cacheBytesPerLogRead = 2 << 20

// dataDirectory is what outlives a store: the lock, the journal and the control files.
type dataDirectory struct {
	options     Options
	directory   layout.Directory
	retryFS     *recovery.RetryFS
	lock        io.Closer
	journal     *journal.Journal
	storeRecord *retirement.Record
	migration   migrationState
	// disposableNames has the arguments of OpenDisposableDirectory as its keys.
	disposableNames sync.Map
	// isErasureIncomplete says that a replaced directory or a retired file has outlasted the last erasure.
	isErasureIncomplete atomic.Bool
}

// Open opens the current store in options.Directory, and creates an empty one if there is none. It retires a store that cannot serve.
func Open(options Options) (_ *Store, err error) {
	options.applyDefaults()
	d := &dataDirectory{options: options, directory: layout.Directory{FS: options.FS, Path: options.Directory}}
	d.retryFS = recovery.NewRetryFS(d.directory)
	if err := d.directory.Create(); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	if d.lock, err = d.directory.Lock(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			d.closeJournal()
			err = errors.Join(err, d.lock.Close())
		}
	}()
	needsMigration, err := d.getRetryingDirectory().CheckFormat()
	if err != nil {
		return nil, err
	}
	d.migration.isDue.Store(needsMigration)
	if links, err := recovery.FindReplaceable(d.directory, layout.BackupDirectoryName); err == nil {
		_ = links.Current.RemoveAll() // The links of an interrupted backup only take space.
	}
	return d.openStore(context.Background(), true)
}

func (d *dataDirectory) getRetryingDirectory() layout.Directory {
	return layout.Directory{FS: d.retryFS, Path: d.directory.Path}
}

// WrapFS returns fileSystem, which is on the store's disk, with reads that fail with fileutil.ErrReadOutage while that disk fails every read.
func (s *Store) WrapFS(fileSystem vfs.FS) vfs.FS { return s.retryFS.Wrap(fileSystem) }

// openStore opens the current store, or else its successor. With mayReinstate it may return to the predecessor.
func (d *dataDirectory) openStore(ctx context.Context, mayReinstate bool) (s *Store, err error) {
	// A start retires the store after a failed read, so it first waits for the disk.
	if !d.options.Manual {
		defer d.retryFS.EnableDelays(ctx)()
	}
	if d.journal == nil {
		if d.storeRecord, err = retirement.OpenRecord(d.getRetryingDirectory()); err == nil {
			err = d.openJournal()
		}
	}
	generation, needsSuccessor, findError := retirement.FindCurrent(d.getRetryingDirectory())
	if err = errors.Join(err, findError); err == nil && !needsSuccessor {
		s = d.newStore(generation)
		err = s.start(ctx)
		if needsSuccessor = errors.Is(err, errUnusable) || errors.Is(err, index.ErrCorrupt) || err != nil && s.HasDamagedIndex(); needsSuccessor {
			d.options.Logger.Error("the store is damaged, and an empty one replaces it", "directory", s.storeDirectory.Path, "error", index.OmitDetailCarrier(err))
		}
	}
	if needsSuccessor {
		if err = retirement.Retire(d.directory, generation); err == nil {
			s = d.newStore(generation + 1)
			err = s.start(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	if mayReinstate && !needsSuccessor && s.canReinstatePredecessor() {
		if err := errors.Join(s.closeFiles(), s.storeDirectory.RemoveAll(), d.directory.Sync()); err != nil {
			return nil, fmt.Errorf("remove the empty store in %s: %w", s.storeDirectory.Path, err)
		}
		return d.openStore(ctx, false)
	}
	if err := s.migrate(ctx); err != nil {
		s.options.Logger.Error("cannot upgrade the data directory yet; free disk space", "error", err)
	}
	// A measurement may remove cache files, which a caller of GetSpace must not wait for.
	if s.allocateRebuildReserve(s.MeasureSpace()); !s.options.Manual {
		s.startBackground()
	}
	return s, nil
}

// canReinstatePredecessor reports whether s is an empty successor of a relay's store that opens again. That relay may have no peer to catch up from.
func (s *Store) canReinstatePredecessor() bool {
	if s.generation == 0 || !s.options.IsRelay || s.LatestEnd() > 0 || !s.storeRecord.MayReinstate(s.generation-1) {
		return false
	}
	predecessor := s.newStore(s.generation - 1)
	return predecessor.openIndexAndLog() == nil && predecessor.closeFiles() == nil && !predecessor.HasDamagedIndex()
}

// errUnusable is a store that must be retired before it serves.
var errUnusable = errors.New("the store cannot be used")

func (d *dataDirectory) newStore(generation uint64) *Store {
	return &Store{
		dataDirectory: d, generation: generation, storeDirectory: retirement.GetDirectory(d.directory, generation),
		files:   mergelog.Files{Directory: retirement.GetDirectory(d.getRetryingDirectory(), generation).GetChild(layout.LogDirectoryName)},
		rebuild: rebuildState{needed: make(chan struct{})},
	}
}

// start leaves no file open after a failure.
func (s *Store) start(ctx context.Context) error {
	if err := errors.Join(s.adoptLossFiles(), s.loadRecordFiles()); err != nil {
		return err
	}
	if err := s.openIndexAndLog(); err != nil {
		return err
	}
	if s.storeRecord.IsDamaged(s.generation) {
		s.reportIndexDamage(errors.New("an earlier run has found the damage"))
	}
	var err error
	if s.HasDamagedIndex() && s.HasWholeLog() && s.HasRoomToRebuild() {
		err = s.rebuild.getCause()
	} else if err = s.adoptEarlierWrites(ctx); err == nil {
		if err = s.openRetired(ctx); err == nil {
			s.completeJournal()
			return nil
		}
	}
	_ = s.closeFiles() // Each step of the next start repeats what this one has not made durable.
	return err
}

// findDirectories sets indexDirectory, and returns the directory of the value cache.
func (s *Store) findDirectories() (values layout.Directory, err error) {
	tables, err := recovery.FindReplaceable(s.storeDirectory, layout.IndexDirectoryName)
	s.indexDirectory = tables.Current
	for _, directory := range []layout.Directory{s.storeDirectory, s.indexDirectory, s.storeDirectory.GetChild(layout.LogDirectoryName), s.storeDirectory.GetChild(layout.LayerDirectoryName)} {
		isDamaged, probeError := s.retryFS.HasDamagedEntries(directory)
		if isDamaged && directory != s.directory {
			return values, fmt.Errorf("%w: %s: %w", errUnusable, directory.Path, ErrUnreadableDirectory)
		}
		err = errors.Join(err, probeError)
	}
	if err == nil {
		_, err = s.retryFS.OpenDisposable(s.directory, layout.BackupDirectoryName, s.options.Logger)
	}
	if err != nil {
		return values, err
	}
	return s.retryFS.OpenDisposable(s.storeDirectory, layout.ValueDirectoryName, s.options.Logger)
}

func (s *Store) openIndexAndLog() (err error) {
	values, err := s.findDirectories()
	if err != nil {
		return err
	}
	logNames, err := s.files.List()
	if err = errors.Join(err, s.files.Create(), s.indexDirectory.Create()); err != nil {
		return err
	}
	// Retention may erase every log file. A successor without an index is unacknowledged, which has the same effect.
	mustExist := len(logNames) > 0 || s.generation == 0 && s.journal.GetProgress().LastNumber > 0
	s.index, err = index.Open(index.Options{
		FS: recovery.MonitorReads(s.retryFS, s.reportIndexDamage), Directory: s.indexDirectory.Path, CacheBytes: int64(s.options.CacheBytes),
		DisableCompactions: s.options.Manual, MustExist: mustExist, OnCorruption: s.reportIndexDamage, Logger: s.options.Logger,
	})
	if err != nil {
		return err
	}
	layerDirectory := layout.Directory{FS: s.retryFS, Path: s.GetLayerDirectory()}
	if s.layers, err = layerset.Open(layerDirectory, layout.Directory{FS: s.retryFS, Path: s.indexDirectory.Path}, s.index, s.reportLayerDamage); err != nil {
		return errors.Join(err, s.index.Close())
	}
	s.log = mergelog.NewReader(mergelog.ReaderOptions{
		Files: s.files, CacheBytes: max(s.options.CacheBytes/3, s.options.LiveCacheBytes),
		FindLocation: s.findLocation, OnDamage: s.addDamage, Logger: s.options.Logger,
	})
	s.valueCache = valuecache.New(values, valueRunsPerCache*s.options.ValueRunBytes)
	s.state = state.New(s.index, s.log, s.valueCache, s.layers, state.Options{
		GetHoleEnd:    func() uint64 { return s.View().Horizon.End },
		GetVisibleEnd: func() uint64 { return s.View().End }, OnSkip: s.background.requestMaintenance,
		ValueRunBytes: s.options.ValueRunBytes, DigestRangeKeys: s.options.DigestRangeKeys, IsSequential: s.options.Manual,
		LogReadCount: s.options.CacheBytes / cacheBytesPerLogRead,
	})
	loaded, err := s.load(0)
	if err == nil {
		s.install(loaded, 0)
		_ = s.saveHoleHeads(s.frontier.History) // A failing disk must not prevent a start, and each new hole repeats this.
		copiedError := s.state.LoadCopiedEnd()
		s.loadValueCache()
		defer func() {
			if err != nil {
				s.valueCache.Close()
			}
		}()
		err = errors.Join(copiedError, s.loadReleasedPrefix(), s.loadDamage())
	}
	if err == nil && loaded.Damage == nil && s.state.GetCopiedEnd() > s.frontier.End {
		loaded.Damage = fmt.Errorf("the log ends at position %d, and had reached %d", s.frontier.End, s.state.GetCopiedEnd())
	}
	if err == nil && loaded.Damage != nil {
		err = fmt.Errorf("%w: %w", errUnusable, loaded.Damage)
	}
	if err == nil {
		_ = s.CommitReleasedHole() // Maintenance retries it, and reports a failure.
	}
	if err != nil {
		s.layers.Close()
		return errors.Join(err, s.writer.Close(), s.index.Close())
	}
	return nil
}
