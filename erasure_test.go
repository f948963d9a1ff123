package dagkv_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// markerSearch finds a random text in files, also in zstd frames and in each entry of a table, shadowed or not.
// The value cache uses S2, which stores the first instance of such a text literally.
type markerSearch struct {
	t       *testing.T
	decoder *zstd.Decoder
	marker  []byte
}

func newMarkerSearch(t *testing.T) *markerSearch {
	t.Helper()
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	requireNoError(t, err)
	t.Cleanup(decoder.Close)
	return &markerSearch{t, decoder, []byte(rand.Text() + rand.Text())}
}

func (s *markerSearch) searchBytes(content []byte) bool {
	const partBytes = 13
	for part := range slices.Chunk(s.marker, partBytes) {
		if bytes.Contains(content, part) {
			return true
		}
	}
	for {
		offset := bytes.Index(content, []byte("\x28\xb5\x2f\xfd"))
		if offset < 0 {
			return false
		}
		requireNoError(s.t, s.decoder.Reset(bytes.NewReader(content[offset:])))
		raw, _ := io.ReadAll(s.decoder) // The bytes after the frame are an error.
		if content = content[offset+1:]; s.searchBytes(raw) {
			return true
		}
	}
}

// searchTable returns false for a table that is still being written.
func (s *markerSearch) searchTable(content []byte) bool {
	readable, err := sstable.NewSimpleReadable(vfs.NewMemFile(content))
	requireNoError(s.t, err)
	comparer := *sstable.DefaultComparer
	comparer.Name = "dagkv.1"
	reader, err := sstable.NewReader(s.t.Context(), readable, sstable.ReaderOptions{Comparer: &comparer})
	if err != nil {
		return false
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	requireNoError(s.t, err)
	defer iterator.Close()
	for entry := iterator.First(); entry != nil; entry = iterator.Next() {
		value, _, err := entry.Value(nil)
		if requireNoError(s.t, err); s.searchBytes(value) {
			return true
		}
	}
	return false
}

// listDirectories returns the entries of root that contain the marker. It starts again if a file disappears, since its content may have moved.
func (s *markerSearch) listDirectories(root string) (names []string) {
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "LOCK" {
			return err
		}
		content, err := os.ReadFile(path)
		if s.searchBytes(content) || filepath.Ext(path) == ".sst" && s.searchTable(content) {
			name, _, _ := strings.Cut(path[len(root)+1:], string(filepath.Separator))
			names = append(names, name)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return s.listDirectories(root)
	}
	requireNoError(s.t, err)
	return slices.Compact(names)
}

func (s *markerSearch) waitUntilFound(root string, expected ...string) {
	s.t.Helper()
	waitUntil(s.t, fmt.Sprint("the marker is in ", expected), func() bool {
		names := s.listDirectories(root)
		return !slices.ContainsFunc(expected, func(name string) bool { return !slices.Contains(names, name) })
	})
}

func (s *markerSearch) waitUntilErased(root string) {
	s.t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		names := s.listDirectories(root)
		if len(names) == 0 {
			return
		}
		if time.Since(start) > testTimeout {
			s.t.Fatalf("the marker is still in %v of %s after %v", names, root, testTimeout)
		}
	}
}

func formatCustomer(name []byte, revision int) []byte {
	return fmt.Appendf(nil, `{"name":%q,"revision":%d,"notes":%q}`, name, revision, strings.Repeat("ring the bell twice; ", 20))
}

// reviseCustomers writes blockCount revisions of 100 documents, which a relay stores as edits.
func reviseCustomers(t *testing.T, node *dagkv.Node, blockCount int) {
	t.Helper()
	_, err := node.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for i := 0; i < blockCount && yield(dagkv.Operation{Key: fmt.Sprint("other/", i%100), Value: formatCustomer(nil, i)}, nil); {
			i++
		}
	}, 1)
	requireNoError(t, err)
}

// TestRetentionAgeErasesValuesOnIdleNodes first lets the values reach each kind of file, which also shows that the search can find them.
func TestRetentionAgeErasesValuesOnIdleNodes(t *testing.T) {
	fleet := newTestFleet(t)
	// The tablet must take blocks here, since a snapshot adds nothing to its log or its value cache.
	fleet.configure = func(options *dagkv.Options) { options.RetentionAge = time.Hour }
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	getDirectory := func(name string) string { return fleet.options[name].DataDirectory }
	searches := map[string]*markerSearch{"overwritten": newMarkerSearch(t), "deleted": newMarkerSearch(t), "live": newMarkerSearch(t)}
	reviseCustomers(t, relay, 5000)
	for key, search := range searches {
		putValue(t, tablet, key, string(formatCustomer(search.marker, 0)))
	}
	waitForConvergence(t, relay, tablet)
	reviseCustomers(t, relay, 5000)
	waitForConvergence(t, relay, tablet)
	searches["deleted"].waitUntilFound(getDirectory("relay"), "log", "values", "edits")
	// The value cache keeps its latest records in memory until it is closed.
	requireNoError(t, errors.Join(tablet.Close(), relay.Close()))
	searches["deleted"].waitUntilFound(getDirectory("tablet"), "log", "values")

	fleet.configure = func(options *dagkv.Options) { options.RetentionAge, options.SnapshotMinBytes = 2*time.Second, 1 }
	relay = fleet.openReady("relay", identity.RoleRelay)
	nodes := map[string]*dagkv.Node{"relay": relay, "tablet": fleet.openReady("tablet", identity.RoleTablet, relay)}
	// This relay joins from state, which leaves a pinned view on the sender.
	nodes["late-relay"] = fleet.openReady("late-relay", identity.RoleRelay, relay)
	if count := nodes["late-relay"].Status().Counters.SnapshotsInstalled; count != 1 {
		t.Fatalf("the new relay has installed %d snapshots, expected 1", count)
	}
	for name, node := range nodes {
		waitUntil(t, name+" has pruned all blocks", func() bool { return node.Status().PrunedBlocks == node.Status().MergedBlocks })
		searches["deleted"].waitUntilFound(getDirectory(name), "index")
	}
	putValue(t, nodes["tablet"], "overwritten", string(formatCustomer([]byte("anonymous"), 1)))
	_, err := relay.Delete(t.Context(), "deleted")
	requireNoError(t, err)
	waitForConvergence(t, relay, nodes["tablet"], nodes["late-relay"])
	for name, node := range nodes {
		searches["overwritten"].waitUntilErased(getDirectory(name))
		searches["deleted"].waitUntilErased(getDirectory(name))
		records := scanAll(t, node, dagkv.ScanOptions{})
		if len(records) != 102 || !bytes.Contains(records[0].Value, searches["live"].marker) {
			t.Fatalf("%s has %d records, expected 102 with the live marker", name, len(records))
		}
	}
}
