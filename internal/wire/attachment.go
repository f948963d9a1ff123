package wire

import "crypto/sha256"

// MaxAttachmentCount limits the files of an AttachmentQuery.
const MaxAttachmentCount = 256

// FileRef is a files.Ref.
type FileRef struct {
	ID   [sha256.Size]byte
	Size uint64
}

func (m *FileRef) listFields() []field {
	return []field{{1, "id", idValue{target: m.ID[:]}}, {2, "size", makeBoundedUint(&m.Size, MaxFileOffset)}}
}

// AttachmentQuery asks which of Files the peer has. The reply is an AttachmentAnswer.
type AttachmentQuery struct {
	Number uint64
	Files  []FileRef
	// IsOffer says that the sender has Files. A relay fetches those that it lacks.
	IsOffer bool
	// HasAttachments says that the sender stores any.
	HasAttachments bool
	// IsOfCache limits an offer to the files that the relay's state refers to. The relay answers for the others as if it stored them.
	IsOfCache bool
	// UnreferencedMilliseconds is empty, or has an age for each of Files. One above 0 says that the sender, a relay, has the file and has kept it
	// that long without a reference. A relay fetches such a file even without IsOffer, and keeps it for the rest of its retention.
	// If that has ended, it answers as for IsOfCache. A relay that predates the field fetches only an offered file, and restarts its retention.
	UnreferencedMilliseconds []uint64
	// AsksForSecondRelay makes a relay ask its other relays too, for AttachmentAnswer.SecondRelayBits.
	AsksForSecondRelay bool
}

func (m *AttachmentQuery) listFields() []field {
	return []field{
		{1, "number", makeUint(&m.Number)},
		{2, "files", makeStructs(&m.Files, MaxAttachmentCount)},
		{3, "offer", makeBool(&m.IsOffer)},
		{4, "has-attachments", makeBool(&m.HasAttachments)},
		{5, "of-cache", makeBool(&m.IsOfCache)},
		{6, "unreferenced-ms", makeList(&m.UnreferencedMilliseconds, MaxAttachmentCount, makeUint[uint64])},
		{7, "asks-for-second-relay", makeBool(&m.AsksForSecondRelay)},
	}
}

// AttachmentAnswer has one bit in each list for each file of the query with that Number.
type AttachmentAnswer struct {
	Number uint64
	// StoredBits are the files that are durable on the sender. ReplicatedBits are those of them that it has unpinned.
	StoredBits, ReplicatedBits []bool
	// IsSoleRelay says that the sender knows no other relay, and so unpins a file without a second copy.
	IsSoleRelay bool
	// IsDiskFull says that an offered file does not fit.
	IsDiskFull     bool
	HasAttachments bool
	// SecondRelayBits are those of StoredBits that a relay other than the two ends has just confirmed, or whose retention has ended.
	// It is empty unless the query has AsksForSecondRelay, and from a relay that predates that field.
	SecondRelayBits []bool
}

func (m *AttachmentAnswer) listFields() []field {
	return []field{
		{1, "number", makeUint(&m.Number)},
		{2, "stored", makeBits(&m.StoredBits, MaxAttachmentCount)},
		{3, "replicated", makeBits(&m.ReplicatedBits, MaxAttachmentCount)},
		{4, "sole-relay", makeBool(&m.IsSoleRelay)},
		{5, "disk-full", makeBool(&m.IsDiskFull)},
		{6, "has-attachments", makeBool(&m.HasAttachments)},
		{7, "second-relay", makeBits(&m.SecondRelayBits, MaxAttachmentCount)},
	}
}

// AttachmentChange tells a tablet that the answer for a file of an earlier query has changed.
type AttachmentChange struct{ noFields }
