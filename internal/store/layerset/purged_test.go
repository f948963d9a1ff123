package layerset

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store/layout"
)

func TestFileOfAnEarlierBuildMayHaveAnyPurgedKey(t *testing.T) {
	for _, hasPurgeRecord := range []bool{false, true} {
		var rows tableReader
		stored := table{lastNumber: 2, files: []FileInfo{{Number: 1, hasPurgeRecord: hasPurgeRecord}, {Number: 2, hasPurgeRecord: true}}}
		if err := rows.addRow([]byte(tableKey), stored.encode()); err != nil {
			t.Fatal(err)
		}
		set, err := openFiles(layout.Directory{FS: vfs.NewMem()}, rows, func(string, error) {})
		if err != nil {
			t.Fatal(err)
		}
		purged, err := set.ReadPurgedKeys(nil)
		if set.Close(); err != nil || purged.MayContain([]byte("order"), 1) == hasPurgeRecord {
			t.Errorf("with hasPurgeRecord = %t, MayContain returns the same, and the error is %v", hasPurgeRecord, err)
		}
	}
}
