package frontier

import (
	"cmp"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A confirmation lasts until its holder is known to have lost the blocks. A higher OutboxEntry.Revision then withdraws it.

// Withdraw returns the next revision of e, without the confirmations for which isVoid holds. It returns e if there are none.
func (e OutboxEntry) Withdraw(isVoid func(Confirmation) bool) OutboxEntry {
	next := e
	if e.Relay.Count > 0 && isVoid(e.Relay) {
		next.Relay = Confirmation{}
	}
	if e.Peer.Count > 0 && isVoid(e.Peer) {
		next.Peer = next.Relay
	}
	if next != e {
		next.Revision++
	}
	return next
}

// HasWithdrawal reports whether an unconfirmed entry has had a confirmation withdrawn.
func (o Outbox) HasWithdrawal() bool {
	return slices.ContainsFunc(o, func(e OutboxEntry) bool { return e.Revision > 0 && !e.IsConfirmed(false) })
}

// FindNewestConfirmed returns the index of the last entry with a confirmed block, or -1. Its holder has the blocks of the earlier entries too.
func (o Outbox) FindNewestConfirmed() int {
	for index, entry := range slices.Backward(o) {
		if entry.Peer.Count > 0 && entry.Last.ID != (block.ID{}) {
			return index
		}
	}
	return -1
}

// isFullyWithdrawn reports whether o has lost its last confirmation. That of a truncated entry does not count, since later writers may be evicted.
func (o Outbox) isFullyWithdrawn() bool {
	return o.HasWithdrawal() && !slices.ContainsFunc(o, func(e OutboxEntry) bool { return e.Peer.Count > 0 && !e.IsTruncated })
}

// NeedsEarlierWithdrawal reports whether the outbox has lost its last confirmation, and the writes before its own still count as replicated.
func (r *Replication) NeedsEarlierWithdrawal() bool {
	return !r.hasEarlierWithdrawal && r.Outbox.isFullyWithdrawn()
}

// MakeEarlierWritesMutation returns the mutation that sets Replication.EarlierCount to count, until the next confirmation.
func MakeEarlierWritesMutation(count uint64) mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.EarlierWrites, Value: codec.AppendUints(nil, count)}
}

// confirmEarlierWrites ends their withdrawal if next, the outbox that is about to replace r.Outbox, has a confirmed block.
func (r *Replication) confirmEarlierWrites(next Outbox) {
	if r.hasEarlierWithdrawal && !next.isFullyWithdrawn() {
		r.EarlierCount, r.hasEarlierWithdrawal = 0, false
		r.evicted = append(r.evicted, mergelog.Mutation{Key: keyspace.EarlierWrites})
	}
}

// WithDefaultHolder returns e with name as the holder of each confirmation of at most count blocks that has none. isRelay is the role of name.
func (e OutboxEntry) WithDefaultHolder(name string, isRelay bool, count uint64) OutboxEntry {
	lacksHolder := func(c Confirmation) bool { return c.Holder == "" && c.Count > 0 && c.Count <= count }
	if lacksHolder(e.Peer) {
		e.Peer.Holder = name
	}
	if isRelay && lacksHolder(e.Relay) {
		e.Relay.Holder = name
	}
	return e
}

// WithHolder returns e with name as the holder of the confirmations that have risen since previous.
func (e OutboxEntry) WithHolder(name string, previous OutboxEntry) OutboxEntry {
	if e.Peer.Count > previous.Peer.Count {
		e.Peer.Holder = name
	}
	if e.Relay.Count > previous.Relay.Count {
		e.Relay.Holder = name
	}
	return e
}

// appendHolders appends the revisions and the holders, which earlier releases neither write nor read.
func (o Outbox) appendHolders(buffer []byte) []byte {
	for _, e := range o {
		if e.Revision > 0 || e.Peer.Holder != "" || e.Relay.Holder != "" {
			buffer = codec.AppendUints(buffer, uint64(e.GetWriter()), e.Revision)
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, []byte(e.Peer.Holder)), []byte(e.Relay.Holder))
		}
	}
	return buffer
}

// readHolders applies a result of appendHolders to o, which no view may share yet.
func (o Outbox) readHolders(reader *codec.Reader) {
	readName := func() string { return string(reader.Next(reader.Count(reader.Len()))) }
	for reader.Len() > 0 && reader.Err() == nil {
		index, revision, peer, relay := o.findIndex(block.Writer(reader.Uint())), reader.Uint(), readName(), readName()
		if index >= 0 {
			o[index].Revision, o[index].Peer.Holder, o[index].Relay.Holder = revision, peer, relay
		}
	}
}

// applyHolderChanges lowers the confirmed ends for the withdrawals in next, the outbox that is about to replace r.Outbox.
// It stores changed holders under an index key, since earlier releases refuse a longer checkpoint.
func (r *Replication) applyHolderChanges(next Outbox) {
	isChanged := false
	for index, entry := range next {
		var known OutboxEntry
		if index < len(r.Outbox) {
			known = r.Outbox[index]
		}
		if entry.Revision > known.Revision {
			r.PeerEnd, r.RelayEnd, isChanged = min(r.PeerEnd, next.FindConfirmedEnd(false)), min(r.RelayEnd, next.FindConfirmedEnd(true)), true
		}
		isChanged = isChanged || entry.Peer.Holder != known.Peer.Holder || entry.Relay.Holder != known.Relay.Holder
	}
	if isChanged {
		r.evicted = append(r.evicted, mergelog.Mutation{Key: keyspace.Holders, Value: next.appendHolders(nil)})
	}
}

// MakeWithdrawnMutation returns the mutation that makes ranges unreplicated again. It follows the one that withdraws their
// confirmation. The checkpoint stores its effect, so Load ignores its key.
func MakeWithdrawnMutation(ranges []mergelog.Range) mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.WithdrawnRanges, Value: MakeLocalMutation(joinOldestRanges(ranges)).Value}
}

func (r *Replication) readWithdrawnRanges(reader *codec.Reader) {
	ranges := slices.Clone(r.Unreplicated)
	for reader.Len() > 0 {
		ranges = append(ranges, mergelog.Range{First: reader.Uint(), End: reader.Uint()})
	}
	slices.SortFunc(ranges, func(a, b mergelog.Range) int { return cmp.Compare(a.First, b.First) })
	var disjoint []mergelog.Range
	for _, positions := range ranges {
		disjoint = appendRange(disjoint, positions)
		r.PeerEnd = min(r.PeerEnd, positions.First)
	}
	r.Unreplicated = joinOldestRanges(disjoint)
}
