package sim

import (
	"errors"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
)

func TestWriteIsDestroyedOnlyByACorruptionOfEachCopy(t *testing.T) {
	// A flip changes one byte of a copy. One that is no fault stands for a copy that the store has failed to keep.
	type flip struct {
		copyIndex, offset int
		isFault           bool
	}
	for name, test := range map[string]struct {
		flips       []flip
		isDestroyed bool
	}{
		"all copies":                 {[]flip{{0, 30, true}, {1, 0, true}, {2, 30, true}, {3, 0, true}}, true},
		"both copies in the log":     {[]flip{{0, 30, true}, {1, 0, true}}, false},
		"both copies in the journal": {[]flip{{2, 30, true}, {3, 30, true}}, false},
		"three copies":               {[]flip{{0, 30, true}, {1, 0, true}, {2, 30, true}}, false},
		"one copy twice":             {[]flip{{2, 30, true}, {3, 30, true}, {0, 30, true}, {0, 40, true}}, false},
		"first copy repaired":        {[]flip{{2, 30, true}, {3, 30, true}, {0, 30, true}, {0, 30, false}, {1, 30, true}}, false},
		"second copy lost by store":  {[]flip{{1, 30, false}, {2, 30, false}, {3, 30, false}, {0, 30, true}, {0, 40, true}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, n := &scenario{world: newWorld(1, nil)}, &node{disk: vfs.NewMem()}
			opened, err := store.Open(store.Options{FS: n.disk, Directory: dataDirectory, Manual: true})
			if err != nil {
				t.Fatal(err)
			}
			defer opened.Close()
			write := &store.Write{Author: "author", Operations: []store.Operation{{Key: []byte("key"), Value: []byte("value")}}}
			if err := errors.Join(opened.Write(&store.Write{Author: "author"}), opened.Write(write), opened.Sync()); err != nil {
				t.Fatal(err)
			}
			var copies []recordCopy
			for _, directory := range []string{layout.LogDirectoryName, layout.JournalDirectoryName} {
				for fileName := range listFileSizes(n.disk, path.Join(dataDirectory, directory)) {
					content, _ := n.disk.UnsafeGetFileDataBuffer(fileName) // The file was just listed.
					lacksWrite := func(c recordCopy) bool { return !slices.Contains(c.hashes, write.Hash) }
					copies = append(copies, slices.DeleteFunc(listIntactCopies(fileName, content), lacksWrite)...)
				}
			}
			if len(copies) != 4 {
				t.Fatalf("the write has the copies %v, expected 2 in the log and 2 in the journal", copies)
			}
			for _, f := range test.flips {
				if fileName, offset := copies[f.copyIndex].fileName, int64(copies[f.copyIndex].offset+f.offset); f.isFault {
					s.corruptStore(n, fileName, offset)
				} else {
					s.flipByte(n, fileName, offset)
				}
			}
			if isDestroyed := n.observed.copyDamage.isDestroyed[write.Hash]; isDestroyed != test.isDestroyed || s.err != nil {
				t.Errorf("isDestroyed = %t with the error %v, expected %t", isDestroyed, s.err, test.isDestroyed)
			}
		})
	}
}
