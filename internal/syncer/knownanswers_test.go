package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// These tests show bugs of docs/known-issues.md that give a wrong answer. A failed set-up is still an error.

func TestKnownFaultDeviceForgesAnAuthor(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, modified := network.addNode("relay", true), network.addNode("modified", false)
	requireNoError(t, modified.store.Write(&store.Write{Author: "other-tablet", Now: network.now, Operations: []store.Operation{{Key: []byte("forged")}}}))
	network.connect(modified, relay)
	network.maintainFor(5 * time.Second)
	expectFailure(t, !relay.hasKey("forged"), "the relay has merged a write under the name of another device")
}
