package store

import (
	"testing"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultBadFirstPagesPassForAReadOutage(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	for range 2 {
		f.put(100)
		f.store.reopen()
	}
	// Both copies of the record are in one bad file. The other files have a bad first page only.
	disk.injectReadErrors(func(path string, offset int64) bool {
		return offset < fileutil.PageBytes || path == "/data/log/0000000001.log"
	})
	if _, _, err := f.store.log.ReadUncached(1, mergelog.DecodeValues); err == nil {
		t.Fatal("ReadUncached succeeded, expected a record in a bad page")
	}
	knownfault.ExpectFailure(t, f.store.CountDamaged() > 0, "a bad sector starts no repair")
}
