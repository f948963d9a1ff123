package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestStartRewritesALargeRecordWithFewReads(t *testing.T) {
	const maxReadCount = 64
	f := newSectorFixture(t)
	f.receive(1 << 20)
	var readCount atomic.Int64
	disk := errorfs.Wrap(cloneDurably(t, f.disk), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, "/data/log") {
			readCount.Add(1)
		}
		return nil
	}))
	restarted := openTestStore(t, makeTestOptions(disk, 1000))
	if count := readCount.Load(); count > maxReadCount {
		t.Errorf("the start read the log %d times, expected at most %d", count, maxReadCount)
	}
	f.requireNothingLost(restarted, "a restart")
}
