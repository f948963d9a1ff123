// Package store keeps one replica on disk: the merge log, the staging area and the state.
//
// Every change is one commit, written as one checksummed record to the log,
// which is also the WAL. Its effects collect in a memtable, and a checkpoint
// moves a full memtable into the index. Start-up reads the last checkpoint and
// replays the records after it, which are at most two memtables' worth.
//
// Committers see the latest commit. Everyone else sees the View that is
// published after the fsync.
//
// This package orders commits, fsyncs and checkpoints. Its subpackages hold the parts: mergelog the files,
// state the memtables and reads, frontier, causal and staging the sync position, recovery the search for damage, retirement the retired stores,
// valuecache the recent values, layerset the adopted layer files, archive the backups, migration the earlier formats, and layout and keyspace the names on disk.
package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/retirement"
	"github.com/norvane/dagkv/internal/store/staging"
	"github.com/norvane/dagkv/internal/store/state"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

// Options configures a Store. Zero limits take defaults that suit a tablet.
type Options struct {
	FS        vfs.FS
	Directory string
	// Author is the name under which this device writes.
	Author string
	// IsRelay tells a migration that the writes of this device are on a relay already, and lets a state merge repeat deletes.
	IsRelay bool
	// Journal keeps the local blocks. If it is nil, the store opens and closes the one in Directory.
	Journal *journal.Journal
	// Manual starts no goroutines. The caller then calls Sync and Maintain.
	Manual bool
	// MemtableEntries limits one memtable, and with it the replay at start-up.
	MemtableEntries int
	// ValueRunBytes is the amount of values that one run copies from the log to the index.
	ValueRunBytes int
	// DigestRangeKeys is the number of keys that one range digest covers.
	DigestRangeKeys int
	// CacheBytes is the size of the index cache. The pack cache has a third of it, or LiveCacheBytes if that is more.
	CacheBytes int
	// LiveCacheBytes is the size up to which commits, as opposed to reads, grow the pack cache.
	LiveCacheBytes int
	// LimitDivisor, if set, divides MemtableEntries, ValueRunBytes and both caches, for a store that shares its process. The reserve of the disk stays.
	LimitDivisor int
	Logger       *slog.Logger
	// Now dates the blocks that a rebuild or a snapshot finds missing.
	Now func() time.Time
	// Random supplies the random part of each new writer.
	Random func() uint64
}

func (o *Options) applyDefaults() {
	if o.FS == nil {
		o.FS = fileutil.Disk
	}
	if o.MemtableEntries == 0 {
		o.MemtableEntries = 192 << 10
	}
	if o.ValueRunBytes == 0 {
		o.ValueRunBytes = 12 << 20
	}
	if o.DigestRangeKeys == 0 {
		o.DigestRangeKeys = 1024
	}
	if o.CacheBytes == 0 {
		o.CacheBytes = 6 << 20
	}
	if o.LiveCacheBytes == 0 {
		o.LiveCacheBytes = o.CacheBytes / 6
	}
	o.LimitDivisor = max(1, o.LimitDivisor)
	for _, limit := range []*int{&o.MemtableEntries, &o.ValueRunBytes, &o.CacheBytes, &o.LiveCacheBytes} {
		*limit /= o.LimitDivisor
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.Random == nil {
		o.Random = drawRandom
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
}

// GetLimitDivisor returns Options.LimitDivisor, which is at least 1.
func (s *Store) GetLimitDivisor() int { return s.options.LimitDivisor }

// drawRandom asks the kernel, which reseeds in a cloned virtual machine. A generator in the process would repeat itself there.
func drawRandom() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It cannot fail.
	return binary.LittleEndian.Uint64(random[:])
}

// MergeHook receives blocks from peers just before they can appear in a View.
// source is the argument of Ingest, or nil for blocks that merged from staging.
// It runs under the commit lock and must not call the store or keep merged.
type MergeHook func(merged *LogPack, source any)

// Store is one replica. Its methods are safe for concurrent use, except Close.
type Store struct {
	*dataDirectory
	// generation counts the stores that this one has replaced. storeDirectory has its log, its index and its value cache.
	generation     uint64
	storeDirectory layout.Directory
	retired        *retirement.Set
	files          mergelog.Files
	log            *mergelog.Reader
	index          *index.DB
	state          *state.DB
	// indexDirectory is set before the index opens.
	indexDirectory layout.Directory
	// valueCache and layers are nil until the index is open.
	valueCache *valuecache.Cache
	layers     *layerset.Set

	// The lock order is commitMutex, checkpointMutex, switchMutex, syncMutex, mutex, the lock of state, and then publishMutex.
	commitMutex     sync.Mutex
	checkpointMutex sync.Mutex
	switchMutex     sync.RWMutex
	syncMutex       sync.Mutex
	mutex           sync.RWMutex
	publishMutex    sync.Mutex

	undecided undecidedSet

	// publishHook is guarded by syncMutex.
	publishHook func(end uint64)

	// These change under both commitMutex and mutex, so either suffices to read them.
	frontier  *frontier.Frontier
	latest    *View
	writer    mergelog.Writer
	mergeHook MergeHook
	// remoteEnd follows the last block or state from a peer. The counts are those of View.
	remoteEnd, snapshotCount, irregularCount uint64

	// lastHistoryCheck belongs to the caller of CheckFilledHistory.
	lastHistoryCheck historyCheck

	// These are guarded by commitMutex.
	sweeper staging.Sweeper
	// droppedFillEnd is the end of the last hole whose fill was dropped. Filling it again would keep a restaging from ending.
	droppedFillEnd uint64
	// decodingCredit is the uncompressed size of the packs that cacheValues may still decode.
	decodingCredit int
	// parents is nil until a parent is read from the index.
	parents *parentCache
	// lastLocal is the last block that this run has built, whether or not it was committed.
	lastLocal block.Link
	// isSyncImminent says that the committer calls fsync itself, which spares it a handoff to the background goroutine.
	isSyncImminent bool

	// syncError is a failed fsync. It blocks commits until reload has discarded the unsynced ones. mutex guards it.
	syncError error

	view atomic.Pointer[View]
	// syncedOffset is the durable length of the open segment.
	syncedOffset atomic.Int64
	// writeError is the last storage failure, until a commit succeeds.
	writeError                      atomic.Pointer[error]
	mergedCount, stagedSkippedCount atomic.Uint64
	// localWriter is the writer of lastLocal.
	localWriter atomic.Uint64
	// observedClock is the Unix time in milliseconds of the last ObserveClock, or 0. hasClockJumped holds until the next write.
	observedClock  atomic.Int64
	hasClockJumped atomic.Bool
	clockJumpCount atomic.Uint64

	// obsoleteSegments await their removal. checkpointMutex guards them.
	obsoleteSegments []uint64
	// releasedFile is guarded by checkpointMutex.
	releasedFile sectorFile
	// discardedTails await their erasure. checkpointMutex guards them.
	discardedTails []*mergelog.DiscardedTail
	rebuild        rebuildState
	// hasClosedFiles is set by Close and Rebuild.
	hasClosedFiles bool
	// releasedEnd follows the log positions of the files that ReleaseOldestFile has removed.
	releasedEnd   atomic.Uint64
	recordFiles   recordFiles
	damage        recovery.DamageSet
	scrubber      recovery.Scrubber
	layerScrubber layerset.Scrubber
	holeRereads   recovery.RereadSchedule
	space         spaceState
	collector     collector
	// abandonedLinks has the layout.Directory of each ended backup whose links remain, by its path.
	abandonedLinks sync.Map
	// carryMutex is taken before commitMutex.
	carryMutex sync.Mutex

	writes       writeQueue
	own          ownBlocks
	verification verificationCache
	background   background
}

// SetMergeHook installs hook for all later merges.
func (s *Store) SetMergeHook(hook MergeHook) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.mergeHook = hook
}

// SetPublishHook makes the store call hook with the End of the current view, and with that of each durable one before View returns it.
func (s *Store) SetPublishHook(hook func(end uint64)) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.publishHook = hook
	hook(s.View().End)
}

// View returns the newest durable view.
func (s *Store) View() *View { return s.view.Load() }

// GetLatestView returns the view of the last commit, which may not be durable yet and must not be shown to a client or a peer.
func (s *Store) GetLatestView() *View {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.latest
}

// LatestEnd returns the log length including commits that are not yet durable.
func (s *Store) LatestEnd() uint64 { return s.GetLatestView().End }

// MergedCount returns the number of blocks merged since Open.
func (s *Store) MergedCount() uint64 { return s.mergedCount.Load() }

// WriteError returns the failure of the last commit or fsync, or damage to the index, or nil.
func (s *Store) WriteError() error {
	if cause := s.rebuild.getCause(); cause != nil {
		return cause
	}
	if err := s.writeError.Load(); err != nil {
		return *err
	}
	return nil
}

// Close makes all commits durable and releases the directory.
func (s *Store) Close() error {
	err := s.closeFiles()
	s.closeJournal()
	return errors.Join(err, s.lock.Close())
}

func (s *Store) closeFiles() error {
	if s.hasClosedFiles {
		return nil
	}
	s.hasClosedFiles = true
	s.background.stop()
	_ = s.maintainDamage() // Otherwise the next run finds the damage again.
	s.saveIndexDamage()
	err := s.Sync()
	s.sealLog()
	s.valueCache.Close()
	defer s.layers.Close()
	return errors.Join(err, s.state.CloseScanners(), s.writer.Close(), s.index.Close())
}
