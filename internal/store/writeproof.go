package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

const (
	// writeSearchStepKeys is the number of keys that one call of AdvanceWriteSearch visits.
	writeSearchStepKeys = 8192
	// maxWriteSearchNames limits the names that one WriteSearch compares. Each has 32 bits of a hash, so a false match has a probability of at most 2^-16.
	maxWriteSearchNames = 1 << 16
)

// WriteSearch visits all keys for a version of the block Ref, which only a count covers. That count may be a clone's, but a version has the hash.
type WriteSearch struct {
	Ref block.Ref
	// IsFound says that a live version or a name proves the block. IsDone is also set after the last key, and by a live version of another block with its dot.
	IsFound, IsDone bool

	lastKey   []byte
	nameCount int
}

// AdvanceWriteSearch visits the next keys of search in the latest commit. It holds no view between calls.
func (s *Store) AdvanceWriteSearch(search *WriteSearch) (err error) {
	reader, err := s.newKeyReader(search.lastKey)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.close()) }()
	hashPrefix := search.Ref.ID.HashPrefix()
	check := MakeName(block.Version{HashPrefix: hashPrefix}).Check
	hasDot := func(entry Entry) bool { return entry.Dot == search.Ref.Dot && entry.Origin.IsLegacy() }
	for keyCount := 1; !search.IsDone; keyCount++ {
		key, entries, err := reader.scanner.Next()
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(entries, hasDot); index >= 0 || key == nil {
			search.IsFound, search.IsDone = index >= 0 && entries[index].Version.HashPrefix == hashPrefix, true
		} else if search.nameCount < maxWriteSearchNames {
			names := reader.names.ReadNewest(key).Names
			search.nameCount += max(1, len(names)) // A key without names costs a seek too.
			search.IsFound = slices.ContainsFunc(names, func(name Name) bool { return name.Check == check })
			search.IsDone = search.IsFound
		}
		if keyCount == writeSearchStepKeys {
			search.lastKey = bytes.Clone(key)
			break
		}
	}
	return nil
}
