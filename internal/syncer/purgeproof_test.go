package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/store"
)

// writePurge purges the live versions of key, whatever they are. signer may be nil.
func (n *testNode) writePurge(key string, signer purgeproof.Signer) {
	operations := []store.Operation{{Key: []byte(key), Deleted: true, Purged: true}}
	requireNoError(n.network.t, n.store.Write(&store.Write{Author: n.name, Now: n.network.now, Operations: operations, PurgeSigner: signer}))
}

var unprovenSigners = map[string]purgeproof.Signer{
	"no signature":  nil,
	"a tablet":      purgeprooftest.Signer{},
	"another fleet": purgeprooftest.Signer{Fleet: "other", IsRelay: true},
}

func TestUnprovenPurgeBlockFromATabletIsRefused(t *testing.T) {
	t.Parallel()
	for name, signer := range unprovenSigners {
		for _, isRelay := range []bool{false, true} {
			network := newTestNetwork(t)
			receiver, modified := network.addNode("receiver", isRelay), network.addNode("modified", false)
			receiver.write("key", 1)
			modified.copyLog(receiver)
			modified.writePurge("key/0", signer)
			end := network.connect(receiver, modified)
			if network.maintainFor(time.Minute); !receiver.hasKey("key/0") || !errors.Is(errors.Join(end.err, end.peer.err), purgeproof.ErrUnproven) {
				t.Errorf("%s: the connection has ended with %v, expected ErrUnproven and the key", name, end.err)
			}
		}
	}
}

func TestTabletForwardsASignedPurge(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, gateway, tablet := network.addNode("relay", true), network.addNode("gateway", false), network.addNode("tablet", false)
	relay.deleteKey("key")
	tablet.copyLog(relay)
	network.runPurgers(testTombstoneRetention + time.Minute)
	gateway.copyLog(relay)
	network.connect(tablet, gateway)
	network.maintainUntil(time.Minute, "the tablet takes the purge", func() bool { return !tablet.hasKey("key") })
}

// The third release has signed no purge, and a change of CA invalidates the signatures.
func TestUnprovenPurgeComesFromARelayOrDuringARecovery(t *testing.T) {
	t.Parallel()
	for name, signer := range unprovenSigners {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.deleteKey("key")
		relay.writePurge("key", signer)
		relay.write("later", 1)
		link := network.connect(tablet, relay)
		network.converge(time.Minute)
		link.close(nil)
		relay.replaceDisk(StateJoining)
		network.connect(tablet, relay)
		network.converge(time.Minute)
		if relay.hasKey("key") || !relay.hasKey("later/0") {
			t.Errorf("%s: the wiped relay has not taken the purge and the later write", name)
		}
	}
}

func TestInflatedContextErasesNoKey(t *testing.T) {
	t.Parallel()
	for name, signer := range unprovenSigners {
		for _, claimsPurge := range []bool{false, true} {
			network := newTestNetwork(t)
			tablet, modified := network.addNode("tablet", false), network.addNode("modified", false)
			tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "kept")
			tablet.pruneLog()
			for sequence := uint64(1); sequence <= 3; sequence++ {
				modified.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, "other")
			}
			if modified.deleteKey("purged"); claimsPurge {
				modified.writePurge("purged", signer)
			}
			modified.pruneLog()
			modified.disableDownloads()
			network.maintainFor(5 * time.Second) // It collects the marker.
			end := network.connect(tablet, modified)
			network.maintainFor(time.Minute)
			isRefused := errors.Is(errors.Join(end.err, end.peer.err), purgeproof.ErrUnproven)
			if !tablet.hasKey("kept") || isRefused != claimsPurge || tablet.hasKey("other") == claimsPurge {
				t.Errorf("%s, claimsPurge = %t: the tablet has its key: %t, and the connection's error is %v", name, claimsPurge, tablet.hasKey("kept"), end.err)
			}
		}
	}
}

func TestTabletForwardsTheClaimOfACollectedPurge(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, gateway, tablet := network.addNode("relay", true), network.addNode("gateway", false), network.addNode("tablet", false)
	relay.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "key")
	tablet.copyLog(relay)
	relay.deleteKey("key")
	network.runPurgers(testTombstoneRetention + time.Minute)
	gateway.takeStateOf(relay)
	gateway.restart()
	network.connect(tablet, gateway)
	network.maintainUntil(time.Minute, "the tablet takes the purge", func() bool { return !tablet.hasKey("key") })
}
