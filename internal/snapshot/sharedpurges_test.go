package snapshot

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// A version is absent on one side because of a purge that both sides merge during the download.
func TestPurgeDuringADownloadRevivesNoVersion(t *testing.T) {
	t.Parallel()
	for name, isCutDue := range map[string]func(*Download) bool{
		"compared context": func(d *Download) bool { return d.isCompared },
		"stored keys":      (*Download).hasKeys,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := openFounder(t, "relay")
			relay.writeKeys(1, false, 100)
			tablet := relay.clone("tablet")
			tablet.writeKeys(purgeTestKeyCount, false, 150)
			tablet.pruneBelow(tablet.View().End)
			relay.writeKeys(2, false, 200)
			d := tablet.startDownload()
			c := relay.openSender().connect(d)
			c.onChunk = func(*Chunk) error {
				if isCutDue(d) {
					return errDisconnected
				}
				return nil
			}
			if err := c.run(); !errors.Is(err, errDisconnected) {
				t.Fatalf("the first connection ended with %v, expected %v", err, errDisconnected)
			}
			relay.writeKeys(1, true, 300)
			relay.purgeAll()
			relay.collectAll()
			tablet.pull(relay)
			relay.writeKeys(purgeTestKeyCount-1, false, 400)
			requireNoError(t, relay.openSender().connect(d).run())
			tablet.install(d)
			relay.mergeState(tablet, true)
			requireEqualLines(t, "tablet", tablet.describe(), relay.describe())
			if lines := tablet.listVersions(); len(lines) != 3 {
				t.Errorf("the versions are %q, expected the two last writes and the concurrent edit", lines)
			}
		})
	}
}

// openPurgedPair returns a pruned replica with a purge and its marker, and one without. Only the latter has a live version
// of forkedWriter that both count. With isForked the former has never merged that version, and otherwise it has purged it.
func openPurgedPair(t *testing.T, isForked bool) (purger, other *replica) {
	purger = openFounder(t, "purger")
	purger.writeBlock(otherWriter, 1, 1, "common", "common")
	other = purger.copyPruned("other")
	other.writeBlock(forkedWriter, 1, 2, "key", "short")
	if isForked {
		purger.writeBlock(forkedWriter, 1, 2, "long", "long")
	} else {
		purger.pull(other)
	}
	purger.writeBlock(forkedWriter, 2, 3, "long", "long")
	purgedKey := map[bool]string{false: "key", true: "purged"}[isForked]
	requireNoError(t, purger.Write(&store.Write{Author: purger.name, Now: time.UnixMilli(10), Operations: []store.Operation{{Key: []byte(purgedKey), Deleted: true}}}))
	purger.purgeAll()
	other.writeBlock(3*forkedWriter, 1, 4, "later", "later")
	purger.pruneBelow(purger.View().End)
	other.pruneBelow(other.View().End)
	return purger, other
}

func TestMarkerDistinguishesAPurgeFromAFork(t *testing.T) {
	t.Parallel()
	for _, isForked := range []bool{false, true} {
		for _, isPurgerReceiver := range []bool{false, true} {
			sender, receiver := openPurgedPair(t, isForked)
			if isPurgerReceiver {
				sender, receiver = receiver, sender
			}
			receiver.mergeState(sender, true)
			if receiver.verifyState(sender); receiver.hasValue("short") != isForked {
				t.Errorf("with isForked = %t and isPurgerReceiver = %t the versions are %q", isForked, isPurgerReceiver, receiver.listVersions())
			}
		}
	}
}
