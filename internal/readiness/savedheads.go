package readiness

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

const (
	maxSavedSessions = 32
	// MaxSavedHeads limits the heads of all those sessions together, and any other list of heads in a Record.
	MaxSavedHeads = 1024
)

// SavedHeads has the heads of one incarnation of a tablet from the end of its last session with each incarnation. A history only grows, so later
// heads may always stand for earlier ones. A nil list stands for the current heads. Its slices are never modified.
type SavedHeads struct {
	// openPeerIDs are the incarnations whose sessions have not ended.
	openPeerIDs []uint64
	// ended is oldest first. defaultHeads precedes it, and covers every other session.
	ended        []endedSession
	defaultHeads []block.Ref
}

type endedSession struct {
	peerID uint64
	heads  []block.Ref
}

func limitHeads(heads []block.Ref) []block.Ref {
	if len(heads) == 0 || len(heads) > MaxSavedHeads {
		return nil
	}
	return heads
}

// OpenSession must be durable before the tablet exchanges a block with the incarnation peerID.
func (h *SavedHeads) OpenSession(peerID uint64) {
	if !slices.Contains(h.openPeerIDs, peerID) {
		h.openPeerIDs = append(slices.Clip(h.openPeerIDs), peerID)
	}
}

// EndSession takes the heads that include all that the session has delivered. It need not be durable.
func (h *SavedHeads) EndSession(peerID uint64, heads []block.Ref) {
	h.openPeerIDs = slices.DeleteFunc(slices.Clone(h.openPeerIDs), func(id uint64) bool { return id == peerID })
	h.ended = slices.DeleteFunc(slices.Clone(h.ended), func(session endedSession) bool { return session.peerID == peerID })
	h.ended = append(h.ended, endedSession{peerID, limitHeads(heads)})
	headCount := 0
	for index, session := range slices.Backward(h.ended) {
		if headCount += len(session.heads); headCount > MaxSavedHeads || len(h.ended)-index > maxSavedSessions {
			h.ended, h.defaultHeads = h.ended[index+1:], session.heads
			return
		}
	}
}

// ListOpenSessions returns the incarnations whose sessions have not ended. The caller must not modify the result.
func (h *SavedHeads) ListOpenSessions() []uint64 { return h.openPeerIDs }

// EndAllSessions takes the heads at a start, which equal those at the end of the previous run.
func (h *SavedHeads) EndAllSessions(heads []block.Ref) {
	for _, peerID := range h.openPeerIDs {
		h.EndSession(peerID, heads)
	}
}

// SetDefault takes the heads at readiness, which cover the sessions that have ended before.
func (h *SavedHeads) SetDefault(heads []block.Ref) { h.ended, h.defaultHeads = nil, limitHeads(heads) }

// FindHeads returns heads that cover the default, and the last session with each of peerIDs.
func (h *SavedHeads) FindHeads(peerIDs ...uint64) []block.Ref {
	if slices.ContainsFunc(peerIDs, func(id uint64) bool { return slices.Contains(h.openPeerIDs, id) }) {
		return nil
	}
	for _, session := range slices.Backward(h.ended) {
		if slices.Contains(peerIDs, session.peerID) {
			return session.heads
		}
	}
	return h.defaultHeads
}

func (h *SavedHeads) appendEncoding(data []byte) []byte {
	data = codec.AppendUints(codec.AppendUints(data, uint64(len(h.openPeerIDs))), h.openPeerIDs...)
	data = codec.AppendUints(appendHeads(data, h.defaultHeads), uint64(len(h.ended)))
	for _, session := range h.ended {
		data = appendHeads(codec.AppendUints(data, session.peerID), session.heads)
	}
	return data
}

func readSavedHeads(reader *codec.Reader) (h SavedHeads) {
	for range reader.Count(reader.Len()) {
		h.openPeerIDs = append(h.openPeerIDs, reader.Uint())
	}
	h.defaultHeads = readHeads(reader)
	for range reader.Count(maxSavedSessions) {
		h.ended = append(h.ended, endedSession{reader.Uint(), readHeads(reader)})
	}
	return h
}

func appendHeads(data []byte, heads []block.Ref) []byte {
	data = codec.AppendUints(data, uint64(len(heads)))
	for _, head := range heads {
		data = head.Dot.Append(append(data, head.ID[:]...))
	}
	return data
}

func readHeads(reader *codec.Reader) (heads []block.Ref) {
	for range reader.Count(MaxSavedHeads) {
		var head block.Ref
		reader.Fill(head.ID[:])
		head.Dot = block.ReadDot(reader)
		heads = append(heads, head)
	}
	return heads
}
