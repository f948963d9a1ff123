package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

func TestLastRecordBeforeACrashIsTornOrDamaged(t *testing.T) {
	t.Parallel()
	disk, value := vfs.NewCrashableMem(), make([]byte, 3*mergelog.AtomicWriteBytes)
	s := openTestStore(t, makeTestOptions(disk, 1000))
	s.deliver(generateChain(t, 20, 10).blocks, 1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It cannot fail.
	write := makePut("a", string(value))
	requireNoError(t, s.Write(write))
	at, err := s.findLocation(write.Position)
	requireNoError(t, err)
	path, start, end := s.files.GetPath(at.File), int(at.Offset), int(at.Offset)+at.Size
	original, err := fileutil.ReadFile(disk, path)
	requireNoError(t, err)

	requireSalvage := func(description string, offset int, expected bool, change func([]byte) []byte) {
		t.Helper()
		image := cloneDurably(t, disk)
		requireNoError(t, fileutil.WriteFile(image, path, change(bytes.Clone(original))))
		reopened := openTestStore(t, makeTestOptions(image, 1000))
		if reopened.isSalvaged() != expected || reopened.View().End != write.Position {
			t.Errorf("%s at byte %d of the record: salvaged = %v with %d blocks, expected %v with %d",
				description, offset-start, reopened.isSalvaged(), reopened.View().End, expected, write.Position)
		}
		reopened.close()
	}
	for offset := start; offset < end; offset++ {
		if offset < start+mergelog.RecordPrefixBytes || offset%50 == 0 || offset == end-1 {
			requireSalvage("a flipped bit", offset, true, func(content []byte) []byte {
				content[offset] ^= 1 << (offset % 8)
				return content
			})
			requireSalvage("the file's end", offset, false, func(content []byte) []byte { return content[:offset] })
		}
		if offset == start || offset%mergelog.AtomicWriteBytes == 0 {
			requireSalvage("an unwritten sector", offset, false, func(content []byte) []byte {
				clear(content[offset:min(end, (offset/mergelog.AtomicWriteBytes+1)*mergelog.AtomicWriteBytes)])
				return content
			})
		}
	}
}
