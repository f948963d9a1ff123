package dag

import (
	"crypto/subtle"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/frontier"
)

// Concurrent blocks settle nothing but themselves, so thousands of heads would need a question each. A request instead
// has digests of groups of its heads. The sender compares those with its own heads, and with the heads of the prefix of
// its log that ends with the peer's newest block. Only the groups that differ need questions.

const (
	// MaxHeadDigests limits the result of DigestHeads.
	MaxHeadDigests = 128
	headsPerDigest = 8
	// prefixSearchBlocks limits how far ListPrefixHeads looks back for recorded heads. It exceeds the blocks of a pack.
	prefixSearchBlocks = 2 * windowBlocks
)

// DigestHeads splits heads into at most maxCount groups by their IDs, and returns the XOR of each group.
func DigestHeads(heads []block.ID, maxCount int) []block.ID {
	return digestGroups(heads, min(1+len(heads)/headsPerDigest, maxCount, MaxHeadDigests))
}

func digestGroups(heads []block.ID, groupCount int) []block.ID {
	digests := make([]block.ID, groupCount)
	for _, id := range heads {
		digest := digests[getGroup(id, groupCount)][:]
		subtle.XORBytes(digest, digest, id[:])
	}
	return digests
}

func getGroup(id block.ID, groupCount int) int { return (int(id[0])<<8 | int(id[1])) % groupCount }

// ListPrefixHeads returns the heads of the first end blocks of log, oldest first. It returns nil if it cannot read them.
func ListPrefixHeads(log Log, end uint64) []store.Head {
	positions := roaring64.New()
	var position uint64
	for probe := end; position == 0 && probe > 0; probe -= min(probe, frontier.PrefixHeadsInterval) {
		recordedEnd, recorded, err := log.ReadPrefixHeads(probe)
		if err != nil || end-probe > prefixSearchBlocks {
			return nil
		}
		if recordedEnd <= end {
			position = recordedEnd
			positions.AddMany(recorded)
		}
	}
	for position < end {
		source, err := log.ReadPack(position, store.DecodeLinks)
		if err != nil {
			return nil
		}
		for ; position < min(end, source.Range().End); position++ {
			for _, parent := range source.Parents(int(position - source.First)) {
				positions.Remove(source.GetPosition(parent))
			}
			positions.Add(position)
		}
	}
	var heads []store.Head
	links, sorted := linkReader{log: log}, positions.ToArray()
	for index, position := range sorted {
		link, err := links.read(sorted[index:])
		if err == nil {
			heads = append(heads, store.Head{Position: position, Link: link})
		} else if !errors.Is(err, store.ErrPruned) {
			return nil
		}
	}
	return heads
}

// ListIDs returns the IDs of heads.
func ListIDs(heads []store.Head) []block.ID {
	ids := make([]block.ID, len(heads))
	for index, head := range heads {
		ids[index] = head.Hash.ID()
	}
	return ids
}

// matchHeadDigests marks the blocks that Request.HeadDigests prove to be stored.
func (p *Plan) matchHeadDigests() {
	digests := p.headDigests
	if p.headDigests = nil; p.exact || len(digests) == 0 {
		return
	}
	var prefixEnd uint64
	if !p.stored.IsEmpty() {
		prefixEnd = min(p.stored.Maximum()+1, p.view.End)
	}
	if !p.matchGroups(p.view.Heads, digests) && prefixEnd > 0 && prefixEnd < p.view.End {
		p.matchGroups(ListPrefixHeads(p.log, prefixEnd), digests)
	}
}

// matchGroups marks the heads of each group that has the peer's digest, and reports whether all groups have.
func (p *Plan) matchGroups(heads []store.Head, digests []block.ID) bool {
	own := digestGroups(ListIDs(heads), len(digests))
	for _, head := range heads {
		if group := getGroup(head.Hash.ID(), len(digests)); own[group] == digests[group] {
			p.markStored(head.Position)
		}
	}
	return slices.Equal(own, digests)
}
