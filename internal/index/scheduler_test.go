package index

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCompactionWaitsForAnExtendedBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, err := Open(Options{FS: vfs.NewMem(), Directory: "/", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = db.Close() }()
		for db.getDepth() < minDepthLimit {
			commitOverlappingRuns(t, db)
		}
		for range 10 {
			time.Sleep(burstInterval / 2)
			db.ExtendBurst()
		}
		if depth := db.getDepth(); depth < minDepthLimit {
			t.Fatalf("the depth is %d during the burst, expected at least %d", depth, minDepthLimit)
		}
		time.Sleep(2 * burstInterval)
		if depth := db.getDepth(); depth >= minDepthLimit {
			t.Fatalf("the depth is %d after the burst", depth)
		}
	})
}
