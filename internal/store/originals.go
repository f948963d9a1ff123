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
	visitDigests(original, func(_ []byte, _, digest uint64) {
		o.digests[digest], o.digests[digest^uint64(original.Dot.Writer)] = true, true
	})
}

// visitDigests calls visit with the key, the version's time and the digest of each operation of content.
func visitDigests(content *block.Block, visit func(key []byte, time, digest uint64)) {
	for i, operation := range content.Operations {
		time := content.GetVersion(i, &block.Hash{}).Time
		visit(operation.Key, time, digestOperation(operation.Key, content.Time, time, operation.Deleted, operation.Value))
	}
}

// findOriginal reports whether the live version entry of key repeats an added operation, and whether writer has written that.
func (o *originalOperations) findOriginal(key []byte, entry Entry, blockTime uint64, value []byte, writer block.Writer) (found, isOfWriter bool) {
	return o.findDigest(digestOperation(key, blockTime, entry.Version.Time, entry.Deleted, value), writer)
}

// findDigest is findOriginal for a result of digestOperation.
func (o *originalOperations) findDigest(digest uint64, writer block.Writer) (found, isOfWriter bool) {
	return o.digests[digest], o.digests[digest^uint64(writer)]
}

// maxCachedBlockTimes limits the cache of readBlockTime to a few megabytes.
const maxCachedBlockTimes = 1 << 17

// readBlockTime returns the time of the block of entry. If that cannot be read, it returns the time of the version, which is usually the same.
// cache has the times by log position, since the log caches no pack without its values.
func (s *Store) readBlockTime(entry Entry, cache map[uint64]uint64) (uint64, error) {
	if entry.IsInstalled() {
		return entry.Version.Time, nil
	}
	if time, found := cache[entry.Position]; found {
		return time, nil
	}
	source, err := s.ReadPack(entry.Position, mergelog.DecodeKeys)
	if errors.Is(err, ErrPruned) || errors.Is(err, ErrDamaged) {
		return entry.Version.Time, nil
	} else if err != nil {
		return 0, err
	}
	if len(cache) >= maxCachedBlockTimes {
		clear(cache)
	}
	for i := range source.Blocks {
		cache[source.First+uint64(i)] = source.Blocks[i].Time
	}
	return cache[entry.Position], nil
}
