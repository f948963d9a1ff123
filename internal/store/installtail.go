package store

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxSupersededCount limits logTail.superseded to 8 MiB.
const maxSupersededCount = 1 << 20

// logTail summarises the stored blocks after the base of an installation that the peer lacks.
// It stands in for the context where that cannot name a block.
type logTail struct {
	// isComplete says that those are all the local blocks that the peer may lack.
	isComplete     bool
	localOnlyCount uint64
	// superseded has sorted hashes of the versions that they supersede.
	superseded []uint64
	seed       maphash.Seed
	// hasChild has the heads of the peer that they link.
	hasChild map[block.Hash]bool
}

func (t *logTail) hashVersion(key []byte, version block.Version) uint64 {
	return maphash.Bytes(t.seed, key) ^ maphash.Comparable(t.seed, version)
}

func (t *logTail) supersedes(key []byte, version block.Version) bool {
	if len(t.superseded) == 0 {
		return false
	}
	_, found := slices.BinarySearch(t.superseded, t.hashVersion(key, version))
	return found
}

func (in *Installation) readTail() (err error) {
	t, positions, readCount := &in.tail, Range{First: in.BaseEnd, End: in.store.View().End}, uint64(0)
	t.seed, t.hasChild = maphash.MakeSeed(), make(map[block.Hash]bool)
	readError := in.store.visitLogBackward(positions, mergelog.DecodeKeys, func(source *LogPack, index int) bool {
		link, position := source.GetBlockLink(index), source.First+uint64(index)
		var isShared bool
		isShared, err = in.isMergedByPeer(link.Dot, link.Hash.ID().HashPrefix(), position)
		if readCount++; isShared || err != nil {
			return err == nil // The peer's state has the effect of a block that it has merged.
		}
		if position < in.start.End {
			t.localOnlyCount++
		}
		for _, parent := range source.Parents(index) {
			if in.isPeerHead[source.Table[parent]] {
				t.hasChild[source.Table[parent]] = true
			}
		}
		for _, operation := range source.Blocks[index].Operations {
			for _, version := range operation.Supersedes {
				t.superseded = append(t.superseded, t.hashVersion(operation.Key, version))
			}
		}
		return len(t.superseded) < maxSupersededCount
	})
	slices.Sort(t.superseded)
	t.isComplete = in.plan.storesDifference && !in.peerLacksBase && readCount == positions.Len()
	return cmp.Or(err, readError)
}
