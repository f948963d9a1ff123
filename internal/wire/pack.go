package wire

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

// MaxPayloadBytes limits the payload of a pack or a snapshot chunk.
const MaxPayloadBytes = pack.MaxRawBytes + 1<<10

// PackStart begins a pack, or a snapshot chunk if HeaderSize is 0. Data and that of the
// following Fragments are the header, and then the payload from Offset on.
type PackStart struct {
	HeaderSize, PayloadSize int
	// Digest is that of the payload, or zero if the receiver should not save a prefix of it.
	Digest block.ID
	Offset int
	// ResumesHeader says that Digest and Offset refer to the header and the payload together.
	ResumesHeader bool
	// IsRepair and IsFill mark the replies to Repair and Fill, which are not part of a fetch.
	IsRepair, IsFill bool
	// IsJournal marks blocks that their author has not merged, and sends without a request.
	IsJournal bool
	Data      []byte
}

// IsResumable reports whether the receiver should save a prefix of the payload.
func (m *PackStart) IsResumable() bool { return m.Digest != block.ID{} }

// CountResumableBytes returns the size of what Digest and Offset refer to.
func (m *PackStart) CountResumableBytes() int {
	if m.ResumesHeader {
		return m.HeaderSize + m.PayloadSize
	}
	return m.PayloadSize
}

func (m *PackStart) listFields() []field {
	return []field{
		{1, "digest", makeID(&m.Digest)},
		{2, "offset", makeBoundedUint(&m.Offset, m.HeaderSize+m.PayloadSize)},
		{3, "repair", makeBool(&m.IsRepair)},
		{4, "fill", makeBool(&m.IsFill)},
		{5, "journal", makeBool(&m.IsJournal)},
		{6, "resumes-header", makeBool(&m.ResumesHeader)},
	}
}

// appendBody gives the sizes no tags, so that a live pack has 5 bytes of framing.
func (m *PackStart) appendBody(frame []byte) []byte {
	frame = codec.AppendUints(frame, uint64(m.HeaderSize), uint64(m.PayloadSize))
	frame = codec.AppendBytes(frame, appendFields(nil, m.listFields()))
	return append(frame, m.Data...)
}

func (m *PackStart) parseBody(body []byte) error {
	reader := codec.NewReader(body)
	m.HeaderSize, m.PayloadSize = reader.Count(pack.MaxStreamHeaderBytes), reader.Count(MaxPayloadBytes)
	tagged := reader.Bytes()
	m.Data = reader.Rest()
	err := parseFields(tagged, m.listFields())
	if size := m.CountResumableBytes(); m.Offset > size || size > MaxPayloadBytes {
		reader.Failf("field offset is %d in %d resumable bytes, expected at most that size and %d", m.Offset, size, MaxPayloadBytes)
	}
	return errors.Join(reader.Err(), err)
}

// Fragment continues a PackStart. Other messages may come between two fragments.
type Fragment struct {
	noFields
	Data []byte
}

func (m *Fragment) appendBody(frame []byte) []byte { return append(frame, m.Data...) }

func (m *Fragment) parseBody(body []byte) error {
	m.Data = body
	return nil
}

// IsPackFrame reports whether frame is a PackStart or a Fragment.
func IsPackFrame(frame []byte) bool {
	return len(frame) > 0 && (frame[0] == GetKind((*PackStart)(nil)) || frame[0] == GetKind((*Fragment)(nil)))
}
