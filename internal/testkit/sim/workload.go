package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	maxDocumentBytes = 200
	// dictionaryEditBytes lets a relay train its dictionary within a run.
	dictionaryEditBytes = 8 << 10
	// segmentBlocks lets a relay seal segments within a run, and a catch-up span several.
	segmentBlocks = 64
)

// formatDocument makes random bytes start like JSON that has much in common with the other values of key, so that relays send them as edits.
func formatDocument(value, key []byte) {
	if len(value) > 0 {
		copy(value, fmt.Sprintf(`{"count":%d,"key":%q,"digest":"%x","data":"`, value[0], key, xxhash.Sum64(key)))
	}
}

// drawOperations returns one to three operations on distinct keys. Keys with low numbers are drawn most often.
func (s *scenario) drawOperations(valueBytes int) []store.Operation {
	var operations []store.Operation
	for range drawElement(s.world, 1, 1, 1, 2, 3) {
		key := fmt.Appendf(nil, "key/%d", s.random.IntN(1+s.random.IntN(s.keyCount)))
		if slices.ContainsFunc(operations, func(other store.Operation) bool { return slices.Equal(other.Key, key) }) {
			continue
		}
		operation := store.Operation{Key: key, Deleted: s.drawBool(max(s.deleteRate, 0.1))}
		if !operation.Deleted {
			operation.Value = make([]byte, s.drawInt(valueBytes/2, valueBytes))
			for i := range operation.Value {
				operation.Value[i] = byte(s.random.Uint32())
			}
			if valueBytes <= maxDocumentBytes && key[len(key)-1] != '1' {
				formatDocument(operation.Value, key)
			}
		}
		operations = append(operations, operation)
	}
	return operations
}

// writeBlocks submits a chain of blocks to a node that serves data, and checks the acknowledgement.
func (s *scenario) writeBlocks(n *node, blockCount, valueBytes int) {
	if !n.isReady() || s.now < n.pausedUntil {
		return
	}
	writes, shown := make([]*store.Write, blockCount), make([]map[string][]block.Version, blockCount)
	for i := range writes {
		writes[i] = &store.Write{Author: n.name, Now: s.getTime().Add(n.clockOffset), Operations: s.drawOperations(valueBytes)}
		shown[i] = recordShownVersions(writes[i])
	}
	p, seen := n.process, n.observed.visible
	var err error
	p.execute(func() {
		hasUsedCounts := n.observed.usesCounts || usesCounts(p.store.GetLatestView())
		err = p.store.Write(writes...)
		// A write that fails or is not acknowledged may still take effect.
		for i, write := range writes {
			clockMillis := uint64(max(0, write.Now.UnixMilli()))
			submitted := submission{n.name, write.Operations, clockMillis, shown[i], hasUsedCounts, s.now}
			s.model.submitted[write.Hash.ID().HashPrefix()] = submitted
			if write.Err != nil || p.hasCrashed {
				s.model.unacknowledged = append(s.model.unacknowledged, &modelBlock{
					submission: submitted, Link: block.Link{Hash: write.Hash}, index: math.MaxInt32, history: seen,
				})
			}
		}
		s.logf("%s: writes %d blocks up to %x: %v", n.name, blockCount, writes[blockCount-1].Hash[:3], err)
	})
	if p.hasCrashed || s.err != nil {
		return
	}
	if err != nil && !errors.Is(err, store.ErrStorage) && !p.isSwitchUnsaved() && (!p.store.HasDamagedIndex() || !n.isExpectedDamage(err)) {
		s.failf("%s fails a write: %w", n.name, err)
	}
	for _, write := range writes {
		written := s.model.byHash[write.Hash]
		if write.Err == nil && (written == nil || !n.observed.visible.Test(written.index) || !written.history.IsSuperSet(seen.Difference(n.findMiscountedBlocks()))) {
			s.failf("%s acknowledged block %x, which is not visible or does not link all that was visible", n.name, write.Hash[:3])
		} else if write.Err == nil {
			n.observed.unreplicatedWrites = append(n.observed.unreplicatedWrites, acknowledgedWrite{written, write.Position, s.now})
			for _, operation := range write.Operations {
				n.observed.shown.addVersion(s.model.getKey(string(operation.Key)).getVersion(operation.Version))
			}
		}
	}
}

// recordShownVersions returns a map in which the conditions of write record the versions that they see.
func recordShownVersions(write *store.Write) map[string][]block.Version {
	shown := make(map[string][]block.Version)
	for i := range write.Operations {
		key := string(write.Operations[i].Key)
		write.Operations[i].Condition = func(live []store.Entry) bool {
			shown[key] = listVersions(live)
			return true
		}
	}
	return shown
}

// addSiblings gives a node more heads than one block can link, as hundreds of offline devices would.
func (s *scenario) addSiblings(n *node) {
	if !n.isReady() || s.now < n.pausedUntil {
		return
	}
	var builder pack.Builder
	var encoder block.Encoder
	parents := []block.Link{drawElement(s.world, n.process.view.Heads...).Link}
	for i := range s.drawInt(block.MaxParents+1, 3*block.MaxParents) {
		key, value := fmt.Appendf(nil, "sibling/%d/%d", s.sequence, i), []byte("offline")
		content := &block.Block{Time: uint64(s.getTime().UnixMilli()), Author: []byte("sibling"), Operations: []block.Operation{{Key: key, Value: value}}}
		content.Dot = block.Dot{Writer: block.NewWriter(s.getTime(), s.random.Uint64()), Sequence: 1}
		hash, err := encoder.HashWithParents(content, parents)
		if err != nil {
			s.failf("hash a sibling: %w", err)
			return
		}
		builder.Add(hash, parents, content)
		s.siblingCount++
		s.model.submitContent(hash, content)
	}
	s.injectBlocks(n, &builder)
}

// injectBlocks gives n blocks that no node of the simulation has written.
func (s *scenario) injectBlocks(n *node, builder *pack.Builder) {
	p := n.process
	p.execute(func() {
		built, err := builder.Build()
		if err == nil {
			_, err = p.store.Ingest(built, nil, s.getTime())
		}
		s.logf("%s: gets foreign blocks: %v", n.name, errors.Join(err, p.store.Sync()))
	})
}

// runWriters submits writes at random times while faults run.
func (s *scenario) runWriters(meanInterval time.Duration) {
	s.schedule(s.drawDuration(0, 2*meanInterval), func() {
		if s.hasEndedFaults {
			return
		}
		s.writeBlocks(drawElement(s.world, s.nodes...), drawElement(s.world, 1, 1, 1, 1, 2, 5), 200)
		s.runWriters(meanInterval)
	})
}
