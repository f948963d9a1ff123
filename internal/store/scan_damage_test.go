package store

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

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
		run.Put(keyspace.AppendVersionKey(nil, keyspace.Value, key, entry.Version), Content{Value: []byte("a value")}.AppendValue(nil))
	}
	requireNoError(t, errors.Join(s.Write(&Write{Author: "writer"}, makePut("key", "a value")), s.flushToIndex(), run.Commit()))
	scanner, err := s.NewScanner(nil, nil)
	requireNoError(t, err)
	if next, _, err := scanner.Next(); err != nil || !bytes.Equal(next, key) {
		t.Fatalf("Next = %q, %v, expected %q", next, err, key)
	}
	_, err = scanner.ReadContent(entries[0])
	requireNoError(t, err)

	isFailing.Store(true)
	if content, err := scanner.ReadContent(entries[1]); err == nil {
		t.Errorf("ReadContent = %q, expected an error", content.Value)
	}
	if content, err := s.ReadContent(key, entries[1]); err == nil {
		t.Errorf("Store.ReadContent = %q, expected an error", content.Value)
	}
	// The next seek clears the iterator's error, and finds nothing.
	isFailing.Store(false)
	if _, err := scanner.ReadContent(Entry{Version: block.Version{Time: 3}}); !errors.Is(err, syscall.EIO) {
		t.Errorf("the next ReadContent returns %v, expected the error of the failed read", err)
	}
	_ = scanner.Close() // It repeats the injected error.
	requireNoError(t, s.Close())
}
