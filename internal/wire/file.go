package wire

import "crypto/sha256"

// MaxFileOffset limits the sizes and offsets of the file messages, so that their sums cannot overflow.
const MaxFileOffset = 1 << 40

// FileRequest asks for a range of a stored file: its content, followed by its hash list.
// The replies come in the order of the requests. Each is a run of FileData, which a FileRefused may end early.
type FileRequest struct {
	// ID and Size are those of a files.Ref.
	ID             [sha256.Size]byte
	Size           uint64
	Offset, Length uint64
	// IsDamageReport says that the bytes at Offset have failed their hash. The peer checks its copy, and sends no reply.
	IsDamageReport bool
}

func (m *FileRequest) listFields() []field {
	return []field{
		{1, "id", idValue{target: m.ID[:]}},
		{2, "size", makeBoundedUint(&m.Size, MaxFileOffset)},
		{3, "offset", makeBoundedUint(&m.Offset, MaxFileOffset)},
		{4, "length", makeBoundedUint(&m.Length, MaxFileOffset)},
		{5, "damage-report", makeBool(&m.IsDamageReport)},
	}
}

// FileData continues the reply to the oldest unfinished FileRequest. Other messages may come between two of them.
type FileData struct {
	noFields
	Data []byte
}

func (m *FileData) appendBody(frame []byte) []byte { return append(frame, m.Data...) }

func (m *FileData) parseBody(body []byte) error {
	m.Data = body
	return nil
}

// FileRefused replaces the rest of the reply to the oldest unfinished FileRequest. The sender lacks the file, or cannot read it.
type FileRefused struct{ noFields }
