package mobile

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

func TestLargeConflictIsListedInPages(t *testing.T) {
	node := openNode(t, true)
	values := make([][]byte, 18)
	for i := range values {
		values[i] = make([]byte, dagkv.MaxValueBytes)
	}
	conflicttest.ImportVersions(t, node.node, "hot", 1000, values...)
	_, err := node.ListVersions("hot")
	expectErrorCode(t, err, "too_large")
	remainingCount := len(values)
	for startAfter, hasMore := "", true; hasMore; {
		page := mustSucceed(node.ListVersionPage("hot", startAfter, 0))
		if hasMore = page.HasMore; page.Size() > MaxPageBytes/dagkv.MaxValueBytes {
			t.Fatalf("a page has %d versions", page.Size())
		}
		for _, record := range page.records {
			remainingCount, startAfter = remainingCount-1, record.Version
			if record.Author != fmt.Sprint("author-", remainingCount) || record.ConflictCount != len(values)-1 {
				t.Fatalf("version %d has author %s and %d conflicts", remainingCount, record.Author, record.ConflictCount)
			}
		}
	}
	if remainingCount != 0 || mustSucceed(node.ListVersionPage("absent", "", 0)).Size() != 0 {
		t.Errorf("%d versions were not listed, or an absent key has versions", remainingCount)
	}
}

func TestHistoryIsListedInPages(t *testing.T) {
	node := openNode(t, true)
	first := mustSucceed(node.Put("key", []byte("one")))
	second := mustSucceed(node.Delete("key"))
	page := mustSucceed(node.ListHistoryPage("key", "", 1))
	rest := mustSucceed(node.ListHistoryPage("key", second.Version, 0))
	if !page.HasMore || page.records[0].Version != second.Version || rest.Size() != 1 || rest.records[0].Version != first.Version {
		t.Fatalf("the pages are %+v and %+v, expected the tombstone and then the value", page, rest)
	}
}

type progressRecorder chan string

func (progressRecorder) OnChange(*Record, string)   {}
func (progressRecorder) OnError(string)             {}
func (r progressRecorder) OnProgress(cursor string) { r <- cursor }

func TestQuietSubscriptionReportsProgress(t *testing.T) {
	node, recorder := openNode(t, true), make(progressRecorder, 4)
	subscription := mustSucceed(node.WatchWithProgress("mine/", "", false, recorder, recorder))
	defer subscription.Cancel()
	mustSucceed(node.Put("other", nil))
	present := mustSucceed(node.Watch("", "", recorder))
	present.Cancel()
	if cursor := <-recorder; cursor != present.StartCursor {
		t.Errorf("the progress cursor is %q, expected %q", cursor, present.StartCursor)
	}
}

func TestHistoryPageHasTheVersionsOfAPurgedKey(t *testing.T) {
	options := dagkv.Options{
		DataDirectory: t.TempDir(), CredentialsFile: identitytest.NewFleet(t).Enroll(t, "relay", identity.RoleRelay),
		ListenAddress: "127.0.0.1:0", DisableDiscovery: true, DisableMDNS: true, TombstoneRetention: time.Millisecond,
	}
	if err := dagkv.Init(options.DataDirectory, options.CredentialsFile); err != nil {
		t.Fatal(err)
	}
	node := &Node{node: mustSucceed(dagkv.Open(options))}
	t.Cleanup(func() { _ = node.node.Close() })
	if page := mustSucceed(node.ListHistoryPage("key", "", 0)); page.Size() != 0 {
		t.Fatalf("the page of an unknown key is %+v, expected no records", page)
	}
	mustSucceed(node.Put("key", []byte("one")))
	mustSucceed(node.Delete("key"))
	for deadline := time.Now().Add(2 * time.Minute); mustSucceed(node.Get("key")).Version != ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the tombstone was not purged")
		}
	}
	if page := mustSucceed(node.ListHistoryPage("key", "", 0)); page.Size() != 2 {
		t.Fatalf("the page is %+v, expected the tombstone and the value", page)
	}
}
