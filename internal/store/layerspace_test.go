package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// newFullLayerFixture returns a store with 7/8 of its reserve of 1.3 MB free. Its layer file has keyCount values of 10 kB, of which deletedCount are deleted.
func newFullLayerFixture(t *testing.T, keyCount, deletedCount int) *layerFixture {
	random, h := rand.NewChaCha8([32]byte{}), newHistory(t)
	var keys []string
	for i := range keyCount {
		keys = append(keys, fmt.Sprintf("report/%03d", i))
	}
	for part := range slices.Chunk(keys, 10) {
		h.appendPuts(t, part, func(string) []byte {
			value := make([]byte, 10_000)
			_, _ = random.Read(value)
			return value
		})
	}
	disk := newQuotaDisk(vfs.NewMem())
	f := newLayerFixture(t, disk, h)
	f.options.ValueRunBytes = 128 << 10
	f.reopen()
	f.receiveBlocks(1)
	f.installLayers(len(h.blocks))
	deletion, position := &Write{Author: "tablet", Now: testTime}, f.View().End
	for _, key := range keys[:deletedCount] {
		deletion.Operations = append(deletion.Operations, Operation{Key: []byte(key), Deleted: true})
	}
	requireNoError(t, errors.Join(f.Write(deletion), f.Sync()))
	maps.Copy(f.merged, makeSet(f.copyLog(h, position)))
	f.pruneLog()
	f.compactIndex()
	disk.foreignBytes = f.MeasureSpace().AvailableBytes - f.GetSpace().ReserveBytes*7/8
	return f
}

// hasFreedDeletedValues runs the maintenance of five minutes, and reports whether the disk is then no longer full.
func (f *layerFixture) hasFreedDeletedValues() bool {
	for range 5 {
		f.freeDeadBytes(minCompactionInterval + time.Second)
	}
	f.requireMergedState()
	return f.MeasureSpace().GetLevel() < SpaceFull
}

func TestFullDiskUsesItsReserveToFreeALayerFile(t *testing.T) {
	t.Parallel()
	for _, keyCount := range []int{110, 200} {
		for _, isInterrupted := range []bool{false, true} {
			f := newFullLayerFixture(t, keyCount, keyCount-70)
			for collection := f.newCollection(false); isInterrupted && f.countIndexedValues() < keyCount-70+40; {
				if more, err := f.stepCollection(collection); !more || err != nil {
					t.Fatalf("stepCollection = %t, %v before 40 values have moved, expected more steps", more, err)
				}
			}
			if f.reopen(); !f.hasFreedDeletedValues() {
				t.Errorf("%d keys, isInterrupted %t: the disk has %+v and the layers %v, expected more than the reserve", keyCount, isInterrupted, f.GetSpace(), f.listAdoptedFiles())
			}
		}
	}
}

func TestKnownFaultFullDiskKeepsALayerFileWithManyLiveValues(t *testing.T) {
	t.Parallel()
	knownfault.ExpectFailure(t, newFullLayerFixture(t, 250, 100).hasFreedDeletedValues(), "the deleted values of a layer file stay on a full disk")
}

// Each installation has one block, which replaces every value.
func TestReplacedLayerFilesAreCollectedAfterFewBlocks(t *testing.T) {
	t.Parallel()
	const installationCount = 4
	random, h := rand.NewChaCha8([32]byte{}), newHistory(t)
	var keys []string
	for i := range 100 {
		keys = append(keys, fmt.Sprintf("part/%03d", i))
	}
	for range installationCount {
		h.appendPuts(t, keys, func(string) []byte {
			value := make([]byte, 2000)
			_, _ = random.Read(value)
			return value
		})
	}
	f := newLayerFixture(t, vfs.NewMem(), h)
	for f.receiveBlocks(1); f.end < len(h.blocks); {
		f.installLayers(f.end + 1)
		f.freeDeadBytes(2 * minCompactionInterval)
		if adopted := f.listAdoptedFiles(); len(adopted) > 1 {
			t.Fatalf("the store keeps the layers %v, expected only the last", adopted)
		}
	}
	f.requireMergedState()
}
