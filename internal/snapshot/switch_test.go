package snapshot

import (
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store"
)

// readValue finds the winner of key, and reads its value once resumed is closed.
func (r *replica) readValue(key []byte, resumed <-chan struct{}) (string, error) {
	r.LockPositions()
	defer r.UnlockPositions()
	live, err := r.FindVersions(key)
	if err != nil {
		return "", err
	}
	<-resumed
	content, err := r.ReadContent(key, live[0])
	return string(content.Value), err
}

// waitForBlockedRead returns once readValue waits for the lock, or for resumed.
func waitForBlockedRead(t *testing.T) {
	pattern := regexp.MustCompile(`\[sync\.RWMutex\.RLock.*\n(.+\n)*.*\.LockPositions\(.*\n.+\n.*\.readValue\(|\[chan receive.*\n.*\.readValue\(`)
	stacks := make([]byte, 16<<20)
	for deadline := time.Now().Add(time.Minute); !pattern.Match(stacks[:runtime.Stack(stacks, true)]); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Error("timeout: readValue has not blocked")
			return
		}
	}
}

func TestReadDoesNotSpanTheSwitch(t *testing.T) {
	t.Parallel()
	var tablet *replica
	var reader sync.WaitGroup
	var value string
	var readError error
	key, installed := []byte("key"), make(chan struct{})
	startRead := sync.OnceFunc(func() {
		reader.Go(func() { value, readError = tablet.readValue(key, installed) })
		waitForBlockedRead(t) // A read that does not wait for the switch has then found the old version.
	})
	disk, relay := vfs.NewMem(), openReplica(t, "relay", vfs.NewMem())
	tablet = openReplicaThrough(t, "tablet", disk, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, "snapshot-state") {
			startRead()
		}
		return nil
	})))
	writeValue := func(value string) {
		requireNoError(t, relay.Write(&store.Write{Author: "relay", Operations: []store.Operation{{Key: key, Value: []byte(value)}}}))
	}
	requireNoError(t, relay.Write(&store.Write{Author: "relay"}))
	writeValue("old")
	tablet.pull(relay)
	writeValue("new")

	d := tablet.startDownload()
	requireNoError(t, relay.openSender().connect(d).run())
	_, err := d.Install(t.Context())
	close(installed)
	reader.Wait()
	if requireNoError(t, err); value != "new" || readError != nil {
		t.Fatalf("the read returned %q, %v, expected the new value", value, readError)
	}
}
