// Package layer builds, copies and retains the state layers of a relay. See docs/layers.md.
//
// The root of the spanning tree takes the cuts and merges their layers, and every other relay copies the files of its upstream.
// The files are the only durable state: each header names its two cuts, and the catalog follows from the headers. All of it is
// a cache, so the library removes whatever is damaged, expired or in the way, and the root builds on what remains.
//
// There is no network I/O, no goroutine and no clock.
package layer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/valuemodel"
)

const (
	// gracePeriod is how long a file stays after it has left the catalog, for the downloads that have started.
	gracePeriod = 15 * time.Minute
	// maxUnusedCount limits the files in that period.
	maxUnusedCount = 1024
	// maxDownloadCount keeps a large file from delaying the small ones, which have a higher priority.
	maxDownloadCount = 8
)

var retryPolicy = backoff.Policy{Min: time.Second, Max: 10 * time.Minute}

// Config configures a Library.
type Config struct {
	Store *store.Store
	// FS and Directory hold the files.
	FS        vfs.FS
	Directory string
	// Exchange serves the files and fetches those of the upstream. It may be nil if there is no peer.
	Exchange *files.Exchange
	// Wake may be nil. It is called when Step has work, and must not block.
	Wake func()
	// RunID differs in each run of each relay.
	RunID uint64
	// CutBlocks replaces DefaultCutBlocks unless it is 0.
	CutBlocks uint64
	// RetentionAge, unless it is 0, removes a layer once the store has pruned a block that follows it.
	RetentionAge time.Duration
	Logger       *slog.Logger
}

// Role is the place of a relay in the spanning tree.
type Role struct {
	// IsRoot makes the library build layers.
	IsRoot bool
	// Upstream is the relay whose layers it copies, or nil.
	Upstream *Peer
}

// storedFile is a layer, a model, or a part of either.
type storedFile struct {
	isComplete bool
	// layer is set if the file is a complete layer.
	layer    *Layer
	download *files.Download
	// unusedSince is zero while the file is needed.
	unusedSince time.Time
}

// Library has the layers of one replica. It is safe for concurrent use.
type Library struct {
	config  Config
	files   *files.Store
	catalog atomic.Pointer[Catalog]

	// mutex guards the rest. Its holder uses the disk.
	mutex   sync.Mutex
	builder builder
	// stored is nil until the directory has been read.
	stored map[files.Ref]*storedFile
	// downloading has the files that may have a download.
	downloading []files.Ref
	// declined has the files that have expired. Beyond maxLayerCount, it keeps only the announced ones.
	declined map[files.Ref]bool
	// mergedCuts has the cuts whose heads the store has merged.
	mergedCuts map[block.ID]bool
	// coveredEnds has, for some of those, the length of the log prefix that they include.
	coveredEnds map[block.ID]uint64
	// reviewed has the inputs of the last review. isStale says that the files have changed since, or that one awaits blocks.
	reviewed reviewInputs
	isStale  bool
	// nextRemoval is when the grace period of a file ends, or zero.
	nextRemoval         time.Time
	buildRetry, ioRetry backoff.Backoff
}

type reviewInputs struct {
	announced   *[]files.Ref
	prunedCount uint64
	isDiskLow   bool
}

// Open returns the library in config.Directory, which need not exist.
// It reads the catalog at once, since the tablets that return to a restarted relay would otherwise all take key ranges.
func Open(config Config) *Library {
	config.CutBlocks, config.Logger = cmp.Or(config.CutBlocks, DefaultCutBlocks), cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	l := &Library{config: config, declined: make(map[files.Ref]bool)}
	// Step reports a directory that cannot be listed.
	l.files, _ = files.OpenStore(config.FS, config.Directory, func(byteCount int64) error { return config.Store.AdmitFileBytes(byteCount, store.SpaceLow) })
	l.builder = builder{
		config: &l.config, files: l.files, initialBytes: -1,
		layers: make(map[files.Ref]*openLayer), models: make(map[files.Ref]*valuemodel.Model), oversizedEnds: make(map[files.Ref]uint64),
	}
	if l.catalog.Store(new(Catalog)); config.Exchange != nil {
		config.Exchange.Serve(l.files)
	}
	if l.loadDirectory() == nil {
		_ = l.updateCatalog() // The first Step tries again.
	}
	return l
}

// GetCatalog returns the complete layers whose cuts the store has merged. It does not block.
func (l *Library) GetCatalog() *Catalog { return l.catalog.Load() }

// GetFiles returns the store of the layers and models.
func (l *Library) GetFiles() *files.Store { return l.files }

// Close ends the jobs and the downloads. It precedes the closing of the store.
func (l *Library) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.builder.stop()
	for _, ref := range l.listStored() {
		l.stored[ref].closeDownload()
	}
}

// Step does a part of the work that is due, and reports whether there is more. It takes about 20 ms, unless it trains a model or completes a large file.
func (l *Library) Step(ctx context.Context, now time.Time, role Role) (more bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.ioRetry.IsDue(now) {
		return false
	}
	if err := l.review(now, role); err != nil {
		l.config.Logger.Debug("cannot update the layers yet", "error", err)
		l.ioRetry.RecordFailure(now, backoff.Policy{Min: retryPolicy.Min, Max: time.Minute})
		return false
	}
	if l.ioRetry.Reset(); !role.IsRoot || l.isDiskLow() {
		l.builder.stop()
		return false
	}
	if !l.buildRetry.IsDue(now) {
		return false
	}
	more, err := l.build(ctx, now, false)
	if err != nil {
		l.config.Logger.Debug("cannot build a layer yet", "error", err)
		l.buildRetry.RecordFailure(now, retryPolicy)
	}
	return more
}

// BuildAll takes a cut if the state has changed, and does all merges that are due.
func (l *Library) BuildAll(ctx context.Context, now time.Time) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for more := true; more && err == nil; {
		if err = l.review(now, Role{IsRoot: true}); err == nil {
			more, err = l.build(ctx, now, true)
		}
	}
	return err
}

// EraseExpired durably removes the layers that may have a value which a pruned block has superseded, and the partly received files.
func (l *Library) EraseExpired(now time.Time, role Role) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stored == nil {
		err = l.loadDirectory()
	}
	for _, ref := range l.listStored() {
		if !l.stored[ref].isComplete {
			err = errors.Join(err, l.removeFile(ref))
		}
	}
	if l.isStale = true; err == nil {
		err = l.review(now, role)
	}
	return cmp.Or(err, l.files.Sync())
}

func (l *Library) isDiskLow() bool { return l.config.Store.GetSpace().GetLevel() >= store.SpaceLow }

// build does one step of the builder.
func (l *Library) build(ctx context.Context, now time.Time, mustCut bool) (more bool, err error) {
	b, catalog := &l.builder, l.GetCatalog()
	if err = b.startJob(ctx, now, catalog, mustCut); err == nil && len(b.jobs) == 0 {
		kept := append(catalog.FromEmpty.ListChain(), catalog.spine.ListChain()...)
		if now.Sub(b.lastJobAt) >= idleTimeout {
			kept = nil
		}
		b.releaseFiles(kept)
		return false, nil
	}
	var layer *Layer
	if err == nil {
		if model := files.Ref(b.jobs[len(b.jobs)-1].header.Model); !l.isComplete(model) {
			l.stored[model] = &storedFile{isComplete: true}
		}
		if layer, err = b.runJob(now); errors.Is(err, block.ErrTooLarge) && b.jobs[len(b.jobs)-1].view == nil {
			l.config.Logger.Debug("skipping a merge of layers", "error", err)
			b.skipOversizedMerge(catalog)
			return true, nil
		}
	}
	if err != nil {
		b.stop()
		if damage, isDamage := errors.AsType[*damageError](err); isDamage {
			l.config.Logger.Warn("removing a damaged layer or model, which will be built again", "error", err)
			err = errors.Join(err, l.removeFile(damage.ref))
		}
		return false, err
	}
	if layer != nil {
		l.stored[layer.File], l.isStale = &storedFile{isComplete: true, layer: layer}, true
		if l.buildRetry.Reset(); catalog.FromEmpty == nil {
			l.config.Logger.Info("built the first layer", "merged_blocks", layer.To.BlockCount, "bytes", layer.File.Size)
		}
		b.releaseFiles(append(catalog.FromEmpty.ListChain(), catalog.spine.ListChain()...))
	}
	return true, nil
}

func (l *Library) listStored() []files.Ref {
	return slices.SortedFunc(maps.Keys(l.stored), compareRefs)
}

func (f *storedFile) closeDownload() {
	if f.download != nil {
		_ = f.download.Close() // A later download verifies what this one has written.
		f.download = nil
	}
}

func (l *Library) removeFile(ref files.Ref) error {
	if l.builder.isUsing(ref) {
		l.builder.stop()
	}
	if file := l.stored[ref]; file != nil {
		file.closeDownload()
	}
	if err := l.files.Remove(ref); err != nil {
		return err
	}
	l.isStale = true
	delete(l.stored, ref)
	return nil
}
