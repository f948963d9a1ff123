package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/ipfs/go-cid"
)

// Hash is the SHA-256 of a block's canonical bytes.
type Hash [32]byte

// ID is the 128-bit prefix of a Hash. Indexes and sync messages name blocks by it.
type ID [16]byte

// cidPrefix is CIDv1, the dag-cbor codec, and a SHA-256 multihash of 32 bytes.
const cidPrefix = "\x01\x71\x12\x20"

// ID returns the prefix of h.
func (h Hash) ID() ID { return ID(h[:16]) }

// CID returns the CIDv1 of the block.
func (h Hash) CID() cid.Cid {
	_, identifier, _ := cid.CidFromBytes(append([]byte(cidPrefix), h[:]...)) // The prefix is constant and valid.
	return identifier
}

// String returns the text form of the CID.
func (h Hash) String() string { return h.CID().String() }

// CompareHashes orders hashes bytewise.
func CompareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// ParseHash parses the text form of a block's CID.
func ParseHash(text string) (Hash, error) {
	identifier, err := cid.Decode(text)
	if err != nil {
		return Hash{}, fmt.Errorf("parse CID %q: %w", text, err)
	}
	return HashFromCID(identifier)
}

// HashFromCID returns the hash in a DAG-CBOR SHA-256 CIDv1.
func HashFromCID(identifier cid.Cid) (Hash, error) {
	digest, found := bytes.CutPrefix(identifier.Bytes(), []byte(cidPrefix))
	if !found || len(digest) != len(Hash{}) {
		return Hash{}, fmt.Errorf("CID %s is not a DAG-CBOR SHA-256 CIDv1", identifier)
	}
	return Hash(digest), nil
}

// VersionBytes is the size of an encoded Version.
const VersionBytes = 16

// Version names one write of a key: the operation's time, then a prefix of its block's hash.
type Version struct {
	Time       uint64
	HashPrefix uint64
}

// NewVersion returns the version of an operation with the given time in the block with hash.
func NewVersion(time uint64, hash *Hash) Version {
	return Version{time, binary.BigEndian.Uint64(hash[:])}
}

// DecodeVersion reads the first VersionBytes of data.
func DecodeVersion(data []byte) Version {
	return Version{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])}
}

// Compare orders versions. The greatest live version of a key is its value.
func (v Version) Compare(other Version) int {
	if v.Time != other.Time {
		return cmp.Compare(v.Time, other.Time)
	}
	return cmp.Compare(v.HashPrefix, other.HashPrefix)
}

// Append appends an encoding whose bytewise order is that of Compare.
func (v Version) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, v.Time), v.HashPrefix)
}

// String returns a text whose bytewise order is that of Compare.
func (v Version) String() string { return hex.EncodeToString(v.Append(nil)) }

// ParseVersion reverses Version.String.
func ParseVersion(text string) (Version, error) {
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) != VersionBytes {
		return Version{}, fmt.Errorf("version %.40q is not %d hexadecimal digits", text, 2*VersionBytes)
	}
	return Version{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])}, nil
}
