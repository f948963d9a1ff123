package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// writeBatch commits one block with keyCount values of valueSize bytes.
func (s *testServer) writeBatch(keyCount, valueSize int) {
	write := &store.Write{Author: "writer", Now: time.UnixMilli(2)}
	for index := range keyCount {
		write.Operations = append(write.Operations, store.Operation{Key: fmt.Append(nil, index), Value: make([]byte, valueSize)})
	}
	requireNoError(s.t, s.store.Write(write))
	requireNoError(s.t, s.store.Sync())
}

// Each search decodes the batch that has superseded its base.
func TestSearchesForSupersededBasesReadLimitedBytes(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	for _, test := range []struct{ valueSize, minFoundCount, maxFoundCount int }{{1000, keyCount, keyCount}, {20_000, 1, keyCount / 4}} {
		s := newTestServer(t)
		s.writeBatch(keyCount, 100)
		refs := make([]pack.BaseRef, keyCount)
		for index := range refs {
			entries, err := s.store.FindCommittedVersions(fmt.Append(nil, index))
			requireNoError(t, err)
			refs[index] = pack.BaseRef{Key: fmt.Sprint(index), Selector: pack.GetSelector(entries[0].Version)}
		}
		s.writeBatch(keyCount, test.valueSize)
		reader, foundCount := baseReader{store: s.store}, 0
		for _, ref := range refs {
			if _, found := reader.searchBase(ref); found {
				foundCount++
			}
		}
		if foundCount < test.minFoundCount || foundCount > test.maxFoundCount {
			t.Errorf("%d bases were found, expected %+v", foundCount, test)
		}
	}
}
