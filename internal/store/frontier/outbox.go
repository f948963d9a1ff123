package frontier

import (
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxKeptEntries limits each of three kinds of confirmed entries. Those that only tablets have confirmed still wait for a relay.
// Those that a relay has confirmed expose a clone's longer branch. Truncated ones keep a later salvage from reissuing their blocks again.
const maxKeptEntries = 16

// OutboxEntry describes the blocks that this device has written under one writer. The dots survive a
// rebuild. The log positions do not, and are derived again as the blocks merge.
type OutboxEntry struct {
	// Last is the newest of the blocks. It is zero in the one entry for the blocks that are known
	// only by position: those of format 1, and those that a store of format 2 had written.
	Last block.Ref
	// IsTruncated says that the blocks after Last were destroyed or reissued.
	IsTruncated bool
	// HashedCount is how many of the blocks, from the first, have merged one by one, so that the index has their hashes.
	// It is below the sequence number of Last only after a salvage, when a state merge may stand in for the others.
	HashedCount uint64
	// Positions spans the blocks that are in the log. HasLastBlock says that Last is among them.
	Positions    mergelog.Range
	HasLastBlock bool
	// Peer is what any peer has confirmed, and Relay what a relay has.
	Peer, Relay Confirmation
	// Revision counts the withdrawals. Peer and Relay only rise within one revision.
	Revision uint64
}

// Confirmation is a prefix of the blocks of an OutboxEntry.
type Confirmation struct {
	// Count is the sequence number of its last block.
	Count uint64
	// End follows the log position of its last merged block.
	End uint64
	// Holder is the name of the peer that has confirmed Count. It is empty in the confirmations of earlier releases.
	Holder string
}

func (c Confirmation) join(other Confirmation) Confirmation {
	if other.Count > c.Count || other.Count == c.Count && other.Holder > c.Holder {
		c.Count, c.Holder = other.Count, other.Holder
	}
	c.End = max(c.End, other.End)
	return c
}

// GetWriter returns 0 for the entry whose blocks are known only by position.
func (e OutboxEntry) GetWriter() block.Writer { return e.Last.Dot.Writer }

// GetConfirmation returns Relay if byRelay is set, and otherwise Peer.
func (e OutboxEntry) GetConfirmation(byRelay bool) Confirmation {
	if byRelay {
		return e.Relay
	}
	return e.Peer
}

// IsConfirmed reports whether a peer has all the blocks. With byRelay, that peer must be a relay.
func (e OutboxEntry) IsConfirmed(byRelay bool) bool {
	confirmed := e.GetConfirmation(byRelay)
	if e.GetWriter() == 0 {
		return e.Positions.End > 0 && confirmed.End >= e.Positions.End
	}
	return confirmed.Count >= e.Last.Dot.Sequence
}

// Confirm returns e with a further confirmation.
func (e OutboxEntry) Confirm(confirmed Confirmation, byRelay bool) OutboxEntry {
	e.Peer = e.Peer.join(confirmed)
	if byRelay {
		e.Relay = e.Relay.join(confirmed)
	}
	return e
}

// WithoutPositions returns the part of e that is valid in a rebuilt log.
func (e OutboxEntry) WithoutPositions() OutboxEntry {
	e.Positions, e.HasLastBlock, e.HashedCount, e.Peer.End, e.Relay.End = mergelog.Range{}, false, 0, 0, 0
	return e
}

// Join returns what e and other, an entry of the same writer, say together. The order does not
// matter and a repetition changes nothing, so a salvage may combine whatever records it finds.
func (e OutboxEntry) Join(other OutboxEntry) OutboxEntry {
	if other.IsTruncated && !e.IsTruncated || other.IsTruncated == e.IsTruncated && other.Last.Dot.Sequence > e.Last.Dot.Sequence {
		e.Last, e.IsTruncated, e.HasLastBlock = other.Last, other.IsTruncated, false
	}
	e.HashedCount = max(e.HashedCount, other.HashedCount)
	e.HasLastBlock = e.HasLastBlock || other.HasLastBlock && other.Last == e.Last
	if e.Positions.End == 0 {
		e.Positions.First = other.Positions.First
	}
	e.Positions.End = max(e.Positions.End, other.Positions.End)
	if other.Revision > e.Revision {
		e.Peer, e.Relay, e.Revision = other.Peer, other.Relay, other.Revision
	} else if other.Revision == e.Revision {
		e.Peer, e.Relay = e.Peer.join(other.Peer), e.Relay.join(other.Relay)
	}
	return e
}

// Outbox has an entry for each writer of this device with a block that no relay has confirmed, and for
// the latest other writers. It is ordered oldest first. Views share it, so it is replaced, never modified.
type Outbox []OutboxEntry

// Find returns the entry of writer.
func (o Outbox) Find(writer block.Writer) (entry OutboxEntry, found bool) {
	if index := o.findIndex(writer); index >= 0 {
		return o[index], true
	}
	return OutboxEntry{}, false
}

// IsGivenUp reports whether the block with dot was reissued or reported as destroyed.
func (o Outbox) IsGivenUp(dot block.Dot) bool {
	entry, _ := o.Find(dot.Writer)
	return entry.IsTruncated && dot.Sequence > entry.Last.Dot.Sequence
}

func (o Outbox) findIndex(writer block.Writer) int {
	return slices.IndexFunc(o, func(entry OutboxEntry) bool { return entry.GetWriter() == writer })
}

// Append appends the encoding of o.
func (o Outbox) Append(buffer []byte) []byte { return o.appendHolders(o.appendEntries(buffer)) }

func (o Outbox) appendEntries(buffer []byte) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(o)))
	for _, e := range o {
		buffer = e.Last.Dot.Append(append(buffer, e.Last.ID[:]...))
		buffer = codec.AppendBool(codec.AppendBool(buffer, e.IsTruncated), e.HasLastBlock)
		buffer = codec.AppendUints(buffer, e.HashedCount, e.Positions.First, e.Positions.End, e.Peer.Count, e.Peer.End, e.Relay.Count, e.Relay.End)
	}
	return buffer
}

// ReadOutbox reads what Outbox.Append wrote, up to the end of reader.
func ReadOutbox(reader *codec.Reader) Outbox {
	outbox := readEntries(reader)
	outbox.readHolders(reader)
	return outbox
}

func readEntries(reader *codec.Reader) (outbox Outbox) {
	for range reader.Count(reader.Len()) {
		var e OutboxEntry
		reader.Fill(e.Last.ID[:])
		e.Last.Dot = block.ReadDot(reader)
		e.IsTruncated, e.HasLastBlock, e.HashedCount = reader.Bool(), reader.Bool(), reader.Uint()
		e.Positions = mergelog.Range{First: reader.Uint(), End: reader.Uint()}
		e.Peer, e.Relay = Confirmation{Count: reader.Uint(), End: reader.Uint()}, Confirmation{Count: reader.Uint(), End: reader.Uint()}
		outbox = append(outbox, e)
	}
	return outbox
}

// MakeMutation returns the mutation that joins o with the outbox of a frontier. The checkpoint stores its effect, so Load ignores its key.
func (o Outbox) MakeMutation() mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.Outbox, Value: o.Append(nil)}
}

// Join returns a copy of o that includes entries.
func (o Outbox) Join(entries ...OutboxEntry) Outbox {
	outbox := slices.Clone(o)
	for _, entry := range entries {
		if index := outbox.findIndex(entry.GetWriter()); index >= 0 {
			outbox[index] = outbox[index].Join(entry)
		} else {
			outbox = append(outbox, entry)
		}
	}
	return outbox
}

// join adds entries to the outbox, advances both ends, and evicts the oldest confirmed entries to the index.
func (r *Replication) join(entries ...OutboxEntry) {
	outbox := r.Outbox.Join(entries...)
	r.applyHolderChanges(outbox)
	r.confirmEarlierWrites(outbox)
	r.advance(outbox.FindConfirmedEnd(false), outbox.FindConfirmedEnd(true))
	var peerCount, relayCount, truncatedCount int
	for index := len(outbox) - 2; index >= 0; index-- {
		entry := outbox[index]
		if !entry.IsConfirmed(false) || entry.Positions.End > r.PeerEnd {
			continue
		}
		isOnRelay := entry.IsConfirmed(true) && entry.Positions.End <= r.RelayEnd
		keptCount := &peerCount
		if entry.IsTruncated {
			keptCount = &truncatedCount
		} else if isOnRelay {
			keptCount = &relayCount
		}
		if *keptCount++; *keptCount > maxKeptEntries || isOnRelay && entry.GetWriter() == 0 {
			key := keyspace.MakeEvictedEntryKey(entry.GetWriter())
			r.evicted = append(r.evicted, mergelog.Mutation{Key: key, Value: Outbox{entry}.Append(nil)})
			outbox = slices.Delete(outbox, index, index+1)
		}
	}
	r.Outbox = outbox
}

// FindConfirmedEnd returns the end of the last confirmed block, or an earlier position at which an entry has an unconfirmed one.
// The confirmation of one writer says nothing about another, since a peer may take a forked ancestor for a block that it has pruned.
func (o Outbox) FindConfirmedEnd(byRelay bool) uint64 {
	end, limit := uint64(0), uint64(math.MaxUint64)
	for _, entry := range o {
		confirmedEnd := entry.GetConfirmation(byRelay).End
		if entry.IsConfirmed(byRelay) {
			confirmedEnd = entry.Positions.End
		} else if entry.Positions.End > 0 {
			limit = min(limit, max(confirmedEnd, entry.Positions.First))
		}
		end = max(end, confirmedEnd)
	}
	return min(end, limit)
}

// applyMerge enters the blocks of merged that this device has written, now or before a salvage.
func (r *Replication) applyMerge(merged *mergelog.Pack, isLocal bool) {
	if isLocal {
		r.addOwn(merged.GetBlockLink(merged.Len()-1).Ref(), merged.Range())
		return
	}
	var unmerged []block.Dot
	for _, entry := range r.Outbox {
		// Once the last block is merged, any other with one of these dots is a clone's.
		if entry.GetWriter() != 0 && !entry.HasLastBlock {
			unmerged = append(unmerged, entry.Last.Dot)
		}
	}
	if len(unmerged) == 0 {
		return
	}
	// The blocks enter in log order, so that a confirmed one cannot move PeerEnd past an unconfirmed one of another writer.
	for i, dot := range merged.Dots[merged.ExternalCount:] {
		if slices.ContainsFunc(unmerged, func(last block.Dot) bool { return dot.Writer == last.Writer && dot.Sequence <= last.Sequence }) {
			position := merged.First + uint64(i)
			r.addOwn(merged.GetBlockLink(i).Ref(), mergelog.Range{First: position, End: position + 1})
		}
	}
}

// addOwn enters consecutive blocks of one writer, of which last is the newest.
func (r *Replication) addOwn(last block.Ref, positions mergelog.Range) {
	if last.Dot.IsLegacy() {
		last = block.Ref{}
	}
	known, _ := r.Outbox.Find(last.Dot.Writer)
	added := OutboxEntry{Last: last, Positions: positions, HasLastBlock: true, Revision: known.Revision}
	if last.Dot.Sequence > known.Peer.Count || last.Dot.IsLegacy() {
		r.addUnreplicated(positions)
	} else {
		added = added.Confirm(Confirmation{End: positions.End}, last.Dot.Sequence <= known.Relay.Count)
	}
	if last.Dot.Sequence == known.HashedCount+positions.End-positions.First {
		added.HashedCount = last.Dot.Sequence
	}
	r.join(added)
}

// migrate gives the unconfirmed blocks of an earlier store format, which has no outbox, their entry.
func (r *Replication) migrate() {
	if end := r.FindLocalEnd(math.MaxUint64); end > r.RelayEnd {
		r.join(OutboxEntry{Positions: mergelog.Range{End: end}, Peer: Confirmation{End: r.PeerEnd}, Relay: Confirmation{End: r.RelayEnd}})
	}
}
