package syncer

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/snapshot"
)

// snapshotMessage has the fields of kindSnapshotTarget and kindSnapshotRange.
//
// A relay that finds a snapshot cheaper ends the tablet's fetch with endSnapshot.
// The tablet sends kindSnapshotOpen with the heads that it needs, and gets
// kindSnapshotTarget, with no heads for a refusal. Each kindSnapshotRange then
// brings chunks. Last, querySnapshot tells which local blocks the target contains.
type snapshotMessage struct {
	target   snapshot.Target
	request  snapshot.Request
	partials []partialOffer
}

func (m *snapshotMessage) append(frame []byte, kind messageKind) []byte {
	if kind == kindSnapshotRange {
		frame = codec.AppendBytes(codec.AppendBytes(frame, m.request.After), m.request.Through)
		return appendPartials(appendIDs(frame, m.request.Base), m.partials)
	}
	frame = codec.AppendUints(append(frame, m.target.Genesis[:]...), m.target.BlockCount, uint64(len(m.target.Heads)))
	for _, hash := range m.target.Heads {
		frame = append(frame, hash[:]...)
	}
	return frame
}

func (m *snapshotMessage) read(reader *codec.Reader, kind messageKind) {
	if kind == kindSnapshotRange {
		m.request.After, m.request.Through = reader.Bytes(), reader.Bytes()
		m.request.Base, m.partials = readIDs(reader, snapshot.MaxHeads), readPartials(reader)
		return
	}
	reader.Fill(m.target.Genesis[:])
	m.target.BlockCount = reader.Uint()
	m.target.Heads = make([]block.Hash, reader.Count(int(min(snapshot.MaxHeads, m.target.BlockCount))))
	for i := range m.target.Heads {
		reader.Fill(m.target.Heads[i][:])
	}
}
