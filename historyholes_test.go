package dagkv_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/identity"
)

// encodeLegacyChain returns a CAR file with one format 1 block for each key, and its last block.
func encodeLegacyChain(t *testing.T, parent dagkv.BlockID, at time.Time, value []byte, keys ...string) (file []byte, last dagkv.BlockID) {
	t.Helper()
	hash, err := block.ParseHash(string(parent))
	requireNoError(t, err)
	for _, key := range keys {
		var encoder block.Encoder
		content := &block.Block{Time: uint64(at.UnixMilli()), Author: []byte("old"), Operations: []block.Operation{{Key: []byte(key), Value: value}}}
		parents := []block.Hash{hash}
		hash, err = encoder.Hash(content, parents, []uint16{0})
		requireNoError(t, err)
		canonical, err := encoder.Encode(content, parents, []uint16{0})
		requireNoError(t, err)
		file = car.AppendBlock(file, hash, canonical)
	}
	return append(car.AppendHeader(nil, []block.Hash{hash}), file...), dagkv.BlockID(hash.String())
}

func importHistory(t *testing.T, node *dagkv.Node, file []byte, expectedCount int) {
	t.Helper()
	if count, err := node.ImportHistory(t.Context(), bytes.NewReader(file)); count != expectedCount || err != nil {
		t.Fatalf("ImportHistory = %d, %v, expected %d blocks", count, err, expectedCount)
	}
}

func exportHistory(t *testing.T, node *dagkv.Node) []byte {
	t.Helper()
	var file bytes.Buffer
	requireNoError(t, node.ExportHistory(t.Context(), &file))
	return file.Bytes()
}

func TestMixedFormatsRoundTrip(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	for round := range 3 {
		file, _ := encodeLegacyChain(t, putValue(t, relay, "a", fmt.Sprint(round)).Block, time.Now(), []byte("old"), "a", "b")
		importHistory(t, relay, file, 2)
	}
	exported := exportHistory(t, relay)
	fleet.configure = func(options *dagkv.Options) { options.ForceReady = true }
	tablet := fleet.open("tablet", identity.RoleTablet)
	importHistory(t, tablet, exported, 13) // A join block follows each chain.
	requireNoError(t, tablet.WaitUntilReady(newTestContext(t)))
	requireSameState(t, relay, tablet)
	requireVerified(t, tablet)
	if !bytes.Equal(exportHistory(t, tablet), exported) {
		t.Fatal("the second export differs from the first")
	}
}

func TestImportHistoryAfterASnapshot(t *testing.T) {
	for _, hasLegacyBlocks := range []bool{false, true} {
		t.Run(fmt.Sprint("legacy=", hasLegacyBlocks), func(t *testing.T) {
			fleet := newTestFleet(t)
			fleet.configure = enableSmallSnapshots
			relay := fleet.openReady("relay", identity.RoleRelay)
			anchor := putValue(t, relay, "anchor", "1")
			if hasLegacyBlocks {
				file, _ := encodeLegacyChain(t, anchor.Block, time.Now(), []byte("old"), "a", "b", "c")
				importHistory(t, relay, file, 3)
			}
			putValue(t, relay, "order", "open")
			requireNoError(t, fleet.openReady("away", identity.RoleTablet, relay).Close())
			overwriteKeys(t, relay, 1, 100, 70_000) // The importer keeps fewer dots in memory.
			requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
			tablet := fleet.open("tablet", identity.RoleTablet)
			if err := tablet.ExportHistory(t.Context(), &bytes.Buffer{}); !errors.Is(err, dagkv.ErrInvalid) {
				t.Fatalf("ExportHistory = %v, expected ErrInvalid for incomplete history", err)
			}
			importHistory(t, tablet, exportHistory(t, relay), 0)

			// The parent of this write is deep in the tablet's hole.
			away := fleet.open("away", identity.RoleTablet)
			late := putValue(t, away, "order", "done")
			requireNoError(t, away.Close())
			away = fleet.open("away", identity.RoleTablet, relay)
			requireNoError(t, errors.Join(relay.WaitForPosition(newTestContext(t), late.Position), away.Close()))
			putValue(t, relay, "last", "1")
			exported := exportHistory(t, relay)
			roots, blocks := readWithGoCar(t, exported)
			if count, err := tablet.ImportHistory(t.Context(), bytes.NewReader(writeWithGoCar(t, roots, blocks[len(blocks)-2:]))); count != 0 || !errors.Is(err, dagkv.ErrInvalid) {
				t.Fatalf("ImportHistory without the pruned parent = %d, %v, expected ErrInvalid", count, err)
			}
			importHistory(t, tablet, exported, 2)
			requireSameState(t, relay, tablet)
			requireVerified(t, tablet)

			// Only a replica without a hole can tell that this block is new.
			file, _ := encodeLegacyChain(t, anchor.Block, time.Now(), []byte("old"), "d")
			importHistory(t, relay, file, 1)
			count, err := tablet.ImportHistory(t.Context(), bytes.NewReader(exportHistory(t, relay)))
			if !errors.Is(err, dagkv.ErrInvalid) || count != 0 || tablet.Status().StagedBlocks > 0 {
				t.Fatalf("ImportHistory of a format 1 block = %d, %v", count, err)
			}
		})
	}
}

func TestWrongClockStaysOnItsKeyInABatch(t *testing.T) {
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	future := time.Now().AddDate(70, 0, 0)
	file, _ := encodeLegacyChain(t, relay.Status().Dataset, future, []byte("1"), "touched")
	importHistory(t, relay, file, 1)
	operations := []dagkv.Operation{{Key: "unrelated", Value: []byte("2")}, {Key: "touched", Value: []byte("2")}}
	result, err := relay.Apply(t.Context(), operations)
	requireNoError(t, err)
	for i, operation := range operations {
		versions, err := relay.Versions(t.Context(), operation.Key)
		requireNoError(t, err)
		if len(versions) != 1 || versions[0].Version != result.Versions.Split()[i] || versions[0].Time.After(future) != (operation.Key == "touched") {
			t.Errorf("key %s has the versions %+v after the write %+v", operation.Key, versions, result)
		}
	}
	if result.Version != result.Versions.Split()[0] {
		t.Errorf("result = %+v, expected the Version of the unrelated key", result)
	}
}
