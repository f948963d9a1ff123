package attachment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/wire"
)

// testHost is a node without values and without other relays. It is never ready, so only the test scans.
type testHost struct {
	Host
	disk vfs.FS
	// maxFileCount, unless it is 0, is the number of unpinned files at which the disk is full.
	maxFileCount atomic.Int64
}

func (h *testHost) AdmitBytes(int64, bool) error {
	if names, _ := h.disk.List(layout.AttachmentDirectoryName); h.maxFileCount.Load() > 0 && int64(len(names)) >= h.maxFileCount.Load() {
		return syscall.ENOSPC
	}
	return nil
}

func (*testHost) AnnounceStatus()                                          {}
func (*testHost) IsReady() bool                                            { return false }
func (*testHost) IsCurrent() bool                                          { return true }
func (*testHost) IsIsolated() bool                                         { return false }
func (*testHost) MayDownload() bool                                        { return true }
func (*testHost) CountOwnBlocks() (writtenCount, confirmedCount uint64)    { return 0, 0 }
func (*testHost) ScanValues(context.Context, ValueVisitor) (uint64, error) { return 0, nil }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTablet(t *testing.T, host *testHost) *Service { return openService(t, host, false) }

func makeConfig(host Host, disk vfs.FS, isRelay bool) Config {
	return Config{Host: host, IsRelay: isRelay, Exchange: files.NewExchange(), Directory: layout.Directory{FS: disk}, CacheBytes: 35_000, Logger: slog.New(slog.DiscardHandler)}
}

func openService(t *testing.T, host *testHost, isRelay bool) *Service {
	s, err := Open(t.Context(), makeConfig(host, host.disk, isRelay))
	requireNoError(t, err)
	t.Cleanup(s.Close)
	return s
}

// addFile stores 10,000 bytes.
func addFile(t *testing.T, s *Service, number byte, isReplicated bool) files.Ref {
	t.Helper()
	writer, err := s.Create()
	requireNoError(t, err)
	_, _ = writer.Write(slices.Repeat([]byte{number}, 10_000)) // Pin returns the error.
	ref, err := s.Pin(writer)
	requireNoError(t, err)
	if s.EndWrite(ref, true); isReplicated {
		s.mutex.Lock()
		s.setHolder(ref, new(Peer))
		s.mutex.Unlock()
		s.unpin(ref)
	}
	return ref
}

func expectStored(t *testing.T, s *Service, refs []files.Ref, expected string) {
	t.Helper()
	var stored []int
	for i, ref := range refs {
		if s.findStore(ref) != nil {
			stored = append(stored, i)
		}
	}
	if fmt.Sprint(stored) != expected {
		t.Errorf("the stored files are %v, expected %s", stored, expected)
	}
}

func TestCacheEvictsTheLeastRecentlyUsedAndNoPin(t *testing.T) {
	host := &testHost{disk: vfs.NewMem()}
	s := openTablet(t, host)
	var refs []files.Ref
	for i := range byte(7) {
		refs = append(refs, addFile(t, s, i, i >= 4))
	}
	reader, err := s.OpenReader(t.Context(), refs[4])
	requireNoError(t, errors.Join(err, reader.Close()))
	refs = append(refs, addFile(t, s, 7, true))
	expectStored(t, s, refs, "[0 1 2 3 4 6 7]")
	// A local write takes the space of cached files.
	host.maxFileCount.Store(2)
	refs = append(refs, addFile(t, s, 8, false))
	expectStored(t, s, refs[:4], "[0 1 2 3]")
	expectStored(t, s, refs[4:7], "[]")
}

func TestRetentionSurvivesARestartAndRestartsWithAWrite(t *testing.T) {
	host := &testHost{disk: vfs.NewMem()}
	s := openTablet(t, host)
	refs := []files.Ref{addFile(t, s, 0, true), addFile(t, s, 1, true), addFile(t, s, 2, true), addFile(t, s, 3, false)}
	requireNoError(t, s.scanReferences())
	s.mutex.Lock()
	for _, ref := range refs[1:] {
		s.collector.marks[ref] = makeMark(maxRetention)
	}
	s.mutex.Unlock()
	requireNoError(t, s.saveMarks())
	s.Close()
	s = openTablet(t, host)
	addFile(t, s, 2, true)
	requireNoError(t, s.scanReferences())
	expectStored(t, s, refs, "[0 2 3]")
}

func TestRefusedLocalWriteKeepsAFileThatTheRelayHasConfirmed(t *testing.T) {
	s := openService(t, &testHost{disk: vfs.NewMem()}, true)
	writer, err := s.Create()
	requireNoError(t, err)
	ref, err := s.Pin(writer)
	requireNoError(t, err)
	tablet := s.AddPeer(PeerConfig{Name: "tablet", Send: func(wire.Message) {}})
	if answer := tablet.makeAnswer(&wire.AttachmentQuery{IsOffer: true, Files: []wire.FileRef{{ID: ref.ID}}}); !answer.StoredBits[0] {
		t.Fatal("the relay does not confirm the file")
	}
	s.EndWrite(ref, false)
	expectStored(t, s, []files.Ref{ref}, "[0]")
}

func TestReferencesAreFoundWithinValues(t *testing.T) {
	first, second := files.ComputeRef([]byte("first")), files.ComputeRef(nil)
	value := fmt.Appendf(nil, `{"a":%s,"b":["dagkv-attachment:1-2","dagkv-attachment:",%s],"c":"dagkv-attachment:`, FormatReference(first), FormatReference(second))
	if found := slices.Collect(FindReferences(value)); !slices.Equal(found, []files.Ref{first, second}) {
		t.Errorf("found %v", found)
	}
	_, isDocumentAccepted := ParseReference(value)
	if ref, isAccepted := ParseReference(FormatReference(first)); !isAccepted || ref != first || isDocumentAccepted {
		t.Error("only a value that is one reference must parse")
	}
}

func TestInvalidMessagesEndTheConnection(t *testing.T) {
	peer := openTablet(t, &testHost{disk: vfs.NewMem()}).AddPeer(PeerConfig{Name: "tablet", Send: func(wire.Message) {}})
	for _, m := range []wire.Message{&wire.AttachmentAnswer{Number: 1}, &wire.AttachmentQuery{Files: []wire.FileRef{{Size: MaxBytes + 1}}}} {
		if peer.Handle(m) == nil {
			t.Errorf("%#v was accepted", m)
		}
	}
}
