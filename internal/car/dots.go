package car

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"
	"sort"

	"github.com/norvane/dagkv/internal/block"
)

// dotRecordBytes is the size of a block ID, a writer and a sequence number.
const dotRecordBytes = len(block.ID{}) + 16

// DotTable maps the blocks that a reader has passed to their dots, since a CAR file names parents by hash alone.
// It keeps runLength blocks in memory, and the earlier ones in sorted runs in a temporary file.
type DotTable struct {
	directory string
	runLength int
	recent    map[block.ID]block.Dot
	file      *os.File
	runCount  int
}

// NewDotTable returns an empty table whose file will be in directory. The caller closes it.
func NewDotTable(directory string, runLength int) *DotTable {
	return &DotTable{directory: directory, runLength: runLength, recent: make(map[block.ID]block.Dot)}
}

// Add records the dot of a block.
func (t *DotTable) Add(ref block.Ref) (err error) {
	if t.recent[ref.ID] = ref.Dot; len(t.recent) < t.runLength {
		return nil
	}
	if t.file == nil {
		if t.file, err = os.CreateTemp(t.directory, "dots-*"); err != nil {
			return err
		}
		_ = os.Remove(t.file.Name()) // A crash then leaves no file. Windows refuses, so Close tries again.
	}
	run := make([]byte, 0, t.runLength*dotRecordBytes)
	for _, id := range slices.SortedFunc(maps.Keys(t.recent), func(a, b block.ID) int { return bytes.Compare(a[:], b[:]) }) {
		run = binary.BigEndian.AppendUint64(append(run, id[:]...), uint64(t.recent[id].Writer))
		run = binary.BigEndian.AppendUint64(run, t.recent[id].Sequence)
	}
	if _, err := t.file.WriteAt(run, int64(t.runCount)*int64(len(run))); err != nil {
		return err
	}
	t.runCount++
	clear(t.recent)
	return nil
}

// Find returns the dot that Add recorded for id.
func (t *DotTable) Find(id block.ID) (dot block.Dot, found bool, err error) {
	dot, found = t.recent[id]
	var record [dotRecordBytes]byte
	for run := int64(t.runCount - 1); run >= 0 && !found && err == nil; run-- {
		sort.Search(t.runLength, func(index int) bool {
			_, readError := t.file.ReadAt(record[:], (run*int64(t.runLength)+int64(index))*int64(dotRecordBytes))
			order := bytes.Compare(record[:len(id)], id[:])
			if err = errors.Join(err, readError); order == 0 && err == nil {
				dot, found = block.Dot{Writer: block.Writer(binary.BigEndian.Uint64(record[len(id):])), Sequence: binary.BigEndian.Uint64(record[len(id)+8:])}, true
			}
			return order >= 0
		})
	}
	return dot, found, err
}

// Close removes the file.
func (t *DotTable) Close() {
	if t.file != nil {
		_ = t.file.Close() // Nothing reads it again.
		_ = os.Remove(t.file.Name())
	}
}
