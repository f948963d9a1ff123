package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

func TestKnownFaultCompleteRebuildDiscardsTheDownload(t *testing.T) {
	t.Parallel()
	network, relay, tablet := interruptDownload(t, shortBacklogBlocks)
	stopped := tablet.Replica
	stopped.Close()
	requireNoError(t, stopped.store.Rebuild(t.Context(), func(rebuilt *store.Store) (err error) {
		config, transferError := stopped.config, stopped.TransferReadiness(rebuilt)
		config.Store = rebuilt
		tablet.Replica, err = New(network.now, config)
		return errors.Join(transferError, err)
	}))
	if tablet.State() != StateReady {
		t.Fatalf("State = %v after the rebuild, expected ready", tablet.State())
	}
	hasKeptChunks := hasChunks(tablet.Status(0))
	network.connect(tablet, relay)
	network.converge(time.Minute, "key/0")
	expectFailure(t, hasKeptChunks, "a rebuild that has lost no block discards the saved chunks")
}
