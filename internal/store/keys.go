package store

import (
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
)

// The key spaces of the index. Commits change those up to prefixStagedBlock as
// mutations; a checkpoint derives the next three; the value copier writes the rest.
const (
	keyCheckpoint  = "ac" // frontier and first unreplayed segment
	keyHorizon     = "ah" // Horizon
	keyReplication = "ar" // Replication.PeerEnd and RelayEnd
	keyStaging     = "as" // stagingState
	prefixSetting  = "az" // + name: an opaque value of the caller

	prefixPrunedBlock = 'b' // + block ID: a block that is known to be behind the horizon
	prefixMissing     = 'c' // + hash: missingEntry
	prefixPrefixHeads = 'd' // + interval number: the heads of a log prefix
	prefixStagedTip   = 'e' // + hash
	prefixStagedState = 'f' // + staged pack number: stagedPackState
	prefixStagedPack  = 'g' // + staged pack number: the pack
	prefixStagedBlock = 'h' // + block ID

	prefixPosition = 'i'                   // + block ID: log position
	prefixLocation = 'p'                   // + last position of a pack: location
	prefixState    = index.VersionedPrefix // + key + version: Entry
	prefixValue    = index.ValuePrefix     // + key + version: author and value

	keyValueEnd = "w" // log position up to which values are copied
)

// present is the value of a key that carries no data. A nil value is a deletion.
var present = []byte{}

func makeBytesKey(prefix byte, suffix []byte) string { return string(prefix) + string(suffix) }

func makeIDKey(prefix byte, id block.ID) string { return makeBytesKey(prefix, id[:]) }

func makeNumberKey(prefix byte, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte{prefix}, number))
}

// appendKeyPrefix adds one to each byte of key, which frees 0x00 as a terminator
// and keeps the order. UTF-8 never contains 0xff; a bound that does saturates.
func appendKeyPrefix(buffer []byte, prefix byte, key []byte) []byte {
	buffer = append(buffer, prefix)
	for _, character := range key {
		buffer = append(buffer, min(character, 0xfe)+1)
	}
	return buffer
}

func appendKeyName(buffer []byte, prefix byte, key []byte) []byte {
	return append(appendKeyPrefix(buffer, prefix, key), 0)
}

func appendVersionKey(buffer []byte, prefix byte, key []byte, version block.Version) []byte {
	return version.Append(appendKeyName(buffer, prefix, key))
}

// appendUserKey appends the key that appendVersionKey encoded.
func appendUserKey(buffer, versionKey []byte) []byte {
	for _, character := range versionKey[1 : len(versionKey)-block.VersionBytes-1] {
		buffer = append(buffer, character-1)
	}
	return buffer
}

// Entry is one live version of a key, and the operation that wrote it.
type Entry struct {
	Version   block.Version
	Position  uint64
	Operation uint16
	Deleted   bool
}

func (e Entry) appendValue(buffer []byte) []byte {
	operation := uint64(e.Operation) << 1
	if e.Deleted {
		operation |= 1
	}
	return codec.AppendUints(buffer, e.Position, operation)
}

func decodeEntry(versionKey, value []byte) Entry {
	reader := codec.NewReader(value)
	position, operation := reader.Uint(), reader.Uint()
	version := block.DecodeVersion(versionKey[len(versionKey)-block.VersionBytes:])
	return Entry{version, position, uint16(operation >> 1), operation&1 == 1}
}
