package snapshot

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// The purger has not merged the carrier, so only the dot of the original shows that it has purged the version.
// With isForked it counts another block under that dot, and knows that by hash.
func TestCollectedPurgeRemovesACarriedVersion(t *testing.T) {
	t.Parallel()
	for _, isForked := range []bool{false, true} {
		purger := openFounder(t, "purger")
		purger.writeBlock(otherWriter, 1, 1, "common", "common")
		holder := purger.copyPruned("holder")
		holder.writeBlock(forkedWriter, 1, 2, "key", "carried")
		if isForked {
			purger.writeBlock(forkedWriter, 1, 2, "key", "other")
		} else {
			purger.pull(holder)
		}
		requireNoError(t, purger.Write(&store.Write{Author: purger.name, Now: time.UnixMilli(10), Operations: []store.Operation{{Key: []byte("key"), Deleted: true}}}))
		purger.purgeAll()
		purger.collectAll()

		original := holder.View().Heads[0]
		holder.mergeBlock(block.Block{
			Dot: block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, Time: 2, Author: []byte("writer"),
			Origin:     &block.Origin{HashPrefix: original.Hash.ID().HashPrefix(), Dot: original.Dot},
			Operations: []block.Operation{{Key: []byte("key"), Value: []byte("carried")}},
		})
		if holder.mergeState(purger, true); holder.hasValue("carried") != isForked {
			t.Errorf("with isForked = %t the versions are %q", isForked, holder.listVersions())
		}
	}
}
