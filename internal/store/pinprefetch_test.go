package store

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
)

func TestValuePrefetcherFindsPinnedVersions(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "data"})
	requireNoError(t, err)
	const keyCount = 200
	makeOperation := func(index int) Operation {
		return Operation{Key: fmt.Appendf(nil, "key/%03d", index), Value: bytes.Repeat([]byte{byte(index)}, valueBatchBytes/3)}
	}
	requireNoError(t, s.Write(&Write{Author: "writer"}))
	for index := range keyCount {
		requireNoError(t, s.Write(&Write{Author: "writer", Operations: []Operation{makeOperation(index)}}))
	}
	requireNoError(t, s.flushToIndex())
	pin, err := s.NewPin()
	requireNoError(t, err)
	for _, stride := range []int{1, 7, keyCount} {
		prefetcher := pin.PrefetchValues(makeOperation(2).Key)
		for index := 2; index < keyCount; index += stride {
			expected := makeOperation(index)
			live, err := s.FindVersions(expected.Key)
			requireNoError(t, err)
			if content, _ := prefetcher.FindContent(expected.Key, live[0].Version); !bytes.Equal(content.Value, expected.Value) {
				t.Errorf("FindContent(%q) returned another value", expected.Key)
			}
			if _, found := prefetcher.FindContent(expected.Key, block.Version{Time: live[0].Version.Time + 1}); found {
				t.Errorf("FindContent(%q) found a version that was not written", expected.Key)
			}
		}
		prefetcher.Close()
	}
	// This fails if a prefetcher has left its iterator open.
	requireNoError(t, errors.Join(pin.Close(), s.Close()))
}

func TestUnreadableValueOfAConflictIsNotEmpty(t *testing.T) {
	var isFailing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
	s, err := Open(Options{FS: fs, Directory: "data", Manual: true})
	requireNoError(t, err)
	key, entries, run := []byte("key"), []Entry{{Version: block.Version{Time: 1}}, {Version: block.Version{Time: 2}}}, s.index.NewRun("conflict")
	for _, entry := range entries {
		run.Put(appendVersionKey(nil, prefixValue, key, entry.Version), Content{Value: []byte("a value")}.append(nil))
	}
	requireNoError(t, errors.Join(s.Write(&Write{Author: "writer"}), s.flushToIndex(), run.Commit()))
	scanner, err := s.NewScanner(nil, nil)
	requireNoError(t, err)
	values, err := s.index.NewIterator([]byte{prefixValue})
	requireNoError(t, err)
	scanner.key = key
	_, err = scanner.ReadContent(entries[0])
	requireNoError(t, err)

	isFailing.Store(true)
	if content, err := scanner.ReadContent(entries[1]); err == nil {
		t.Errorf("ReadContent = %q, expected an error", content.Value)
	}
	if content, err := s.ReadContent(key, entries[1]); err == nil {
		t.Errorf("Store.ReadContent = %q, expected an error", content.Value)
	}
	prefetcher := &ValuePrefetcher{batches: make(chan []byte, 1)}
	prefetcher.readBatches(values, nil)
	if content, found := prefetcher.FindContent(key, entries[1].Version); found {
		t.Errorf("FindContent = %q, expected no content", content.Value)
	}
	_ = scanner.Close() // It repeats the injected error.
	requireNoError(t, s.Close())
}
