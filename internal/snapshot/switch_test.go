package snapshot

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

type removalObserver struct {
	vfs.FS
	onRemove func(path string)
}

func (o removalObserver) Remove(path string) error {
	o.onRemove(path)
	return o.FS.Remove(path)
}

func (r *replica) readValue(key []byte) (string, error) {
	r.LockPositions()
	defer r.UnlockPositions()
	live, err := r.FindVersions(key)
	if err != nil || len(live) == 0 {
		return "", err
	}
	content, err := r.ReadContent(key, live[0])
	return string(content.Value), err
}

func (r *replica) scanValue(key []byte) (string, error) {
	scanner, err := r.NewScanner(key, nil)
	if err != nil {
		return "", err
	}
	_, live, err := scanner.Next()
	var content store.Content
	if err == nil && len(live) > 0 {
		content, err = scanner.ReadContent(live[0])
	}
	return string(content.Value), errors.Join(err, scanner.Close())
}

// Pebble removes its input files after it has published the new index, and before the store has the new view.
func TestReadsDuringTheSwitchFindARenumberedWrite(t *testing.T) {
	t.Parallel()
	var tablet *replica
	var readers sync.WaitGroup
	key, readCount := []byte("local"), 0
	startReads := func(path string) {
		if !strings.Contains(path, "snapshot-state") {
			return
		}
		for _, read := range []func([]byte) (string, error){tablet.readValue, tablet.scanValue} {
			readCount++
			readers.Go(func() {
				if value, err := read(key); value != "value" || err != nil {
					t.Errorf("the read returned %q, %v, expected the local write", value, err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond) // A read that does not wait for the switch ends meanwhile.
	}
	disk, relay := vfs.NewMem(), openReplica(t, "relay", vfs.NewMem())
	tablet = openReplicaThrough(t, "tablet", disk, removalObserver{disk, startReads})
	requireNoError(t, relay.Write(&store.Write{Author: "relay"}))
	tablet.pull(relay)
	base := Target{Heads: store.ListHashes(tablet.View().Heads), BlockCount: tablet.View().End}
	relay.writeRandom(rand.New(rand.NewPCG(1, 0)), 100, 300)
	requireNoError(t, tablet.Write(&store.Write{Author: "tablet", Operations: []store.Operation{{Key: key, Value: []byte("value")}}}))
	pin, err := relay.NewPin()
	requireNoError(t, err)
	defer pin.Close()

	d, err := Start(tablet.fs, "download", base.BlockCount, base.ListHeadIDs())
	requireNoError(t, err)
	download(t, d, relay, pin, 1000)
	requireNoError(t, d.Save())
	_, err = d.Install(t.Context(), tablet.Store, listContained(t, tablet, base.BlockCount, relay, pin), completeCoverage(t, tablet, base.BlockCount, relay, pin))
	requireNoError(t, err)
	if readers.Wait(); readCount == 0 {
		t.Fatal("no read started during the switch")
	}
}
