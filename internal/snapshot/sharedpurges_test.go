package snapshot

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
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

// A forged count hides a delete and its purge from the holder. The value that it keeps is no evidence of a fork of otherWriter.
func TestMiscountedPurgeRevivesNoOtherVersion(t *testing.T) {
	t.Parallel()
	for _, isHolderReceiver := range []bool{false, true} {
		purger := openFounder(t, "purger")
		purger.writeBlock(otherWriter, 1, 1, "first", "miscounted")
		purger.writeBlock(otherWriter, 2, 2, "second", "purged by the holder")
		purger.writeBlock(otherWriter, 3, 3, "third", "live")
		holder := purger.clone("holder")
		deleteAndPurge := func(r *replica, key string, clockMillis int64) {
			requireNoError(t, r.Write(&store.Write{Author: r.name, Now: time.UnixMilli(clockMillis), Operations: []store.Operation{{Key: []byte(key), Deleted: true}}}))
			r.purgeAll()
		}
		deleteAndPurge(purger, "first", 10)
		holder.mergeBlock(block.Block{Dot: purger.View().Heads[0].Dot})
		deleteAndPurge(holder, "second", 20)
		for index, r := range []*replica{purger, holder} {
			r.writeBlock(forkedWriter+block.Writer(index), 1, 30, r.name, "later")
			r.collectAll()
			r.pruneBelow(r.View().End)
		}
		sender, receiver := holder, purger
		if isHolderReceiver {
			sender, receiver = purger, holder
		}
		receiver.mergeState(sender, true)
		if receiver.verifyState(sender); receiver.hasValue("purged by the holder") {
			t.Errorf("%s has the versions %q, expected none of the key second", receiver.name, receiver.listVersions())
		}
	}
}
