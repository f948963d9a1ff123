// Package index is a sorted key-value file set on Pebble that changes only by
// atomic ingestion of sorted runs. It uses neither Pebble's WAL nor its
// memtable: the merge log is the WAL, and an ingestion is durable on return.
package index

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Keys that start with VersionedPrefix or a greater byte are {name, 0x00,
// suffix}, and Bloom filters cover the name alone.
const VersionedPrefix = 's'

// ValuePrefix starts the keys whose values are large and worth compressing.
const ValuePrefix = 'v'

// Options configures a DB.
type Options struct {
	FS         vfs.FS
	Directory  string
	CacheBytes int64
	// DisableCompactions removes all background I/O, which makes a simulation repeatable.
	DisableCompactions bool
	Logger             *slog.Logger
}

// DB is an open index.
type DB struct {
	db      *pebble.DB
	options *pebble.Options
	scratch string
	// scheduler is nil if compactions are disabled.
	scheduler *scheduler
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

// valueCompression is zstd at its fastest level.
var valueCompression = func() *sstable.CompressionProfile {
	profile := *sstable.SnappyCompression
	profile.Name, profile.DataBlocks = "ZSTD1", sstable.BalancedCompression.DataBlocks
	return &profile
}()

// selectSpanPolicy gives each key space its own tables, as a Run does, and keeps valueCompression to the values.
func selectSpanPolicy(start []byte) (pebble.SpanPolicy, []byte, error) {
	prefix := byte(firstTablePrefix - 1)
	if len(start) > 0 {
		prefix = max(prefix, start[0])
	}
	return pebble.SpanPolicy{PreferFastCompression: prefix != ValuePrefix}, []byte{prefix + 1}, nil
}

// Open opens or creates the index in options.Directory.
func Open(options Options) (*DB, error) {
	configuration := &pebble.Options{
		FS:                 markerOrderingFS{options.FS},
		Comparer:           comparer,
		CacheSize:          options.CacheBytes,
		DisableWAL:         true,
		MemTableSize:       64 << 10,
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		// Each ingestion adds a sublevel. Compacting several at once lowers write amplification.
		L0CompactionThreshold:       12,
		L0StopWritesThreshold:       math.MaxInt32,
		LBaseMaxBytes:               64 << 20,
		MaxOpenFiles:                512,
		MaxManifestFileSize:         4 << 20,
		DisableAutomaticCompactions: options.DisableCompactions,
		DisableTableStats:           options.DisableCompactions,
		Logger:                      logger{options.Logger},
		// The default listener ends the process on a checksum failure; the failed read reports it instead.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	configuration.Experimental.FileCacheShards = 1
	configuration.Experimental.ReadSamplingMultiplier = -1
	for level := range configuration.Levels {
		// A table has one Bloom filter, which a cache miss reads whole.
		configuration.TargetFileSizes[level] = 4 << 20
		configuration.Levels[level] = pebble.LevelOptions{
			BlockSize:    16 << 10,
			FilterPolicy: bloom.FilterPolicy(10),
			Compression:  func() *sstable.CompressionProfile { return valueCompression },
		}
	}
	configuration.Levels[0].BlockSize = 8 << 10
	configuration.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	configuration.Experimental.SpanPolicyFunc = selectSpanPolicy
	var compactions *scheduler
	if !options.DisableCompactions {
		compactions = newScheduler()
		configuration.Experimental.CompactionScheduler = compactions
		configuration.FS = cancellingFS{configuration.FS, &compactions.closing}
	}
	configuration.EnsureDefaults()
	db, err := pebble.Open(options.Directory, configuration)
	if err != nil {
		return nil, fmt.Errorf("open index %s: %w", options.Directory, err)
	}
	scratch := options.FS.PathJoin(options.Directory, "incoming")
	if err := errors.Join(options.FS.RemoveAll(scratch), options.FS.MkdirAll(scratch, 0o700)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	d := &DB{db: db, options: configuration, scratch: scratch, scheduler: compactions}
	if compactions != nil {
		go compactions.run(d.getDepth)
	}
	return d, nil
}

// getDepth returns the greatest number of uncompacted runs that overlap.
func (d *DB) getDepth() int { return int(d.db.Metrics().Levels[0].Sublevels) }

// Get returns a copy of the value of key, or nil if the key is absent.
func (d *DB) Get(key []byte) ([]byte, error) {
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read index: %w", err)
	}
	return append([]byte{}, value...), closer.Close()
}

// NewIterator returns an iterator over the keys that start with prefix.
func (d *DB) NewIterator(prefix []byte) (*Iterator, error) {
	upper := bytes.Clone(prefix)
	for upper[len(upper)-1] == 0xff {
		upper = upper[:len(upper)-1]
	}
	upper[len(upper)-1]++
	return d.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: upper, UseL6Filters: true})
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
	return d.db.Close()
}

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, arguments ...any) {
	l.log.Debug("index", "detail", fmt.Sprintf(format, arguments...))
}

func (l logger) Errorf(format string, arguments ...any) {
	l.log.Warn("index error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when its manifest is in an unknown state.
func (l logger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf("index: "+format, arguments...))
}
