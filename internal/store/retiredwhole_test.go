package store

import (
	"errors"
	"fmt"
	"testing"
)

// The length of the readable log must not prove that an unreadable file is redundant.
func TestUnreadablePackFileOutlastsRebuilds(t *testing.T) {
	for _, hasLaterBlock := range []bool{false, true} {
		t.Run(fmt.Sprint("hasLaterBlock=", hasLaterBlock), func(t *testing.T) {
			f, disk := newSwitchedFixture(t)
			s := f.store
			f.separateGenesis()
			f.receive(100)
			f.receive(100)
			requireNoError(t, errors.Join(s.Sync(), s.Checkpoint()))
			if hasLaterBlock {
				f.receive(100)
			}
			s.close()
			requireNoError(t, disk.RemoveAll("/data/index"))
			disk.injectReadErrors(func(path string, _ int64) bool { return path == "/data/log/0000000001.pack" })
			s.open()
			if s.ConfirmLogEnd(); s.IsRebuiltWhole() {
				t.Error("IsRebuiltWhole = true without the blocks of the unreadable file")
			}
			s.carry()
			s.requireRetiredFiles(true)
			requireNoError(t, s.rebuildIndex())
			s.carry()
			s.requireRetiredFiles(true)
			disk.intercept.Store(nil)
			s.carry()
			s.requireVersionCount("key1", 1)
			s.requireVersionCount("key2", 1)
			s.requireRetiredFiles(false)
		})
	}
}

func TestRebuildOfAWholeLogCarriesTheRetainedIndexOfAnEarlierRelease(t *testing.T) {
	f, _ := newPrunedFixture(t)
	s := f.store
	s.close()
	requireNoError(t, errors.Join(f.disk.Rename("/data/index", "/aside"), f.disk.RemoveAll("/data")))
	s.open()
	s.deliver(f.history.blocks[:1], 1)
	s.close()
	requireNoError(t, f.disk.Rename("/aside", "/data/index.retained-1"))
	s.open()
	requireNoError(t, s.rebuildIndex())
	s.carry()
	s.requireVersionCount("key1", 1)
	s.requireRetiredFiles(false)
}
