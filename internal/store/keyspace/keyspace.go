// Package keyspace defines the keys of the index.
package keyspace

import (
	"bytes"
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
)

// The key spaces of the index. Commits change those up to StagedBlock, and those of fills and carriers, as
// mutations; a checkpoint derives Position, Location, State and Names; the value copier writes Value.
const (
	Checkpoint      = "ac" // frontier and first unreplayed segment
	CountOffset     = "ad" // the sum of the context less the length of the log
	Migration       = "ag" // the progress of the migration from an earlier format
	History         = "ah" // the holes of the log
	Dotless         = "ai" // the log position after the blocks with the zero dot
	Fill            = "al" // + end of a hole: its fill
	Outbox          = "ao" // changed rows of the outbox of store format 3
	Purges          = "ap" // the witnesses of the merged and of the collected purges
	Holders         = "aq" // the revisions of those rows, and the peers that have confirmed them
	ConfirmedEnds   = "ar" // the log prefixes that peers have confirmed, up to store format 2
	Staging         = "as" // staging counters
	Corrections     = "at" // the number of state changes that added no log position
	LocalRanges     = "au" // salvaged local writes of one record, up to store format 3
	UnplacedPack    = "av" // + staged pack number: its blocks that store format 3 has kept; the migration removes them
	EvictedRow      = "aw" // + writer: a row that the outbox of store format 3 has evicted
	Context         = "ax" // + writer: its merged blocks
	UnstoredContext = "ay" // + writer: its merged blocks that are not known by hash
	Setting         = "az" // + name: an opaque value of the caller

	PrunedBlock = 'b' // + block ID: a block in a hole that a peer has identified, or a salvaged local one
	Missing     = 'c' // + hash: the first staged pack that waits for it
	PrefixHeads = 'd' // + interval number: the heads of a log prefix
	StagedTip   = 'e' // + hash
	StagedState = 'f' // + staged pack number: which of its blocks are merged
	StagedPack  = 'g' // + staged pack number: the pack
	StagedBlock = 'h' // + block ID: its staged pack

	Position        = 'i'                   // + block ID: log position
	FilledBlock     = 'j'                   // + hash prefix: the position in a fill, and the rest of the block ID
	FilledPack      = 'l'                   // + first position in a fill: the pack
	HoleIndex       = 'm'                   // + stamp of a hole + writer: the writer's count before the hole
	FilledBucket    = 'n'                   // + position in a fill / 256: the ranges of the packs there
	CarryOutcomes   = "oa"                  // + position of a carrier: what its merge did with each version
	CarriedVersion  = "ob"                  // + version + hash of the key: the position and the dot of the carrier that added it
	RepeatedVersion = "oe"                  // + the same: the dots of the later carriers
	SkippedVersion  = "of"                  // + the same: a false count has skipped it, and a peer has proved it superseded
	CarriedOrigins  = "oc"                  // the dots of originals that may merge after their carriers
	CarriedBlock    = "od"                  // + hash prefix of an original: a carrier of it is merged
	PurgedKeys      = "og"                  // + number of a layer file + ID + row: keys that the files up to that one may have, and that a purge has emptied
	Location        = 'p'                   // + last position of a pack: location
	Layers          = 'q'                   // the adopted layer files; + model ID + offset: a part of a model
	State           = index.VersionedPrefix // + key + version: Entry
	Names           = 't'                   // + key + name of a superseded version, or floor
	Value           = index.ValuePrefix     // + key + version: author and value

	ValueEnd = "w" // log position up to which values are copied
)

// Present is the value of a key that carries no data. A nil value is a deletion.
var Present = []byte{}

// MakeBytesKey returns prefix followed by suffix.
func MakeBytesKey(prefix byte, suffix []byte) string { return string(prefix) + string(suffix) }

// MakeIDKey returns prefix followed by a block ID.
func MakeIDKey(prefix byte, id block.ID) string { return MakeBytesKey(prefix, id[:]) }

// MakeNumberKey returns prefix followed by number, in numeric order.
func MakeNumberKey(prefix byte, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte{prefix}, number))
}

// MakeUnplacedKey returns the UnplacedPack key of a staged pack number.
func MakeUnplacedKey(number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(UnplacedPack), number))
}

// AppendKeyPrefix adds one to each byte of key, which frees 0x00 as a terminator
// and keeps the order. UTF-8 never contains 0xff; a bound that does saturates.
func AppendKeyPrefix(buffer []byte, prefix byte, key []byte) []byte {
	buffer = append(buffer, prefix)
	for _, character := range key {
		buffer = append(buffer, min(character, 0xfe)+1)
	}
	return buffer
}

// AppendKeyName appends the common prefix of all versions of key.
func AppendKeyName(buffer []byte, prefix byte, key []byte) []byte {
	return append(AppendKeyPrefix(buffer, prefix, key), 0)
}

// AppendVersionKey appends the index key of one version of key.
func AppendVersionKey(buffer []byte, prefix byte, key []byte, version block.Version) []byte {
	return version.Append(AppendKeyName(buffer, prefix, key))
}

// AppendUserKey appends the key that AppendVersionKey encoded.
func AppendUserKey(buffer, versionKey []byte) []byte {
	for _, character := range versionKey[1 : len(versionKey)-block.VersionBytes-1] {
		buffer = append(buffer, character-1)
	}
	return buffer
}

// CompareIDs gives the order of the results of MakeIDKey.
func CompareIDs(a, b block.ID) int { return bytes.Compare(a[:], b[:]) }
