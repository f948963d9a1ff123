package mobile

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// mustSucceed returns value, and panics on err, which fails the test with the caller's stack.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectErrorCode(t *testing.T, err error, code string) {
	t.Helper()
	if !strings.HasPrefix(fmt.Sprint(err), code+": ") {
		t.Fatalf("error = %v, expected the code %s", err, code)
	}
}

func newTestOptions(t *testing.T) *Options {
	t.Helper()
	options := NewOptions(t.TempDir(), identitytest.NewFleet(t).Enroll(t, "tablet", identity.RoleTablet))
	options.ListenAddress, options.DisableDiscovery, options.DisableMDNS = "", true, true
	return options
}

func openNode(t *testing.T, createDataset bool) *Node {
	t.Helper()
	options := newTestOptions(t)
	if createDataset {
		if err := dagkv.Init(options.DataDirectory, options.CredentialsFile); err != nil {
			t.Fatal(err)
		}
	}
	node := mustSucceed(Open(options))
	t.Cleanup(func() { _ = node.Close() })
	return node
}

func TestWriteReadAndDelete(t *testing.T) {
	node := openNode(t, true)
	written := mustSucceed(node.Put("key", []byte("one")))
	if err := errors.Join(node.WaitForBlock(written.Block, math.MaxInt64), node.WaitForPosition(written.Position, math.MaxInt64)); err != nil {
		t.Fatal(err)
	}
	if first, second := written.GetOperationVersion(0), written.GetOperationVersion(1); first != written.Version || second != "" {
		t.Fatalf("the operation versions are %q and %q, expected only %q", first, second, written.Version)
	}
	batch, value := NewBatch(), []byte("two")
	batch.PutIfVersion("key", value, written.Version)
	clear(value)
	mustSucceed(node.Apply(batch))
	_, err := node.Apply(batch)
	expectErrorCode(t, err, "condition_failed")
	if record := mustSucceed(mustSucceed(node.ListVersions("key")).Get(0)); string(record.Value) != "two" || record.Author != "tablet" {
		t.Fatalf("winner = %+v, expected the value two by tablet", record)
	}
	deleted := mustSucceed(node.Delete("key"))
	if record := mustSucceed(node.Get("key")); record.Exists || record.Version != deleted.Version {
		t.Fatalf("record = %+v, expected the tombstone %s", record, deleted.Version)
	}
}

func TestFailedWriteSaysWhetherItMayBeSaved(t *testing.T) {
	options := newTestOptions(t)
	if err := dagkv.Init(options.DataDirectory, options.CredentialsFile); err != nil {
		t.Fatal(err)
	}
	node := mustSucceed(Open(options))
	t.Cleanup(func() { _ = node.Close() })
	mustSucceed(node.Put("saved", []byte("done")))
	// The open segment has reserved room and no name, and no other one can be created.
	journal := filepath.Join(options.DataDirectory, "journal")
	if err := errors.Join(os.RemoveAll(journal), os.WriteFile(journal, nil, 0o600)); err != nil {
		t.Skipf("cannot remove the open journal: %v", err)
	}
	for _, code := range []string{"outcome_unknown", "storage"} {
		_, err := node.Put(code, []byte("done"))
		expectErrorCode(t, err, code)
	}
}

func TestPutIfVersionsDetectsLaterWrite(t *testing.T) {
	node := openNode(t, true)
	for range 2 { // First with no version, then with one.
		batch := NewBatch()
		batch.PutIfVersions("key", nil, mustSucceed(node.ListVersions("key")))
		mustSucceed(node.Apply(batch))
		_, err := node.Apply(batch)
		expectErrorCode(t, err, "condition_failed")
	}
}

func TestScanPagesByCountAndSize(t *testing.T) {
	node := openNode(t, true)
	for index := range 5 {
		mustSucceed(node.Put(fmt.Sprint("photos/", index), make([]byte, dagkv.MaxValueBytes)))
	}
	for _, page := range []struct {
		startAfter          string
		limit, expectedSize int
		expectedMore        bool
	}{{"", 2, 2, true}, {"", 0, 3, true}, {"photos/3", 1, 1, false}} {
		if list := mustSucceed(node.Scan("photos/", page.startAfter, page.limit)); list.Size() != page.expectedSize || list.HasMore != page.expectedMore {
			t.Errorf("page %+v has %d records and HasMore = %v", page, list.Size(), list.HasMore)
		}
	}
	_, err := mustSucceed(node.ListConflicts("", "", 0)).Get(0)
	expectErrorCode(t, err, "invalid")
}

type channelListener chan string

func (l channelListener) OnChange(record *Record, _ string) { l <- record.Key }
func (l channelListener) OnError(message string)            { l <- message }

func TestWatchReportsChangesAndClose(t *testing.T) {
	node, listener := openNode(t, true), make(channelListener, 2)
	defer mustSucceed(node.Watch("orders/", "", listener)).Cancel()
	mustSucceed(node.Put("other", nil))
	mustSucceed(node.Put("orders/1", nil))
	if key := <-listener; key != "orders/1" {
		t.Fatalf("event = %q, expected orders/1", key)
	}
	if err := node.Close(); err != nil {
		t.Fatal(err)
	}
	if message := <-listener; !strings.HasPrefix(message, "closed: ") {
		t.Fatalf("event = %q, expected the code closed", message)
	}
}

func TestJoiningNodeReportsNotReady(t *testing.T) {
	node := openNode(t, false)
	_, err := node.Get("key")
	expectErrorCode(t, err, "not_ready")
	expectErrorCode(t, node.WaitUntilReady(1), "timeout")
	if status := mustSucceed(node.GetStatusJSON()); !strings.Contains(status, `"state":"joining"`) {
		t.Fatalf("status = %s, expected the state joining", status)
	}
}

func TestSeededTabletSyncsWithRelay(t *testing.T) {
	fleet, backupFile := identitytest.NewFleet(t), filepath.Join(t.TempDir(), "backup.tar")
	relayOptions := dagkv.Options{
		DataDirectory: t.TempDir(), CredentialsFile: fleet.Enroll(t, "relay", identity.RoleRelay),
		ListenAddress: "127.0.0.1:0", DisableDiscovery: true, DisableMDNS: true,
	}
	if err := dagkv.Init(relayOptions.DataDirectory, relayOptions.CredentialsFile); err != nil {
		t.Fatal(err)
	}
	relay := mustSucceed(dagkv.Open(relayOptions))
	t.Cleanup(func() { _ = relay.Close() })
	mustSucceed(relay.Put(t.Context(), "seeded", []byte("value")))
	options := NewOptions(t.TempDir(), fleet.Enroll(t, "tablet", identity.RoleTablet))
	options.ListenAddress, options.DisableDiscovery, options.DisableMDNS = "", true, true
	options.AddPeer(relay.Address())
	archive := mustSucceed(os.Create(backupFile))
	if err := errors.Join(relay.Backup(t.Context(), archive), archive.Close(), Restore(options.DataDirectory, backupFile)); err != nil {
		t.Fatal(err)
	}
	tablet := mustSucceed(Open(options))
	t.Cleanup(func() { _ = tablet.Close() })
	const timeoutMilliseconds = 120_000
	if err := errors.Join(tablet.WaitUntilReady(timeoutMilliseconds), tablet.WaitForRelay(mustSucceed(tablet.Put("new", nil)).Block, timeoutMilliseconds)); err != nil {
		t.Fatal(err)
	}
	if !mustSucceed(tablet.Get("seeded")).Exists || tablet.node.Status().Counters.BlocksReceived != 0 {
		t.Errorf("status = %+v, expected the seeded key without a received block", tablet.node.Status())
	}
	if limit := debug.SetMemoryLimit(-1); limit > dagkv.TabletMemoryLimitBytes {
		t.Errorf("the memory limit is %d, expected at most %d", limit, dagkv.TabletMemoryLimitBytes)
	}
}

func TestConditionalDeleteKeepsLaterWrite(t *testing.T) {
	node := openNode(t, true)
	byVersion, byVersions, current := NewBatch(), NewBatch(), NewBatch()
	byVersion.DeleteIfVersion("key", mustSucceed(node.Put("key", []byte("seen"))).Version)
	byVersions.DeleteIfVersions("key", mustSucceed(node.ListVersions("key")))
	mustSucceed(node.Put("key", []byte("unseen")))
	for _, batch := range []*Batch{byVersion, byVersions} {
		_, err := node.Apply(batch)
		expectErrorCode(t, err, "condition_failed")
	}
	current.DeleteIfVersions("key", mustSucceed(node.ListVersions("key")))
	mustSucceed(node.Apply(current))
	if mustSucceed(node.Get("key")).Exists {
		t.Error("the key exists after a delete whose condition holds")
	}
}

func TestStartCursorResumesSubscriptionWithoutEvents(t *testing.T) {
	node, listener := openNode(t, true), make(channelListener, 2)
	first := mustSucceed(node.Watch("", "", listener))
	first.Cancel()
	mustSucceed(node.Put("between", nil))
	defer mustSucceed(node.Watch("", first.StartCursor, listener)).Cancel()
	mustSucceed(node.Put("later", nil))
	if key := <-listener; key != "between" {
		t.Fatalf("event = %q, expected between", key)
	}
}
