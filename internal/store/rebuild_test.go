package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store/retirement"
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
	if s.storeRecord.IsDamaged(0) {
		t.Fatal("the report itself has saved the damage")
	}
	s.settle()
	if record, err := retirement.OpenRecord(s.directory); err != nil || !record.IsDamaged(0) {
		t.Fatalf("OpenRecord = %v without the damage after maintenance", err)
	}
}
