// Package index is a sorted key-value file set on Pebble that changes only by
// atomic ingestion of sorted runs. It uses neither Pebble's WAL nor its
// memtable: the merge log is the WAL, and an ingestion is durable once DB.Sync succeeds.
package index

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// VersionedPrefix and greater bytes start keys of the form {name, 0x00,
// suffix}, and Bloom filters cover the name alone.
const VersionedPrefix = 's'

// ValuePrefix starts the keys whose values are large and worth compressing.
const ValuePrefix = 'v'

// Pebble compacts at half this many overlapping runs: 7 to 20.
const minCompactionThreshold, compactionThresholdSpread = 14, 27

// baseLevelBytes is the size above which Pebble compacts the base level, which is the one that receives the runs.
const baseLevelBytes = 64 << 20

const pebbleFormat = pebble.FormatVirtualSSTables

// Options configures a DB.
type Options struct {
	FS         vfs.FS
	Directory  string
	CacheBytes int64
	// DisableCompactions removes all background I/O, which makes a simulation repeatable.
	DisableCompactions bool
	// MustExist makes a missing index ErrCorrupt. Tables without a catalog are always ErrCorrupt.
	MustExist bool
	// OnCorruption is called when a table fails a checksum or is missing.
	OnCorruption func(error)
	Logger       *slog.Logger
}

// DB is an open index.
type DB struct {
	db      *pebble.DB
	options *pebble.Options
	catalog *catalogFS
	// scheduler is nil if compactions are disabled.
	scheduler *scheduler
	lookups   lookupCache
	// largestValueBytes is the size of the largest value in the runs since Open.
	largestValueBytes atomic.Int64
}

// Iterator reads the index as it was when the iterator was created.
type Iterator = pebble.Iterator

var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "dagkv.1"
	c.Split = func(key []byte) int {
		if len(key) > 0 && key[0] >= VersionedPrefix {
			if terminator := bytes.IndexByte(key, 0); terminator >= 0 {
				return terminator + 1
			}
		}
		return len(key)
	}
	return &c
}()

// selectSpanPolicy gives each key space its own tables, as a Run does.
func selectSpanPolicy(start []byte) (pebble.SpanPolicy, []byte, error) {
	prefix := byte(firstTablePrefix - 1)
	if len(start) > 0 {
		prefix = max(prefix, start[0])
	}
	return pebble.SpanPolicy{}, []byte{prefix + 1}, nil
}

// Open opens or creates the index in options.Directory.
func Open(options Options) (*DB, error) {
	catalog, err := openCatalog(options, pebbleFormat)
	if err != nil {
		return nil, fmt.Errorf("open index %s: %w", options.Directory, err)
	}
	d := &DB{catalog: catalog}
	configuration := &pebble.Options{
		FS:                 catalog,
		Comparer:           comparer,
		CacheSize:          options.CacheBytes,
		DisableWAL:         true,
		MemTableSize:       64 << 10,
		FormatMajorVersion: pebbleFormat,
		// Each ingestion adds a sublevel. Compacting several at once lowers write amplification.
		// Replicas merge the same writes, so with one threshold every relay would compact at the same moment.
		L0CompactionThreshold:       minCompactionThreshold + rand.N(compactionThresholdSpread), //nolint:gosec // It is only jitter.
		L0StopWritesThreshold:       math.MaxInt32,
		LBaseMaxBytes:               baseLevelBytes,
		MaxOpenFiles:                512,
		MaxManifestFileSize:         32 << 10,
		DisableAutomaticCompactions: options.DisableCompactions,
		DisableTableStats:           options.DisableCompactions,
		Logger:                      logger{options.Logger},
		// The default listener ends the process on a checksum failure; the failed read reports it instead.
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { options.OnCorruption(info.Details) },
		},
	}
	configuration.Experimental.FileCacheShards = 1
	configuration.Experimental.ReadSamplingMultiplier = -1
	// Overwrites make every checkpoint dense in tombstones, which would bypass the random threshold above.
	configuration.Experimental.TombstoneDenseCompactionThreshold = -1
	for level := range configuration.Levels {
		configuration.TargetFileSizes[level] = 4 << 20
		configuration.Levels[level] = pebble.LevelOptions{
			BlockSize:    16 << 10,
			FilterPolicy: pebble.NoFilterPolicy,
			Compression:  func() *sstable.CompressionProfile { return sstable.SnappyCompression },
		}
	}
	// Only runs have Bloom filters, since many overlap. A cache miss reads a table's whole
	// filter, which for a compacted table is over ten times the block that it might save.
	configuration.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	configuration.Levels[0].BlockSize = 8 << 10
	configuration.Experimental.SpanPolicyFunc = selectSpanPolicy
	var compactions *scheduler
	if !options.DisableCompactions {
		compactions = newScheduler()
		configuration.EventListener.BackgroundError = func(err error) {
			if !compactions.hasFailed.Swap(true) {
				options.Logger.Warn("index maintenance failed and will be retried", "error", OmitDetailCarrier(err))
			}
		}
		configuration.Experimental.CompactionScheduler = compactions
		configuration.FS = cancellingFS{configuration.FS, &compactions.closing}
	}
	configuration.EnsureDefaults()
	if d.db, err = pebble.Open(pebbleDirectory, configuration); err != nil {
		// Pebble only lists and measures the tables as it opens.
		if catalog.diskError.Load() == nil {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, fmt.Errorf("open index %s: %w", options.Directory, err)
	}
	d.options, d.scheduler = configuration, compactions
	if compactions != nil {
		go compactions.run(d.getDepth, d.Sync, d.lookups.invalidate)
	}
	return d, nil
}

// GetLargestValueBytes returns the size of the largest value that was written since Open.
func (d *DB) GetLargestValueBytes() int64 { return d.largestValueBytes.Load() }

// getDepth returns the greatest number of uncompacted runs that overlap.
func (d *DB) getDepth() int { return int(d.db.Metrics().Levels[0].Sublevels) }

// Get returns a copy of the value of key, or nil if the key is absent.
func (d *DB) Get(key []byte) ([]byte, error) {
	generation, isAbsent := d.lookups.findAbsent(key)
	if isAbsent && !d.catalog.blocksReads.Load() {
		return nil, nil
	}
	value, closer, err := d.db.Get(key)
	if d.catalog.blocksReads.Load() {
		if err == nil {
			_ = closer.Close() // It only releases the value.
		}
		return nil, ErrNotDurable
	}
	if errors.Is(err, pebble.ErrNotFound) {
		d.lookups.recordAbsent(key, generation)
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read index: %w", err)
	}
	value = append([]byte{}, value...)
	// Only Close reports a failed read of a value that is stored apart from its key.
	if err := closer.Close(); err != nil {
		return nil, fmt.Errorf("read index: %w", err)
	}
	return value, nil
}

// NewIterator returns an iterator over the keys that start with prefix.
func (d *DB) NewIterator(prefix []byte) (*Iterator, error) {
	upper := bytes.Clone(prefix)
	for upper[len(upper)-1] == 0xff {
		upper = upper[:len(upper)-1]
	}
	upper[len(upper)-1]++
	iterator, err := d.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: upper})
	if err == nil && d.catalog.blocksReads.Load() {
		return nil, errors.Join(ErrNotDurable, iterator.Close())
	}
	return iterator, err
}

// Visit calls visit for each key that starts with prefix. Its arguments are valid during the call.
func (d *DB) Visit(prefix []byte, visit func(key, value []byte) error) error {
	iterator, err := d.NewIterator(prefix)
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// Close closes the index. All iterators must be closed.
func (d *DB) Close() error {
	if d.scheduler != nil {
		d.scheduler.close()
	}
	d.lookups.invalidate()
	return d.db.Close()
}

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, arguments ...any) {
	l.log.Debug("index", "detail", fmt.Sprintf(format, arguments...))
}

func (l logger) Errorf(format string, arguments ...any) {
	l.log.Warn("index error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: with its manifest in memory, Pebble calls it only for a broken invariant.
func (l logger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf("index: "+format, arguments...))
}
