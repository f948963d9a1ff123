package snapshot

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// resumedKeyCount takes four chunks of digests.
const resumedKeyCount = 3*maxDigestRanges*testRangeKeys + 100

// openUpgradedPair returns a relay with a block of format 1, and a tablet that has pruned that block and lacks resumedKeyCount keys.
func openUpgradedPair(t *testing.T) (relay, tablet *replica) {
	t.Helper()
	relay = openFounder(t, "relay")
	relay.writeBlock(0, 0, 1, "a/old", "first release")
	relay.writeBlock(otherWriter, 1, 2, "clock", "0")
	tablet = relay.copyPruned("tablet")
	operations := make([]store.Operation, resumedKeyCount)
	for i := range operations {
		operations[i] = store.Operation{Key: fmt.Appendf(nil, "key/%04d", i), Value: []byte("value")}
	}
	requireNoError(t, relay.Write(&store.Write{Author: relay.name, Now: time.UnixMilli(3), Operations: operations}))
	return relay, tablet
}

// runUntilSecondDigests continues d with a new view of source, and cuts the connection at its second chunk of digests.
func runUntilSecondDigests(d *Download, source *replica) (isComplete bool) {
	source.t.Helper()
	c, digestChunkCount := source.openSender().connect(d), 0
	c.isExclusive, c.chunkBytes, c.onChunk = true, 8<<10, func(chunk *Chunk) error {
		if chunk.digests != nil {
			if digestChunkCount++; digestChunkCount > 1 {
				return errDisconnected
			}
		}
		return nil
	}
	err := c.run()
	if !errors.Is(err, errDisconnected) {
		requireNoError(source.t, err)
	}
	return err == nil
}

// Each target has another block of format 1, which changes a key that is already verified.
func TestVerificationResumesWithAnotherTarget(t *testing.T) {
	t.Parallel()
	relay, tablet := openUpgradedPair(t)
	d := tablet.startDownload()
	for change := uint64(1); !runUntilSecondDigests(d, relay); change++ {
		if change == 4 {
			t.Fatalf("the verification has reached the key %q after %d targets, expected its end", d.progress.VerifiedThrough, change)
		}
		relay.writeBlock(0, 0, 10+change, fmt.Sprint("a/late/", change), "first release")
		relay.writeBlock(otherWriter, 1+change, 10+change, "clock", fmt.Sprint(change))
	}
	if d.IsVerified() {
		t.Error("IsVerified = true after several targets, expected a later verification")
	}
	tablet.install(d)
	requireEqualLines(t, "the tablet", tablet.describe(), relay.describe())
}

func TestVerificationRestartsIfADifferenceMayOmitAFormat1Version(t *testing.T) {
	t.Parallel()
	for name, changeSender := range map[string]func(relay *replica) *replica{
		// The sender needs a filter, which covers the zero dot.
		"hole": func(relay *replica) *replica {
			relay.writeBlock(0, 0, 10, "a/late", "first release")
			relay.writeBlock(otherWriter, 2, 11, "clock", "1")
			return relay.copyPruned("pruned")
		},
		// The newest names do not include that of the tablet's version.
		"floor": func(relay *replica) *replica {
			for sequence := uint64(2); sequence < 40; sequence++ {
				relay.writeBlock(otherWriter, sequence, 10+sequence, "a/old", fmt.Sprint(sequence))
			}
			return relay
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay, tablet := openUpgradedPair(t)
			d := tablet.startDownload()
			runUntilSecondDigests(d, relay)
			sender := changeSender(relay)
			requireNoError(t, sender.openSender().connect(d).run())
			if !d.IsVerified() {
				t.Error("IsVerified = false, expected a verification of all keys with the last target")
			}
			tablet.install(d)
			requireEqualLines(t, "the tablet", tablet.describe(), sender.describe())
		})
	}
}

func TestEmptyReplicaTakesFormat1VersionsOfALaterTargetWithoutAVerification(t *testing.T) {
	t.Parallel()
	relay, _ := openUpgradedPair(t)
	tablet := openReplica(t, "new", vfs.NewMem())
	d := tablet.startDownload()
	runUntilSecondDigests(d, relay)
	relay.mergeOperation(block.Dot{}, 10, block.Operation{Key: []byte("a/late"), Value: []byte("first release")})
	relay.writeBlock(otherWriter, 2, 11, "clock", "1")
	if !runUntilSecondDigests(d, relay) {
		t.Fatal("the download requests digests, expected none before the installation")
	}
	tablet.install(d)
	requireEqualLines(t, "the tablet", tablet.describe(), relay.describe())
}
