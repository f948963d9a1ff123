package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
)

// salvage describes the writes of the one node that a simulation damages.
type salvage struct {
	// node is nil until it has salvaged its store.
	node *node
	// recoverable are the blocks that every relay had at the first unfinished salvage, or else every other node.
	recoverable *bitset.BitSet
	// destroyed is the block of destroyWrite, or nil.
	destroyed *modelBlock
	// invisible are the intact writes that the node has had to carry.
	invisible       []*modelBlock
	hasReportedLoss bool
	// abandoned are the destroyed and the carried blocks that checkOwnWrites has accepted.
	abandoned bitset.BitSet
}

// destroyWrite damages both copies of a write that no peer has, which may be the last. Only that write may be lost: the node must carry the later ones.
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
	if s.drawBool(0.7) {
		s.writeBlocks(n, s.drawInt(1, 30), 200)
	}
	// A refused write may have left only the block that joins the heads.
	if second != first+1 || !n.isReady() || len(s.model.blocks[first].operations) == 0 || s.model.blocks[first].operations[0].Deleted {
		return
	}
	// The end of a value is random. Its start recurs in other values of the key, which must stay intact.
	value := s.model.blocks[first].operations[0].Value
	marker := value[len(value)-markerBytes:]
	n.restartDelay = s.drawFaultDuration()
	n.crashNow(crashPowerLoss)
	for _, name := range slices.Sorted(maps.Keys(listFileSizes(n.disk, dataDirectory))) {
		for !isInStoreDirectory(name, layout.IndexDirectoryName) && s.err == nil {
			content, _ := n.disk.UnsafeGetFileDataBuffer(name) // The file was just listed.
			offset := bytes.Index(content, marker)
			if offset < 0 {
				break
			}
			s.corruptStore(n, name, int64(offset))
		}
	}
	s.counts[countDestroyedWrite]++
	s.hasLostDisk, s.model.salvage.destroyed, s.model.salvage.invisible = true, s.model.blocks[first], slices.Clone(s.model.blocks[second:])
	n.observed.historyByReceiver = nil
	// These bytes were chosen, so they excuse the loss of no other write.
	maps.DeleteFunc(n.observed.copyDamage.isDestroyed, func(hash block.Hash, _ bool) bool { return hash != s.model.blocks[first].Hash })
}

// recordSalvage runs when n starts with a salvaged store. It will serve only once it has all that the holders have now.
func (n *node) recordSalvage() {
	w := n.world
	if w.model.salvage.node == n && n.observed.isCatchingUp {
		return
	}
	holders := slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return other == n })
	if slices.ContainsFunc(holders, func(other *node) bool { return other.isRelay }) {
		holders = slices.DeleteFunc(holders, func(other *node) bool { return !other.isRelay })
	}
	recoverable := holders[0].observed.visible
	for _, holder := range holders {
		recoverable = recoverable.Intersection(holder.observed.visible)
	}
	w.model.salvage.node, w.model.salvage.recoverable = n, recoverable
}

// countUnrecoverable returns how many of blocks the salvaged node neither shows nor can be sure to get.
func (s *salvage) countUnrecoverable(blocks *bitset.BitSet) uint {
	return blocks.DifferenceCardinality(s.recoverable.Union(s.node.observed.visible))
}

// showsWrite reports whether n has the writes of original. A purge is never carried.
func (n *node) showsWrite(original *modelBlock) bool {
	return original.isPurge() || n.hasWritesOf(original, n.observed.visible)
}

// hasWritesOf reports whether history, which is that of n, carries or supersedes each version of original.
// A doubtful version needs no block in history, so a read decides for it.
func (n *node) hasWritesOf(original *modelBlock, history *bitset.BitSet) bool {
	m := n.world.model
	return !slices.ContainsFunc(original.operations, func(operation store.Operation) bool {
		v := m.getKey(string(operation.Key)).byVersion[operation.Version]
		if v != nil && (containsAny(history, v.adders) || containsAny(history, v.superseders) || n.observed.shown.ever[v]) {
			return false
		}
		if n.process == nil || n.process.store == nil || !n.findDoubtfulBlocks().Test(original.index) {
			return true
		}
		live, err := n.process.store.FindVersions(operation.Key)
		shown := listVersions(live)
		return err != nil || v != nil && !slices.Contains(shown, v.Version) && (len(v.superseders) == 0 || len(shown) > 0 && shown[0].Compare(v.Version) < 0)
	})
}

// countDestroyedUnacknowledged returns how many of n's writes that failed or met a crash have lost both copies to the faults, and are
// not visible. Such a write may have been saved, and its record does not say whether it was acknowledged, so n may report it as lost.
func (n *node) countDestroyedUnacknowledged() (count uint64) {
	for _, write := range n.world.model.unacknowledged {
		shown := n.world.model.byHash[write.Hash]
		if write.author == n.name && n.observed.copyDamage.isDestroyed[write.Hash] && (shown == nil || !n.observed.visible.Test(shown.index)) {
			count++
		}
	}
	return count
}

// checkOwnWrites runs when n starts to serve. A salvaged node must show each acknowledged write that it
// still stores or that no other node has, unless the faults have destroyed both copies. It must then report the loss, and only then.
func (n *node) checkOwnWrites() {
	w, salvage, observed := n.world, &n.world.model.salvage, &n.observed
	if salvage.node != n {
		return
	}
	n.dropReplicatedWrites()
	var missingCount, replacedCount uint64
	for _, write := range observed.unreplicatedWrites {
		switch {
		case observed.visible.Test(write.block.index):
		case observed.copyDamage.isDestroyed[write.block.Hash] && (write.block == salvage.destroyed || !n.showsWrite(write.block)):
			if missingCount++; w.model.doubtful.Test(write.block.index) {
				replacedCount++
			}
		case n.showsWrite(write.block):
			salvage.invisible = append(salvage.invisible, write.block)
		default:
			w.failf("own writes: %s serves without its acknowledged block %v, of which no two copies were destroyed", n.name, write.block)
		}
	}
	for _, b := range w.model.blocks {
		if b.author != n.name || observed.visible.Test(b.index) || n.showsWrite(b) {
			continue
		}
		// A count can cover a doubtful block that is not visible, which is then stored without being staged.
		if isStored, _ := n.process.store.IsStored(b.Ref()); isStored && !n.findDoubtfulBlocks().Test(b.index) {
			w.failf("own writes: %s serves while its block %v is staged", n.name, b)
		}
	}
	loss := n.process.store.GetLoss()
	// The hash of a destroyed block is gone, so a clone's block with its dot passes for it. The outbox keeps the hash of the last one.
	if loss.LostCount < max(missingCount-replacedCount, min(missingCount, 1)) {
		w.failf("loss report: %s serves without %d destroyed writes, and reports %d", n.name, missingCount, loss.LostCount)
	}
	if loss.LostCount > n.countDestroyedUnacknowledged() && salvage.countUnrecoverable(observed.everVisible) == 0 && !salvage.hasReportedLoss {
		w.failf("loss report: %s reports %d lost blocks, and every block that it had shown is recoverable", n.name, loss.LostCount)
	}
	salvage.hasReportedLoss = loss.LostCount > 0
	// No node can get the blocks that were destroyed or carried, or their descendants.
	abandoned := &bitset.BitSet{}
	for index := range observed.replicatedAsState.Difference(observed.visible).EachSet() {
		abandoned.SetTo(index, !n.hasOtherHolder(w.model.blocks[index]))
	}
	observed.unreplicatedWrites = slices.DeleteFunc(observed.unreplicatedWrites, func(write acknowledgedWrite) bool {
		return abandoned.SetTo(write.block.index, !observed.visible.Test(write.block.index)).Test(write.block.index)
	})
	// The write of destroyWrite may have failed with an unknown outcome, so that it is not among the acknowledged ones.
	if b := salvage.destroyed; b != nil && !observed.visible.Test(b.index) && !n.hasOtherHolder(b) {
		abandoned.Set(b.index)
	}
	salvage.abandoned.InPlaceUnion(abandoned)
	for _, b := range w.model.blocks {
		if b.history.IntersectionCardinality(abandoned) > 0 {
			observed.everVisible.Clear(b.index)
		}
	}
}

// awaitsOnlyAbandoned reports whether n has missing blocks, and their author has given up each of them.
// No other node is told of that, so the descendants stay staged until an operator drops them.
func (n *node) awaitsOnlyAbandoned() bool {
	m, missing := n.world.model, n.process.store.Tips().Missing
	return n != m.salvage.node && len(missing) > 0 && !slices.ContainsFunc(missing, func(entry store.MissingBlock) bool {
		b := m.byHash[entry.Hash]
		return b == nil || !m.salvage.abandoned.Test(b.index)
	})
}

// acceptCarrier sets the submission of a block that repeats operations of a client's write. It may supersede only versions
// that the original supersedes, or that are superseded already.
func (m *model) acceptCarrier(added *modelBlock, content *block.Block) error {
	added.author, added.hasOrigin = string(content.Author), true
	m.carrierCount++
	for index, operation := range content.Operations {
		key, version := m.getKey(string(operation.Key)), content.GetVersion(index, &added.Hash)
		original := m.submitted[version.HashPrefix]
		// The index has the author of a delete apart from its entry, so damage can destroy only the author.
		lacksAuthor := added.author == "" && operation.Deleted && m.salvage.node != nil
		if lacksAuthor {
			key.getVersion(version).mayLackAuthor, added.author = true, original.author
		}
		if original.author != added.author || !slices.ContainsFunc(original.operations, func(other store.Operation) bool {
			return string(other.Key) == key.name && other.Version == version
		}) {
			return fmt.Errorf("carrier: block %v has version %v of key %q by %q, which no client has submitted", added, version, key.name, added.author)
		}
		for _, superseded := range operation.Supersedes {
			if known := key.byVersion[superseded]; (known == nil || len(known.superseders) == 0) && !slices.Contains(original.shown[key.name], superseded) {
				return fmt.Errorf("carrier: block %v supersedes version %v of key %q, which is concurrent with its original", added, superseded, key.name)
			}
		}
		added.operations = append(added.operations, original.findOperation(key.name)) // Reads compare the value with the original's.
	}
	return nil
}

// compareCarriedWrites requires that n shows each write above a destroyed or unreachable block.
func (n *node) compareCarriedWrites() error {
	for _, original := range n.world.model.salvage.invisible {
		if !n.showsWrite(original) {
			return fmt.Errorf("I11: %s lacks a write of block %v, whose parent was destroyed", n.name, original)
		}
	}
	return nil
}
