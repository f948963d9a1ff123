package frontier

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// EarlierWrites is what a store format without a journal has recorded about the local writes. The migration moves it to the journal, and clears it.
// Only a replay modifies its slices.
type EarlierWrites struct {
	// Outbox is that of format 3, oldest first.
	Outbox []OutboxRow
	// PeerEnd and RelayEnd follow a local write that a peer, and one that a relay, has confirmed.
	PeerEnd, RelayEnd uint64
	// Ranges are the local writes from PeerEnd on, in log order. Format 3 may have confirmed more of them, in Outbox.
	Ranges []mergelog.Range
}

// OutboxRow describes the blocks of one writer. Last is zero in the row of the blocks that are known only by position.
type OutboxRow struct {
	Last        block.Ref
	IsTruncated bool
	// Peer is the confirmation of any peer, and Relay that of a relay. They only rise within one Revision.
	Peer, Relay OutboxConfirmation
	Revision    uint64
}

// OutboxConfirmation says that Holder, which may be empty, has Count blocks of a writer. end follows the log position of the last.
type OutboxConfirmation struct {
	Count, end uint64
	Holder     string
}

// MakeClearingMutation returns the mutation that clears EarlierWrites.
func MakeClearingMutation() mergelog.Mutation { return mergelog.Mutation{Key: keyspace.ConfirmedEnds} }

// GetEnd returns the position after the last local write, or 0.
func (e *EarlierWrites) GetEnd() uint64 {
	if len(e.Ranges) == 0 {
		return e.PeerEnd
	}
	return e.Ranges[len(e.Ranges)-1].End
}

// Contains reports whether Ranges has position.
func (e *EarlierWrites) Contains(position uint64) bool {
	index, _ := slices.BinarySearchFunc(e.Ranges, position, func(positions mergelog.Range, position uint64) int {
		if positions.End <= position {
			return -1
		}
		return 1
	})
	return index < len(e.Ranges) && e.Ranges[index].Contains(position)
}

func (e *EarlierWrites) addRange(added mergelog.Range) {
	if last := len(e.Ranges) - 1; last >= 0 && e.Ranges[last].End >= added.First {
		e.Ranges[last].End = max(e.Ranges[last].End, added.End)
	} else {
		e.Ranges = append(e.Ranges, added)
	}
}

func (e *EarlierWrites) advance(peerEnd, relayEnd uint64) {
	e.PeerEnd, e.RelayEnd = max(e.PeerEnd, peerEnd), max(e.RelayEnd, relayEnd)
	if e.Ranges = slices.DeleteFunc(e.Ranges, func(positions mergelog.Range) bool { return positions.End <= e.PeerEnd }); len(e.Ranges) > 0 {
		e.Ranges[0].First = max(e.Ranges[0].First, e.PeerEnd)
	}
}

func (e *EarlierWrites) applyMutation(m mergelog.Mutation) {
	reader := codec.NewReader(m.Value)
	switch m.Key {
	case keyspace.ConfirmedEnds:
		if m.Value == nil {
			*e = EarlierWrites{}
		} else {
			e.advance(reader.Uint(), reader.Uint())
		}
	case keyspace.LocalRanges:
		for reader.Len() > 0 {
			e.addRange(mergelog.Range{First: reader.Uint(), End: reader.Uint()})
		}
	case keyspace.Holders:
		readHolders(reader, e.Outbox)
	case keyspace.Outbox:
		for _, row := range DecodeOutbox(m.Value) {
			e.JoinRow(row)
		}
	}
}

// JoinRow adds what other says about its writer. It modifies Outbox.
func (e *EarlierWrites) JoinRow(other OutboxRow) {
	index := slices.IndexFunc(e.Outbox, func(row OutboxRow) bool { return row.Last.Dot.Writer == other.Last.Dot.Writer })
	if index < 0 {
		index, e.Outbox = len(e.Outbox), append(e.Outbox, other)
	}
	row := &e.Outbox[index]
	if other.IsTruncated && !row.IsTruncated || other.IsTruncated == row.IsTruncated && other.Last.Dot.Sequence > row.Last.Dot.Sequence {
		row.Last, row.IsTruncated = other.Last, other.IsTruncated
	}
	if other.Revision > row.Revision {
		row.Peer, row.Relay, row.Revision = other.Peer, other.Relay, other.Revision
	} else if other.Revision == row.Revision {
		row.Peer, row.Relay = row.Peer.join(other.Peer), row.Relay.join(other.Relay)
	}
	if other.Last.Dot.IsLegacy() {
		e.advance(other.Peer.end, other.Relay.end)
	}
}

func (c OutboxConfirmation) join(other OutboxConfirmation) OutboxConfirmation {
	if other.Count > c.Count || other.Count == c.Count && other.Holder > c.Holder {
		return other
	}
	return c
}

// DecodeOutbox returns the rows of a mutation or a file of format 3.
func DecodeOutbox(encoded []byte) []OutboxRow {
	reader := codec.NewReader(encoded)
	rows := readOutboxRows(reader)
	readHolders(reader, rows)
	return rows
}

func readOutboxRows(reader *codec.Reader) (rows []OutboxRow) {
	for range reader.Count(reader.Len()) {
		var row OutboxRow
		reader.Fill(row.Last.ID[:])
		row.Last.Dot, row.IsTruncated = block.ReadDot(reader), reader.Bool()
		_, _, _, _ = reader.Bool(), reader.Uint(), reader.Uint(), reader.Uint() // They locate the blocks in the log.
		row.Peer, row.Relay = OutboxConfirmation{Count: reader.Uint(), end: reader.Uint()}, OutboxConfirmation{Count: reader.Uint(), end: reader.Uint()}
		rows = append(rows, row)
	}
	return rows
}

func appendOutboxRows(buffer []byte, rows []OutboxRow) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(rows)))
	for _, row := range rows {
		buffer = codec.AppendBool(row.Last.Dot.Append(append(buffer, row.Last.ID[:]...)), row.IsTruncated)
		buffer = codec.AppendUints(buffer, 0, 0, 0, 0, row.Peer.Count, row.Peer.end, row.Relay.Count, row.Relay.end)
	}
	return buffer
}

func readHolders(reader *codec.Reader, rows []OutboxRow) {
	for reader.Len() > 0 && reader.Err() == nil {
		writer, revision, peer, relay := block.Writer(reader.Uint()), reader.Uint(), string(reader.Bytes()), string(reader.Bytes())
		if index := slices.IndexFunc(rows, func(row OutboxRow) bool { return row.Last.Dot.Writer == writer }); index >= 0 {
			rows[index].Revision, rows[index].Peer.Holder, rows[index].Relay.Holder = revision, peer, relay
		}
	}
}
