package api

import (
	"encoding/base32"
	"fmt"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// positionPrefix starts a Position, and no CID. The rest encodes the block's ID and its dot.
const positionPrefix = "p1"

var positionEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// FormatPosition returns the Position of a block that has a dot.
func FormatPosition(ref block.Ref) Position {
	return Position(positionPrefix + positionEncoding.EncodeToString(ref.Dot.Append(ref.ID[:])))
}

// ParsePosition is the inverse of FormatPosition.
func ParsePosition(position Position) (ref block.Ref, err error) {
	encoded, _ := positionEncoding.DecodeString(strings.TrimPrefix(string(position), positionPrefix))
	reader := codec.NewReader(encoded)
	reader.Fill(ref.ID[:])
	// Only a well-formed text is reproduced.
	if ref.Dot = block.ReadDot(reader); ref.Dot.IsLegacy() || !ref.Dot.IsValid() || FormatPosition(ref) != position {
		return ref, fmt.Errorf("%w: %.80q is not the position of a write", ErrInvalid, position)
	}
	return ref, nil
}

// ParseBlockID returns the hash in a CID.
func ParseBlockID(id BlockID) (block.Hash, error) {
	hash, err := block.ParseHash(string(id))
	if err != nil {
		return hash, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return hash, nil
}

// ParseWriteRef parses a Position or a BlockID. The latter has no dot.
func ParseWriteRef(text string) (block.Ref, error) {
	if strings.HasPrefix(text, positionPrefix) {
		return ParsePosition(Position(text))
	}
	hash, err := ParseBlockID(BlockID(text))
	return block.Ref{ID: hash.ID()}, err
}
