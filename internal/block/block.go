// Package block defines blocks, their canonical DAG-CBOR encoding, hashes and versions.
package block

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// Versions of the canonical encoding. A block has LegacyFormat exactly if it has no dot.
const (
	Format       = 2
	LegacyFormat = 1
)

// Limits of one block.
const (
	MaxKeyBytes    = 1024
	MaxValueBytes  = 1 << 20
	MaxOperations  = 10_000
	MaxAuthorBytes = 255
	// MaxBytes limits the sum of key and value sizes.
	MaxBytes = 4 << 20
	// MaxParents keeps a block's parent hashes within 8 KiB, which any usable connection carries.
	MaxParents = 256
	// MaxSupersedes limits the superseded versions of all operations together.
	MaxSupersedes = 1 << 17
	// MaxProofBytes limits Block.Proof.
	MaxProofBytes = 4 << 10
	// MaxTime keeps times exact in JSON numbers. Times saturate there: an operation at MaxTime may supersede
	// a version at MaxTime, since that key would otherwise be unwritable.
	MaxTime = 1<<53 - 1
)

// MaxRaisedMillis is how far the releases caf0db8 and 10de175 raised the time of a block above the clock, to 1 ms after a
// version that it superseded. The first release had no limit. No block of theirs records whether its time was raised.
const MaxRaisedMillis = 60_000

// ErrTooLarge marks an exceeded limit. Validate returns it for MaxSupersedes, which a writer cannot check in advance.
var ErrTooLarge = errors.New("input is too large")

// Operation writes one key.
type Operation struct {
	Key     []byte
	Value   []byte
	Deleted bool
	// Purged, which implies Deleted, says that the operation only supersedes tombstones, and leaves no version.
	Purged bool
	// Time is 0 for the block's time, or else a later time, which a superseded version has forced.
	Time uint64
	// Supersedes lists, in ascending order, the live versions of Key that the writer held.
	Supersedes []Version
}

// Block is the content of a block apart from its parents. A join block has only a dot.
type Block struct {
	Dot Dot
	// Time is in Unix milliseconds. The time of each operation exceeds that of every version that it supersedes, below MaxTime.
	Time   uint64
	Author []byte
	// Operations are in ascending key order, one per key.
	Operations []Operation
	// Proof has a relay's signature of the purges among Operations; see package purgeproof.
	Proof []byte
	// Origin is set in a carrier block.
	Origin *Origin
}

// IsJoin reports whether the block only links its parents.
func (b *Block) IsJoin() bool { return b.Time == 0 && len(b.Author) == 0 && len(b.Operations) == 0 }

// GetVersion returns the version that operation index of the block with hash gives to its key.
// For a carrier that is the version of the original, and hash may be nil.
func (b *Block) GetVersion(index int, hash *Hash) Version {
	time := max(b.Time, b.Operations[index].Time)
	if b.IsCarrier() {
		return Version{time, b.Origin.HashPrefix}
	}
	return NewVersion(time, hash)
}

// MayHaveRaisedTime reports whether b.Time is 1 ms after a version that b supersedes, to which earlier releases raised it.
func (b *Block) MayHaveRaisedTime() bool {
	return slices.ContainsFunc(b.Operations, func(operation Operation) bool {
		return len(operation.Supersedes) > 0 && operation.Supersedes[len(operation.Supersedes)-1].Time+1 == b.Time
	})
}

// Size returns the sum of key and value sizes.
func (b *Block) Size() int {
	size := 0
	for i := range b.Operations {
		size += len(b.Operations[i].Key) + len(b.Operations[i].Value)
	}
	return size
}

// Validate checks the limits and the canonical order of b.
func (b *Block) Validate() error {
	switch {
	case !b.Dot.IsValid():
		return fmt.Errorf("block dot %s is invalid", b.Dot)
	case b.IsCarrier() && !b.isValidCarrier():
		return fmt.Errorf("carrier %s has no dot, no operation, a purge, a superseded version at the maximum time, or the invalid origin %s", b.Dot, b.Origin.Dot)
	case b.Time > MaxTime:
		return fmt.Errorf("block time %d exceeds %d", b.Time, uint64(MaxTime))
	case len(b.Author) > MaxAuthorBytes || !utf8.Valid(b.Author):
		return fmt.Errorf("block author is not UTF-8 of at most %d bytes", MaxAuthorBytes)
	case len(b.Operations) > MaxOperations:
		return fmt.Errorf("block has %d operations, limit %d", len(b.Operations), MaxOperations)
	case len(b.Proof) > MaxProofBytes || len(b.Proof) > 0 && (len(b.Operations) == 0 || !b.Operations[0].Purged):
		return fmt.Errorf("block has a proof of %d bytes, which exceeds the limit %d or precedes no purge", len(b.Proof), MaxProofBytes)
	case b.Size() > MaxBytes:
		return fmt.Errorf("block has %d bytes, limit %d", b.Size(), MaxBytes)
	}
	supersedesCount := 0
	for i := range b.Operations {
		operation := &b.Operations[i]
		if i > 0 && bytes.Compare(b.Operations[i-1].Key, operation.Key) >= 0 {
			return fmt.Errorf("key %q is repeated or out of order", operation.Key)
		}
		if err := operation.validate(b); err != nil {
			return fmt.Errorf("operation %d: %w", i, err)
		}
		supersedesCount += len(operation.Supersedes)
	}
	if supersedesCount > MaxSupersedes {
		return fmt.Errorf("%w: block supersedes %d versions, limit %d", ErrTooLarge, supersedesCount, MaxSupersedes)
	}
	return nil
}

func (o *Operation) validate(b *Block) error {
	time := max(b.Time, o.Time)
	switch {
	case o.Time != 0 && (o.Time <= b.Time || o.Time > MaxTime || b.Dot.IsLegacy()):
		return fmt.Errorf("time %d is not valid in a block with time %d and dot %s", o.Time, b.Time, b.Dot)
	case len(o.Key) == 0 || len(o.Key) > MaxKeyBytes || !utf8.Valid(o.Key):
		return fmt.Errorf("key is not UTF-8 of 1 to %d bytes", MaxKeyBytes)
	case len(o.Value) > MaxValueBytes:
		return fmt.Errorf("value has %d bytes, limit %d", len(o.Value), MaxValueBytes)
	case o.Deleted && len(o.Value) > 0:
		return errors.New("tombstone has a value")
	case o.Purged && (!o.Deleted || len(o.Supersedes) == 0 || b.Dot.IsLegacy()):
		return errors.New("purge has a value, supersedes nothing, or is in a block of format 1")
	}
	for i, version := range o.Supersedes {
		if min(version.Time+1, MaxTime) > time || version.Time > time || i > 0 && o.Supersedes[i-1].Compare(version) >= 0 {
			return fmt.Errorf("superseded version %s is out of order or not older than time %d", version, time)
		}
	}
	return nil
}
