package frontier

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// Head is a merged block without a merged child.
type Head struct {
	Position uint64
	block.Link
}

// ListHashes returns the hash of each head.
func ListHashes(heads []Head) []block.Hash {
	hashes := make([]block.Hash, len(heads))
	for i, head := range heads {
		hashes[i] = head.Hash
	}
	return hashes
}

// ListLinks returns the hash and the dot of each head.
func ListLinks(heads []Head) []block.Link {
	links := make([]block.Link, len(heads))
	for i, head := range heads {
		links[i] = head.Link
	}
	return links
}

// ListRefs returns the ID and the dot of each head.
func ListRefs(heads []Head) []block.Ref { return block.ListRefs(ListLinks(heads)) }

// Version 1 of the store has no dots, so they follow the positions and hashes as a list of their own.

func appendHeads(buffer []byte, heads []Head) []byte {
	return appendHeadDots(appendHeadHashes(buffer, heads), heads)
}

func readHeads(reader *codec.Reader) []Head {
	heads := readHeadHashes(reader)
	readHeadDots(reader, heads)
	return heads
}

func appendHeadHashes(buffer []byte, heads []Head) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(heads)))
	for _, head := range heads {
		buffer = append(codec.AppendUints(buffer, head.Position), head.Hash[:]...)
	}
	return buffer
}

func readHeadHashes(reader *codec.Reader) []Head {
	heads := make([]Head, reader.Count(reader.Len()))
	for i := range heads {
		heads[i].Position = reader.Uint()
		reader.Fill(heads[i].Hash[:])
	}
	return heads
}

func appendHeadDots(buffer []byte, heads []Head) []byte {
	for _, head := range heads {
		buffer = head.Dot.Append(buffer)
	}
	return buffer
}

func readHeadDots(reader *codec.Reader, heads []Head) {
	for i := range heads {
		heads[i].Dot = block.ReadDot(reader)
	}
}

func appendRefs(buffer []byte, refs []block.Ref) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(refs)))
	for _, ref := range refs {
		buffer = ref.Dot.Append(append(buffer, ref.ID[:]...))
	}
	return buffer
}

func readRefs(reader *codec.Reader) []block.Ref {
	refs := make([]block.Ref, reader.Count(reader.Len()))
	for i := range refs {
		reader.Fill(refs[i].ID[:])
		refs[i].Dot = block.ReadDot(reader)
	}
	return refs
}
