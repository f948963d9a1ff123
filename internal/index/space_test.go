package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func commitOverlappingRuns(t *testing.T, db *DB) {
	t.Helper()
	for value := range byte(2) {
		run := db.NewRun("test")
		run.Put([]byte{VersionedPrefix, 'k', 0}, []byte{value})
		if err := run.Commit(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCompactDividesOverlappingRunsIntoSteps(t *testing.T) {
	const runCount, valuesPerRun, valueBytes = 6, 20, 1 << 20
	db, err := Open(Options{FS: vfs.NewMem(), Directory: "/", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = db.Close() }()
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for runIndex := range runCount {
		run := db.NewRun("test")
		for i := range valuesPerRun {
			_, _ = source.Read(value)
			run.Put(fmt.Appendf(nil, "%c%02d/%d\x00", ValuePrefix, i, runIndex), value)
		}
		if err := run.Commit(); err != nil {
			t.Fatal(err)
		}
	}
	var start []byte
	for isFirst := true; isFirst || start != nil; isFirst = false {
		if start, err = db.Compact(t.Context(), start); err != nil {
			t.Fatal(err)
		}
		if isFirst && start == nil {
			t.Fatal("Compact rewrote the whole index in one step")
		}
	}
	if usage := db.MeasureUsage(); usage.UpperBytes != 0 || usage.TotalBytes < runCount*valuesPerRun*valueBytes {
		t.Fatalf("usage = %+v, expected all values in the bottom level", usage)
	}
}

func TestCompactSucceedsAfterACancelledCompaction(t *testing.T) {
	db, err := Open(Options{FS: vfs.NewMem(), Directory: "/", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = db.Close() }()
	commitOverlappingRuns(t, db)
	// The scheduler waits for the end of the burst, so Pebble has picked this compaction and not started it.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := db.Compact(ctx, nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("Compact = %v, expected context.Canceled", err)
	}
	if _, err := db.Compact(t.Context(), nil); err != nil || db.MeasureUsage().UpperBytes != 0 {
		t.Fatalf("Compact = %v with usage %+v, expected all tables in the bottom level", err, db.MeasureUsage())
	}
}

func TestCompactDoesNotWaitOutTheDelayAfterAFailure(t *testing.T) {
	db, err := Open(Options{FS: vfs.NewMem(), Directory: "/", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = db.Close() }()
	// The scheduler pauses as it does after a failed compaction.
	db.scheduler.hasFailed.Store(true)
	commitOverlappingRuns(t, db)
	if _, err := db.Compact(t.Context(), nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("Compact = %v, expected context.Canceled", err)
	}
}
