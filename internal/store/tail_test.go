package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// A segment of version 1 has no copy and no seal, so only its last record's bytes distinguish a torn write from damage.
func TestLastRecordOfVersion1IsTornOrDamaged(t *testing.T) {
	const fileHeaderBytes, framePrefixBytes = 20, 24
	runVersion1Fixtures(t, func(t *testing.T, loadDisk func() *vfs.MemFS, _ replicaContent) {
		names, err := loadDisk().List("/data/log")
		requireNoError(t, err)
		path := "/data/log/" + slices.Max(names)
		original, err := fileutil.ReadFile(loadDisk(), path)
		requireNoError(t, err)
		start, end := 0, fileHeaderBytes
		for end < len(original) && original[end] != 0 {
			start, end = end, end+framePrefixBytes+int(binary.LittleEndian.Uint32(original[end+8:])+binary.LittleEndian.Uint32(original[end+12:]))
		}
		open := func(content []byte) *testStore {
			disk := loadDisk()
			requireNoError(t, fileutil.WriteFile(disk, path, content))
			return openTestStore(t, makeTestOptions(disk, 1000))
		}
		before := open(original[:start]).readContent()
		requireTorn := func(fault string, offset int, content []byte) {
			s := open(content)
			if s.isSalvaged() {
				t.Fatalf("%s at offset %d of the record causes a salvage, expected a torn write", fault, offset-start)
			}
			s.requireContent(before)
			s.close()
		}
		requireTorn("an unwritten sector", start, slices.Concat(original[:start], make([]byte, len(original)-start)))
		for offset := start; offset < end; offset++ {
			if offset >= start+framePrefixBytes && offset%20 != 0 && offset != end-1 {
				continue
			}
			requireTorn("the file's end", offset, original[:offset])
			flipped := bytes.Clone(original)
			flipped[offset] ^= 1 << (offset % 8)
			s := open(flipped)
			if !s.isSalvaged() {
				t.Fatalf("a flipped bit at offset %d of the record passes for a torn write", offset-start)
			}
			s.close()
		}
		if open(original[:end]).View().End != openTestStore(t, makeTestOptions(loadDisk(), 1000)).View().End {
			t.Errorf("the records before offset %d lack blocks, expected the last record to end there", end)
		}
	})
}
