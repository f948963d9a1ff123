package snapshot

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

// openPrunedPair returns two pruned replicas that each lack a write of the other. The last common blocks have values of valueSizes, by the writer of ahead.
func openPrunedPair(t *testing.T, valueSizes ...int) (ahead, behind *replica) {
	ahead, behind = openFounder(t, "ahead"), openReplica(t, "behind", vfs.NewMem())
	for index, size := range valueSizes {
		operation := store.Operation{Key: fmt.Append(nil, "common/", index), Value: make([]byte, size)}
		requireNoError(t, ahead.Write(&store.Write{Author: ahead.name, Operations: []store.Operation{operation}}))
	}
	behind.pull(ahead)
	random := rand.New(rand.NewPCG(1, 0))
	for _, r := range []*replica{ahead, behind} {
		r.writeRandom(random, 1000, 1)
	}
	// The author keeps the hashes of its pruned blocks, so a copy takes its role.
	author := ahead
	ahead = openReplica(t, "copy", vfs.NewMem())
	ahead.mergeState(author, true)
	author, behind = behind, openReplica(t, "other-copy", vfs.NewMem())
	behind.mergeState(author, true)
	return ahead, behind
}

func TestOverlapHasNoValues(t *testing.T) {
	t.Parallel()
	ahead, behind := openPrunedPair(t, 1000, 1000, 1000, 1000, 1000)
	c, versionCount, contentCount := behind.openSender().connect(ahead.startDownload()), 0, 0
	c.onChunk = func(chunk *Chunk) error {
		for _, version := range chunk.Versions {
			if versionCount++; version.Content != nil {
				contentCount++
			}
		}
		return nil
	}
	requireNoError(t, c.run())
	// The samples and the overlap have the same four versions.
	if ahead.install(c.download); versionCount != 2*overlapBlockCount+1 || contentCount != 1 {
		t.Errorf("%d versions and %d contents were sent, expected %d and 1", versionCount, contentCount, 2*overlapBlockCount+1)
	}
}

func TestOverlapOfABatchIsLimited(t *testing.T) {
	t.Parallel()
	author := openFounder(t, "author")
	operations := make([]store.Operation, 1000)
	for index := range operations {
		operations[index].Key = fmt.Append(nil, "batch/", index)
	}
	requireNoError(t, author.Write(&store.Write{Author: author.name, Operations: operations}))
	ahead, behind := openReplica(t, "ahead", vfs.NewMem()), openReplica(t, "behind", vfs.NewMem())
	behind.mergeState(author, true)
	author.writeRandom(rand.New(rand.NewPCG(1, 0)), 1000, 1)
	ahead.mergeState(author, true)
	c, comparedCount := ahead.openSender().connect(behind.startDownload()), 0
	c.onChunk = func(chunk *Chunk) error {
		for _, version := range chunk.Versions {
			if version.Content == nil && !c.download.request.isForSamples() {
				comparedCount++
			}
		}
		return nil
	}
	requireNoError(t, c.run())
	if behind.install(c.download); comparedCount == 0 || comparedCount > 8 {
		t.Errorf("the overlap has %d versions, expected 1 to 8", comparedCount)
	}
}

func TestLargeValuesAreNotSampledFromAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for senderAddsValues, expectedKeys := range map[bool]string{false: "[common/0 common/1]", true: "[common/1]"} {
		ahead, behind := openPrunedPair(t, maxSampledValueBytes+1, maxSampledValueBytes)
		c := ahead.openSender().connect(behind.startDownload())
		c.download.SetPolicy(Policy{SenderAddsValues: senderAddsValues})
		var keys []string
		c.onChunk = func(chunk *Chunk) error {
			for _, version := range chunk.Versions {
				if c.download.request.isForSamples() {
					keys = append(keys, string(version.Key))
				}
			}
			return nil
		}
		if requireNoError(t, c.run()); fmt.Sprint(keys) != expectedKeys {
			t.Errorf("with SenderAddsValues=%v the samples are %v, expected %s", senderAddsValues, keys, expectedKeys)
		}
	}
}

func TestOverlapIsNotRequestedFromAnEarlierRelease(t *testing.T) {
	t.Parallel()
	ahead, behind := openPrunedPair(t, 1)
	c := behind.openSender().connect(ahead.startDownload())
	c.download.SetPolicy(Policy{SenderAddsValues: true})
	c.onMessage = func(int) error {
		if request := c.download.request; request != nil && request.Filter != nil && len(request.Filter.Overlap) > 0 {
			t.Errorf("the filter has the overlap %v, expected none", request.Filter.Overlap)
		}
		return nil
	}
	requireNoError(t, c.run())
}
