package keyvalue

import (
	"hash/maphash"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
)

// maxPatchWriters bounds patchWriters. The next patch of an evicted key adds a writer to its document.
const maxPatchWriters = 2 * api.MaxBatchOperations

// patchWriters has the last dot that this process has given each recently patched key. It is never saved, so that
// no restart, restore or copied directory can reuse a dot. Keys may collide, since a document must have the dot for its writer to continue.
type patchWriters struct {
	seed  maphash.Seed
	mutex sync.Mutex
	dots  *simplelru.LRU[uint64, document.Dot]
	// clockJumpCount is that of the last call of getLastDot.
	clockJumpCount uint64
}

func newPatchWriters() *patchWriters {
	dots, _ := simplelru.NewLRU[uint64, document.Dot](maxPatchWriters, nil) // It fails only for a size below 1.
	return &patchWriters{seed: maphash.MakeSeed(), dots: dots}
}

// getLastDot returns zero for an unknown key. A new clockJumpCount ends all writers, since the machine may have been cloned or reverted with its memory.
func (w *patchWriters) getLastDot(key string, clockJumpCount uint64) document.Dot {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if clockJumpCount != w.clockJumpCount {
		w.clockJumpCount = clockJumpCount
		w.dots.Purge()
	}
	dot, _ := w.dots.Get(maphash.String(w.seed, key))
	return dot
}

// replaceDot reports false if key has another dot than expected.
func (w *patchWriters) replaceDot(key string, expected, next document.Dot) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hash := maphash.String(w.seed, key)
	if dot, _ := w.dots.Peek(hash); dot != expected {
		return false
	}
	w.dots.Add(hash, next)
	return true
}
