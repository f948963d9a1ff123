package transfer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

func TestRemoveIdleKeepsOnlyGrowingPrefixes(t *testing.T) {
	t.Parallel()
	fs, idle, growing := vfs.NewMem(), block.ID{1}, block.ID{2}
	set, err := OpenPartialSet(fs, "blocks")
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(set.save(time.Time{}, idle, "relay", 0, []byte("a")), set.save(time.Time{}, growing, "relay", 0, []byte("a")))
	set.RemoveIdle()
	err = errors.Join(err, set.save(time.Time{}, growing, "relay", 0, []byte("ab")))
	set.RemoveIdle()
	names, listError := fs.List("blocks")
	if offers := set.List("relay"); err != nil || listError != nil || len(names) != 1 || len(offers) != 1 || offers[0].Digest != growing {
		t.Fatalf("the files are %v and the offers %v (%v), expected only %x", names, offers, errors.Join(err, listError), growing)
	}
}

// Each peer returns in turn, and extends the prefix that is offered to it by one byte.
func TestPeersThatReturnInTurnFinishTheirPrefixes(t *testing.T) {
	t.Parallel()
	const payloadSize = 5
	for _, test := range []struct{ peerCount, roundCount int }{{90, payloadSize}, {maxPartialFiles + 100, 2 * payloadSize}} {
		set, err := OpenPartialSet(vfs.NewMem(), "blocks")
		requireNoError(t, err)
		now, isFinished := time.Unix(1e9, 0), make(map[int]bool)
		for turn := range test.roundCount * test.peerCount {
			peer := turn % test.peerCount
			name, offset := fmt.Sprint("tablet-", peer), 0
			digest := digestPayload([]byte(name))
			if offers := set.List(name); len(offers) > 0 && offers[0].Digest == digest {
				offset = offers[0].Size
			}
			if isFinished[peer] = isFinished[peer] || offset+1 == payloadSize; isFinished[peer] {
				set.remove(digest)
			} else {
				requireNoError(t, set.save(now, digest, name, offset, []byte{1}))
			}
			if len(set.files) > maxPartialFiles {
				t.Fatalf("the set has %d files, expected at most %d", len(set.files), maxPartialFiles)
			}
		}
		for peer := range test.peerCount {
			if !isFinished[peer] {
				t.Fatalf("peer %d of %d has not finished in %d rounds", peer, test.peerCount, test.roundCount)
			}
		}
	}
}
