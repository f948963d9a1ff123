package snapshot

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

// Each pack has one large value among 200 small ones, which are a tenth of its bytes.
func TestEstimateWeighsOperationsByBytes(t *testing.T) {
	t.Parallel()
	const packCount, smallCount, largeBytes = 40, 200, 200 << 10
	for _, isLargeLive := range []bool{false, true} {
		for _, isBatch := range []bool{false, true} {
			opened, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true})
			requireNoError(t, err)
			requireNoError(t, opened.Write(&store.Write{Author: "writer"}))
			random := rand.NewChaCha8([32]byte{})
			for round := range packCount {
				var writes []*store.Write
				for index := range smallCount + 1 {
					operation := store.Operation{Key: fmt.Appendf(nil, "key/%d", index), Value: make([]byte, 64)}
					if index == round {
						operation.Key, operation.Value = []byte("large"), make([]byte, largeBytes)
					}
					if (index == round) == isLargeLive {
						operation.Key = fmt.Appendf(operation.Key, "/%d", round)
					}
					_, _ = random.Read(operation.Value)
					if !isBatch || index == 0 {
						writes = append(writes, &store.Write{Author: "writer"})
					}
					last := writes[len(writes)-1]
					last.Operations = append(last.Operations, operation)
				}
				requireNoError(t, opened.Write(writes...))
			}
			if isCheaper := IsCheaper(opened, store.Range{End: opened.View().End}, 1<<20, func(_ store.Range, size int) int64 { return int64(size) }); isCheaper == isLargeLive {
				t.Errorf("IsCheaper = %v with isLargeLive = %v and isBatch = %v", isCheaper, isLargeLive, isBatch)
			}
			if fits := Fits(opened, 0, packCount*largeBytes/2); fits == isLargeLive || !Fits(opened, opened.View().End+1, 1) {
				t.Errorf("Fits = %v for half of the large values with isLargeLive = %v, or an empty backlog does not fit", fits, isLargeLive)
			}
			requireNoError(t, opened.Close())
		}
	}
}
