package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

func TestRebuildIsReportedUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(s *testStore) error{
		"a lost index": func(s *testStore) error {
			s.close()
			return s.options.FS.RemoveAll("/data/index")
		},
		"the setting of format 1":   func(s *testStore) error { return s.PutSettings(Setting{salvagedSetting, []byte{}}) },
		"the directory of format 1": func(s *testStore) error { return s.options.FS.MkdirAll("/data/salvage", 0o700) },
	} {
		h := generateChain(t, 20, 10)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
		s.deliver(h.blocks, 5)
		requireNoError(t, prepare(s))
		for range 2 {
			if s.reopen(); !s.IsRebuilt() {
				t.Fatalf("%s: IsRebuilt = false before AcknowledgeRebuild", name)
			}
		}
		requireNoError(t, s.AcknowledgeRebuild())
		if s.reopen(); s.IsRebuilt() {
			t.Fatalf("%s: IsRebuilt = true after AcknowledgeRebuild", name)
		}
		s.requireStored(h, makeSet(h.blocks))
	}
}

func TestAcknowledgingOneRebuildKeepsTheNextOneDue(t *testing.T) {
	t.Parallel()
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(generateChain(t, 20, 10).blocks, 5)
	s.reportIndexDamage(errors.New("first damage"))
	s.reopen()
	s.reportIndexDamage(errors.New("second damage"))
	if !s.IsRebuilt() {
		t.Fatal("the second damage hides the first rebuild")
	}
	requireNoError(t, s.AcknowledgeRebuild())
	if s.reopen(); !s.IsRebuilt() {
		t.Fatal("the second damage did not cause a rebuild")
	}
}

// A lookup finds the damage, and its caller may hold a lock that no fsync may delay.
func TestIndexDamageIsSavedByMaintenance(t *testing.T) {
	t.Parallel()
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.reportIndexDamage(errors.New("damage"))
	if _, err := s.options.FS.Stat("/data/REBUILD"); err == nil {
		t.Fatal("the report itself has written the file REBUILD")
	}
	s.settle()
	_, err := s.options.FS.Stat("/data/REBUILD")
	requireNoError(t, err)
}

func TestSecondSalvageReadsTheTailThatTheFirstHasCut(t *testing.T) {
	f := newSectorFixture(t)
	const destroyedSetting = "a setting whose record is destroyed"
	requireNoError(t, f.store.PutSettings(Setting{"any", []byte(destroyedSetting)}))
	f.put(100)
	f.store.close()
	f.destroyEverywhere([]byte(destroyedSetting), 0)
	cutPath := "/data/log/" + mergelog.FileID{}.GetName()
	cutContent, err := fileutil.ReadFile(f.disk, cutPath)
	requireNoError(t, err)
	f.store.open()
	requireNoError(t, f.store.AcknowledgeRebuild())
	f.store.close()

	// The damage spares the instances behind the first cut.
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
	requireNoError(t, fileutil.WriteFile(f.disk, cutPath, cutContent))
	if f.store.open(); !f.store.IsRebuilt() {
		t.Fatal("the second damage did not cause a salvage")
	}
	f.store.requireStored(f.history, makeSet(f.history.blocks))
}
