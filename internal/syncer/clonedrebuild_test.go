package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// keepsUnsentWriteOfClonedAuthor reports whether an author with a pruned log still has its first unsent write after restart and a catch-up.
// The pruned relay counts as many blocks of a clone as the author has, and has purged a later tombstone.
func keepsUnsentWriteOfClonedAuthor(t *testing.T, restart func(*testNode)) bool {
	network := newTestNetwork(t)
	relay, author, clone := network.addNode("relay", true), network.addAuthor(), network.addNode("clone", false)
	relay.writeForeign("parent")
	author.copyLog(relay)
	clone.copyLog(relay)
	author.pruneLog()
	clone.writeAsClone("purged", 2)
	author.writeAsClone("unsent", 2)
	relay.copyLog(clone)
	relay.purgeKey("purged/0")
	relay.purgeKey("purged/1")
	relay.collectPurge()
	restart(author)
	network.connect(author, relay)
	author.waitUntilReady()
	network.maintainFor(2 * time.Minute)
	author.requireLoss(store.Loss{})
	return author.hasKey("unsent/0") && relay.hasKey("unsent/0")
}

func TestPurgeRemovesNoUnsentWriteOfARestartedClonedAuthor(t *testing.T) {
	t.Parallel()
	if !keepsUnsentWriteOfClonedAuthor(t, (*testNode).restart) {
		t.Error("the author or the relay lacks unsent/0")
	}
}

func TestPurgeRemovesNoUnsentWriteOfARebuiltClonedAuthor(t *testing.T) {
	t.Parallel()
	if !keepsUnsentWriteOfClonedAuthor(t, (*testNode).restartWithRebuild) {
		t.Error("the author or the relay lacks unsent/0")
	}
}
