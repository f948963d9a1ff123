package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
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

func requireOffer(t *testing.T, set *PartialSet, peerName string, digest block.ID, size int) {
	t.Helper()
	if offers := set.List(peerName); !slices.Contains(offers, wire.Partial{Digest: digest, Size: size}) {
		t.Fatalf("the offers to %s are %v, expected %d bytes of %v", peerName, offers, size, digest)
	}
}

// findPartialPath returns the only file of digest in directory.
func findPartialPath(t *testing.T, directory string, digest block.ID) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, fmt.Sprintf("%x*", digest[:])))
	if requireNoError(t, err); len(paths) != 1 {
		t.Fatalf("the files of %v are %v, expected one", digest, paths)
	}
	return paths[0]
}

func openTestPartialSet(t *testing.T, directory string) *PartialSet {
	t.Helper()
	set, err := OpenPartialSet(vfs.Default, directory)
	requireNoError(t, err)
	return set
}

func TestUploadsAboveTheByteLimitResumeAfterARestart(t *testing.T) {
	t.Parallel()
	const peerCount, prefixBytes = 100, 3_500_000
	directory, now := t.TempDir(), time.Unix(1e9, 0)
	set := openTestPartialSet(t, directory)
	for peer := range byte(peerCount) {
		requireNoError(t, set.save(now, block.ID{peer}, fmt.Sprint("tablet/", peer), 0, []byte{1}))
		requireNoError(t, os.Truncate(findPartialPath(t, directory, block.ID{peer}), prefixBytes))
	}
	set = openTestPartialSet(t, directory)
	t.Run("each peer is offered its prefix", func(t *testing.T) {
		for peer := range byte(peerCount) {
			requireOffer(t, set, fmt.Sprint("tablet/", peer), block.ID{peer}, prefixBytes)
		}
	})
	for peer := range byte(peerCount) {
		requireNoError(t, set.save(now, block.ID{peer}, fmt.Sprint("tablet/", peer), prefixBytes, []byte{1}))
	}
	requireNoError(t, set.save(now, block.ID{peerCount}, "tablet/7", 0, []byte{1}))
	if _, err := set.load(block.ID{7}, 1, 1); !errors.Is(err, ErrPartialLost) {
		t.Errorf("loading a prefix whose sender has started another block returned %v, expected ErrPartialLost", err)
	}
	requireNoError(t, set.save(now.Add(partialIdleTimeout), block.ID{peerCount}, "tablet/7", 1, []byte{1}))
	if names, err := vfs.Default.List(directory); err != nil || len(names) != 1+maxPartialBytes/prefixBytes {
		t.Errorf("%d files remain after partialIdleTimeout (%v), expected %d", len(names), err, 1+maxPartialBytes/prefixBytes)
	}
}

func TestAbandonedPrefixesDoNotHideTheNewest(t *testing.T) {
	t.Parallel()
	directory, newest := t.TempDir(), block.ID{}
	set := openTestPartialSet(t, directory)
	for index := range byte(4 * wire.MaxPartialCount) {
		digest := block.ID{index + 1}
		requireNoError(t, set.save(time.Time{}, digest, fmt.Sprint("relay-", index%2), 0, []byte{1}))
		requireNoError(t, os.Chtimes(findPartialPath(t, directory, digest), time.Time{}, time.Unix(1e9, 0)))
	}
	requireNoError(t, set.save(time.Time{}, newest, "relay-0", 0, []byte{1}))
	for _, set := range []*PartialSet{set, openTestPartialSet(t, directory)} {
		requireOffer(t, set, "relay-0", newest, 1)
		requireOffer(t, set, "relay-1", newest, 1)
	}
}

func TestLongestPrefixResumesAlsoWithoutASenderTag(t *testing.T) {
	t.Parallel()
	directory, digest := t.TempDir(), block.ID{1}
	path := filepath.Join(directory, fmt.Sprintf("%x", digest[:]))
	requireNoError(t, errors.Join(os.WriteFile(path, []byte("ab"), 0o600), os.WriteFile(path+"-0123456789abcdef", []byte("a"), 0o600)))
	set := openTestPartialSet(t, directory)
	requireOffer(t, set, "relay", digest, 2)
	requireNoError(t, set.save(time.Time{}, digest, "relay", 2, []byte("c")))
	if content, err := os.ReadFile(findPartialPath(t, directory, digest)); string(content) != "abc" {
		t.Errorf("the prefix is %q (%v), expected abc", content, err)
	}
}

func TestTwoSendersExtendOnePrefixConcurrently(t *testing.T) {
	t.Parallel()
	set, payload := openTestPartialSet(t, t.TempDir()), []byte("a payload that two connections deliver together")
	var group sync.WaitGroup
	for _, peerName := range []string{"first", "second"} {
		group.Go(func() {
			for offset := range payload {
				if err := set.save(time.Time{}, block.ID{1}, peerName, offset, payload[offset:offset+1]); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	if content, err := set.load(block.ID{1}, len(payload), len(payload)); !bytes.Equal(content, payload) {
		t.Errorf("the prefix is %q (%v), expected %q", content, err, payload)
	}
}
