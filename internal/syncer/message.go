package syncer

import (
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/wire"
)

// These do not compile if a list that the other packages build can exceed its message's limit.
const (
	_ = uint(wire.MaxQueryCount - dag.MaxSampleSize)
	_ = uint(wire.MaxSnapshotHeads - snapshot.MaxHeads)
)

// Message is a decoded frame: a control message, or else a fragment.
type Message struct {
	control  wire.Message
	fragment *fragment
}

// fragment is a received part of a pack or of a snapshot chunk. The last part carries the whole.
type fragment struct {
	frameSize  uint64
	isSnapshot bool
	incoming   *pack.Incoming
	// hashes are the blocks of incoming, once Handle has computed them.
	hashes []block.Hash
	chunk  *snapshot.Chunk
}

// String describes the message for a trace. It names the blocks of a pack only after Handle.
func (m *Message) String() string { return m.describe(wire.AbbreviateID) }

func (m *Message) describe(nameID wire.IDNamer) string {
	switch f := m.fragment; {
	case f == nil:
		return wire.Describe(m.control, nameID)
	case f.chunk != nil:
		return fmt.Sprintf("Chunk keys=%d", len(f.chunk.Keys))
	case f.incoming == nil:
		return "Fragment"
	default:
		ids := make([]block.ID, len(f.hashes))
		for i, hash := range f.hashes {
			ids[i] = hash.ID()
		}
		return "Pack blocks=" + wire.DescribeIDs(ids, nameID)
	}
}
