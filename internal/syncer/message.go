package syncer

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

// These do not compile if a list that the other packages build can exceed its message's limit.
const (
	_ = uint(wire.MaxHaveCount - dag.MaxHeadDigests)
	_ = uint(wire.MaxQueryCount - dag.MaxSampleSize)
	_ = uint(wire.MaxQueryCount - snapshot.MaxAskedBlocks)
)

var receivedPackBytes, catchUpStepCount atomic.Uint64

// CountReceived returns the uncompressed size of the packs that all replicas of the process have received, and the number of their
// snapshot chunks and of their calls of Maintain with layers or a large backlog. They tell its memory limit that a catch-up is running.
func CountReceived() (packBytes, stepCount uint64) {
	return receivedPackBytes.Load(), catchUpStepCount.Load()
}

// Message is a decoded frame: a control message, or else a fragment.
type Message struct {
	control  wire.Message
	fragment *transfer.Fragment
	// decodeChunk decodes fragment.Chunk once, on any goroutine.
	decodeChunk func() (*snapshot.Chunk, error)
	// chunk is its result, and hashes are the blocks of fragment.Pack, once Handle has computed them.
	chunk  *snapshot.Chunk
	hashes []block.Hash
	// undecoded is the frame of a fragment that Decode has left to Handle. The message then has nothing else.
	undecoded []byte
	frameSize int
}

// Decode parses a frame, and decompresses the pack that it completes. It may
// run ahead of Handle, on one other goroutine. An error ends the session.
func (s *Session) Decode(now time.Time, frame []byte) (*Message, error) {
	s.recordReceived(now)
	s.sender.Size.AddReceived(len(frame))
	if d := &s.deltas; (d.isAwaitingValues.Load() || d.undecodedCount.Load() > 0) && wire.IsPackFrame(frame) {
		d.undecodedCount.Add(1)
		return &Message{undecoded: frame, frameSize: len(frame)}, nil
	}
	return s.decodeFrame(now, frame)
}

func (s *Session) decodeFrame(now time.Time, frame []byte) (m *Message, err error) {
	m = &Message{frameSize: len(frame)}
	m.control, m.fragment, err = s.receiver.Decode(now, frame)
	if errors.Is(err, pack.ErrUnresolvable) {
		s.deltas.hasUndecodablePack.Store(true)
	}
	if err == nil && m.fragment != nil && m.fragment.Chunk != nil {
		encoded := m.fragment.Chunk
		m.decodeChunk = sync.OnceValues(func() (*snapshot.Chunk, error) { return snapshot.DecodeChunk(encoded) })
		catchUpStepCount.Add(1)
	} else if err == nil && m.fragment != nil && m.fragment.Pack != nil {
		receivedPackBytes.Add(uint64(m.fragment.Pack.RawSize))
	}
	return m, err
}

// resolvePack returns the blocks of the pack that m completes, with their hashes.
func (s *Session) resolvePack(m *Message) (*pack.Pack, error) {
	p, err := s.receiver.Resolve(m.fragment.Pack)
	if err == nil {
		m.hashes = p.Hashes()
	}
	return p, err
}

// String describes the message for a trace. It names the blocks of a pack only after Handle.
func (m *Message) String() string { return m.describe(wire.AbbreviateID) }

func (m *Message) describe(nameID wire.IDNamer) string {
	switch f := m.fragment; {
	case m.undecoded != nil:
		return "Fragment, postponed"
	case f == nil:
		return wire.Describe(m.control, nameID)
	case m.chunk != nil && m.chunk.Target != nil:
		return fmt.Sprintf("Target blocks=%d", m.chunk.Target.BlockCount)
	case m.chunk != nil:
		return fmt.Sprintf("Chunk versions=%d", len(m.chunk.Versions))
	case f.Pack == nil:
		return "Fragment"
	default:
		ids := make([]block.ID, len(m.hashes))
		for i, hash := range m.hashes {
			ids[i] = hash.ID()
		}
		if f.Pack.IsCompact {
			return fmt.Sprintf("Pack bases=%d blocks=%s", len(f.Pack.Bases), wire.DescribeIDs(ids, nameID))
		}
		return "Pack blocks=" + wire.DescribeIDs(ids, nameID)
	}
}
