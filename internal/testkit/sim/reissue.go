package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// destroyWrite damages both copies of a write that no peer has. Only that write may be lost: the node must reissue the later ones.
func (s *scenario) destroyWrite() {
	const markerBytes = 32
	n := s.chooseDamagedNode()
	if n == nil || n.observed.isDamaged || !n.isReady() {
		return
	}
	// No time passes until the kill, so neither a peer nor a checkpoint gets these blocks.
	first := len(s.model.blocks)
	s.writeBlocks(n, 1, 200)
	second := len(s.model.blocks)
	s.writeBlocks(n, s.drawInt(1, 30), 200)
	if second != first+1 || len(s.model.blocks) == second || !n.isReady() || s.model.blocks[first].operations[0].Deleted {
		return
	}
	marker := s.model.blocks[first].operations[0].Value[:markerBytes]
	n.restartDelay = s.drawFaultDuration()
	n.crashNow(crashPowerLoss)
	for _, name := range slices.Sorted(maps.Keys(listFileSizes(n.disk, dataDirectory))) {
		for !strings.HasPrefix(name, indexDirectory) && s.err == nil {
			content, _ := n.disk.UnsafeGetFileDataBuffer(name) // The file was just listed.
			offset := bytes.Index(content, marker)
			if offset < 0 {
				break
			}
			s.corruptStore(n, name, int64(offset))
		}
	}
	s.counts[countDestroyedWrite]++
	s.hasLostDisk, s.model.reissuable = true, slices.Clone(s.model.blocks[second:])
	n.observed.unreplicatedWrites = slices.DeleteFunc(n.observed.unreplicatedWrites, func(write acknowledgedWrite) bool { return write.block.index >= uint(first) })
	n.observed.historyByReceiver = nil
}

// acceptReissue sets the submission of a block that no client wrote, if it repeats operations of a block in m.reissuable.
// It may supersede only its author's versions and the original's ancestors.
func (m *model) acceptReissue(added *modelBlock, content *block.Block) error {
	added.author, added.clockMillis, added.superseded = string(content.Author), content.Time, make(map[string][]block.Version)
	for index, operation := range content.Operations {
		key, version := string(operation.Key), content.GetVersion(index, &added.Hash)
		originalIndex := slices.IndexFunc(m.reissuable, func(original *modelBlock) bool {
			return original.author == added.author && slices.ContainsFunc(original.operations, func(candidate store.Operation) bool {
				return string(candidate.Key) == key && candidate.Version.Time == version.Time
			})
		})
		if originalIndex < 0 {
			return fmt.Errorf("block %v writes key %q, and no client has submitted that", added, key)
		}
		original := m.reissuable[originalIndex]
		for _, writer := range m.writers[key] {
			if slices.Contains(operation.Supersedes, writer.findOperation(key).Version) && writer.author != added.author && !original.history.Test(writer.index) {
				return fmt.Errorf("block %v reissues %v, and supersedes the concurrent block %v", added, original, writer)
			}
		}
		// Reads compare the value with the original's.
		repeated := original.findOperation(key)
		repeated.Version = version
		added.operations, added.superseded[key] = append(added.operations, repeated), slices.Clone(operation.Supersedes)
	}
	return nil
}

// compareReissues requires that n shows each write above a destroyed one, or a version by its author that is not older.
func (n *node) compareReissues() error {
	m := n.world.model
	for _, original := range m.reissuable {
		for _, operation := range original.operations {
			key := string(operation.Key)
			if !slices.ContainsFunc(m.writers[key], func(writer *modelBlock) bool {
				return n.observed.visible.Test(writer.index) && writer.author == original.author && writer.findOperation(key).Version.Time >= operation.Version.Time
			}) {
				return fmt.Errorf("I11: %s lacks the write of key %q in block %v, whose parent was destroyed", n.name, key, original)
			}
		}
	}
	return nil
}
