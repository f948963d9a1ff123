package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const catalogPath = "/data/index/CATALOG"

func TestPrunedIndexSurvivesDamageToOneCatalogCopy(t *testing.T) {
	f, disk := newPrunedFixture(t)
	for i, damage := range []func(){
		func() { flipByte(t, f.disk, catalogPath, 20) },
		func() { flipByte(t, f.disk, catalogPath+".copy", 20) },
		func() { requireNoError(t, f.disk.Remove(catalogPath)) },
		func() { disk.failDirectory(catalogPath) },
	} {
		f.store.close()
		damage()
		if f.store.open(); f.store.IsRebuilt() {
			t.Fatalf("fault %d has caused a rebuild", i)
		}
		f.store.requireState(f.history.mergeBlocks(makeSet(f.history.blocks)))
	}
}

func TestOutdatedCatalogCopyIsNotUsed(t *testing.T) {
	f, disk := newPrunedFixture(t)
	disk.injectError(errorfs.OpFileWrite, catalogPath+".copy", syscall.ENOSPC)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	f.store.close()
	flipByte(t, f.disk, catalogPath, 20)
	if f.store.open(); !f.store.IsRebuilt() {
		t.Fatal("IsRebuilt = false, expected that the store is retired")
	}
	f.requireRetainedIndex(true)
}

func TestTablesWithoutCatalogSurviveBesideAnEmptyLog(t *testing.T) {
	f, _ := newPrunedFixture(t)
	f.store.close()
	for _, path := range []string{catalogPath, catalogPath + ".copy", "/data/log", "/data/OUTBOX"} {
		requireNoError(t, f.disk.RemoveAll(path))
	}
	if f.store.open(); !f.store.IsRebuilt() {
		t.Fatal("IsRebuilt = false, expected that the store is retired")
	}
	f.requireRetainedIndex(true)
	names, err := f.disk.List("/data/index")
	if err != nil || !strings.Contains(strings.Join(names, " "), ".sst") {
		t.Errorf("the index directory has %q, %v, expected its tables", names, err)
	}
}
