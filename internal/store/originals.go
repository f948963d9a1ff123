package store

import (
	"errors"
	"hash/maphash"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// originalOperations recognizes the reissues of some blocks by their key, content and times, which a reissue keeps. The author and
// the time alone cannot tell them from the device's writes that were made while those blocks were hidden, and so are concurrent with them.
type originalOperations struct {
	// digests has each operation's digest, and its exclusive or with the block's writer.
	digests map[uint64]bool
}

var operationSeed = maphash.MakeSeed()

func digestOperation(key []byte, blockTime, time uint64, isDeleted bool, value []byte) uint64 {
	return maphash.Comparable(operationSeed, struct {
		key, blockTime, time, value uint64
		isDeleted                   bool
	}{maphash.Bytes(operationSeed, key), blockTime, time, maphash.Bytes(operationSeed, value), isDeleted})
}

func (o *originalOperations) addBlock(original *block.Block) {
	if o.digests == nil {
		o.digests = make(map[uint64]bool)
	}
	for i, operation := range original.Operations {
		digest := digestOperation(operation.Key, original.Time, original.GetVersion(i, &block.Hash{}).Time, operation.Deleted, operation.Value)
		o.digests[digest], o.digests[digest^uint64(original.Dot.Writer)] = true, true
	}
}

// findOriginal reports whether the live version entry of key repeats an added operation, and whether writer has written that.
func (o *originalOperations) findOriginal(key []byte, entry Entry, blockTime uint64, value []byte, writer block.Writer) (found, isOfWriter bool) {
	digest := digestOperation(key, blockTime, entry.Version.Time, entry.Deleted, value)
	return o.digests[digest], o.digests[digest^uint64(writer)]
}

// readBlockTime returns the time of the block of entry. If that cannot be read, it returns the time of the version, which is usually the same.
func (s *Store) readBlockTime(entry Entry) (uint64, error) {
	if entry.IsInstalled() {
		return entry.Version.Time, nil
	}
	source, err := s.ReadPack(entry.Position, mergelog.DecodeKeys)
	if errors.Is(err, ErrPruned) || errors.Is(err, ErrDamaged) {
		return entry.Version.Time, nil
	} else if err != nil {
		return 0, err
	}
	return source.Blocks[entry.Position-source.First].Time, nil
}
