package store

import (
	"hash/maphash"

	"github.com/norvane/dagkv/internal/block"
)

// originalOperations recognizes the reissues of some blocks by their key, time and content, which a reissue keeps. The author and
// the time alone cannot tell them from the device's writes that were made while those blocks were hidden, and so are concurrent with them.
type originalOperations struct {
	// digests has each operation's digest, and its exclusive or with the block's writer.
	digests map[uint64]bool
}

var operationSeed = maphash.MakeSeed()

func digestOperation(key []byte, time uint64, isDeleted bool, value []byte) uint64 {
	return maphash.Comparable(operationSeed, struct {
		key, time, value uint64
		isDeleted        bool
	}{maphash.Bytes(operationSeed, key), time, maphash.Bytes(operationSeed, value), isDeleted})
}

func (o *originalOperations) addBlock(original *block.Block) {
	if o.digests == nil {
		o.digests = make(map[uint64]bool)
	}
	for i, operation := range original.Operations {
		digest := digestOperation(operation.Key, original.GetVersion(i, &block.Hash{}).Time, operation.Deleted, operation.Value)
		o.digests[digest], o.digests[digest^uint64(original.Dot.Writer)] = true, true
	}
}

// findOriginal reports whether the live version entry of key repeats an added operation, and whether writer has written that.
func (o *originalOperations) findOriginal(key []byte, entry Entry, value []byte, writer block.Writer) (found, isOfWriter bool) {
	digest := digestOperation(key, entry.Version.Time, entry.Deleted, value)
	return o.digests[digest], o.digests[digest^uint64(writer)]
}
