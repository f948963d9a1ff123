package index

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

func TestIntactIteratorSkipsOnlyDamagedBlocks(t *testing.T) {
	const keyCount, valueBytes, maxKeysPerBlock = 30_000, 100, 100
	memory := vfs.NewMem()
	requireSuccess := func(errs ...error) {
		if t.Helper(); errors.Join(errs...) != nil {
			t.Fatal(errs)
		}
	}
	db, err := Open(Options{FS: memory, Directory: "/", CacheBytes: 1 << 20, DisableCompactions: true, Logger: slog.New(slog.DiscardHandler)})
	requireSuccess(err)
	makeKey := func(number int) []byte { return fmt.Appendf(nil, "s%060d", number) }
	makeValue := func(number int) []byte { return fmt.Appendf(nil, "value%0*d", valueBytes, number) }
	first, second := db.NewRun("first"), db.NewRun("second")
	first.Put([]byte("another prefix"), []byte{})
	for number := range keyCount {
		first.Put(makeKey(number), makeValue(number))
	}
	second.Put(makeKey(5000), nil)
	requireSuccess(first.Commit(), second.Commit(), db.Close(), memory.Remove("/"+catalogFileName), memory.Remove("/"+catalogCopyName))

	requireEntries := func(damagedNumbers []int) {
		t.Helper()
		entries, count, previous := NewIntactIterator(memory, []string{"/"}, []byte("s")), 0, -1
		for ; entries.Next(); count++ {
			var number int
			_, err := fmt.Sscanf(string(entries.Key), "s%d", &number)
			if err != nil || number <= previous || entries.IsDeleted != (number == 5000) || !entries.IsDeleted && !bytes.Equal(entries.Value, makeValue(number)) {
				t.Fatalf("the entry after %d is %q = %q with IsDeleted = %t", previous, entries.Key, entries.Value, entries.IsDeleted)
			}
			previous = number
		}
		requireSuccess(entries.Close())
		if count < keyCount-len(damagedNumbers)*maxKeysPerBlock || entries.HasSkippedDamage != (len(damagedNumbers) > 0) {
			t.Fatalf("%d of %d keys with HasSkippedDamage = %t and %d damaged blocks", count, keyCount, entries.HasSkippedDamage, len(damagedNumbers))
		}
	}
	requireEntries(nil)
	damagedNumbers := []int{0, 1000, 1075, 20_000, keyCount - 1}
	names, err := memory.List("/")
	requireSuccess(err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !isTable(name) }) {
		content, err := fileutil.ReadFile(memory, "/"+name)
		for _, number := range damagedNumbers {
			if offset := bytes.Index(content, makeValue(number)); offset >= 0 {
				content[offset] ^= 1
			}
		}
		requireSuccess(err, fileutil.WriteFile(memory, "/"+name, content))
	}
	requireEntries(damagedNumbers)
}
