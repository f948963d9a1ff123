package transfer

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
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

// Each pack is a batch with an old base, and with one that is stored only after the read-ahead for that pack has started.
func TestReadAheadFindsTheBasesThatEarlierBatchesWrite(t *testing.T) {
	t.Parallel()
	const packCount = 20
	// The value cache leaves out the values with padding.
	for _, paddingBytes := range []int{0, 60_000} {
		s := newTestServer(t)
		reader, parent := baseReader{store: s.store}, []block.Link{s.store.View().Heads[0].Link}
		blocks := make(map[pack.BaseRef]*block.Block)
		makeBase := func(key string) pack.BaseRef {
			operation := block.Operation{Key: []byte(key), Value: fmt.Appendf(nil, `{"number":%d%*s}`, len(blocks), paddingBytes, "")}
			content := &block.Block{Time: 5, Dot: block.Dot{Writer: block.Writer(1 + len(blocks)), Sequence: 1}, Operations: []block.Operation{operation}}
			hash, err := new(block.Encoder).HashWithParents(content, parent)
			requireNoError(t, err)
			ref := pack.BaseRef{Key: key, Selector: pack.GetSelector(content.GetVersion(0, &hash))}
			blocks[ref] = content
			return ref
		}
		var packs []*pack.Incoming
		for index := range packCount {
			incoming := &pack.Incoming{RawSize: batchBytes, Bases: []pack.BaseRef{makeBase(fmt.Sprint(index)), makeBase("frequent")}}
			s.ingestContent(parent, blocks[incoming.Bases[0]])
			reader.enqueue(incoming)
			packs = append(packs, incoming)
		}
		for index, incoming := range packs {
			s.ingestContent(parent, blocks[incoming.Bases[1]])
			reader.startPack()
			for _, ref := range incoming.Bases {
				if base := reader.current.bases[ref]; !bytes.Equal(base.Value, blocks[ref].Operations[0].Value) {
					t.Errorf("padding %d, pack %d: the batch has %.20q for %v", paddingBytes, index, base.Value, ref)
				}
			}
			reader.finishPack()
		}
	}
}
