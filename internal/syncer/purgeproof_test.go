package syncer

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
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

// A relay that took the purge would pass it on to every node without a signature.
func TestRecoveringNodeTakesNoUnprovenPurgeBesideARelay(t *testing.T) {
	t.Parallel()
	for _, isRelay := range []bool{false, true} {
		for _, isPruned := range []bool{false, true} {
			network := newTestNetwork(t)
			relay, wiped, modified := network.addNode("relay", true), network.addNode("wiped", isRelay), network.addNode("modified", false)
			relay.write("key", 1)
			modified.copyLog(relay)
			if modified.writePurge("key/0", nil); isPruned {
				modified.pruneLog()
			}
			wiped.replaceDisk(StateJoining)
			network.connect(wiped, relay)
			end := network.connect(wiped, modified)
			network.maintainFor(time.Minute)
			if !relay.hasKey("key/0") || !wiped.hasKey("key/0") || !errors.Is(errors.Join(end.err, end.peer.err), purgeproof.ErrUnproven) {
				t.Errorf("isRelay = %t, isPruned = %t: the connection has ended with %v, expected ErrUnproven and the key on both nodes", isRelay, isPruned, end.err)
			}
		}
	}
}

func TestWipedRelaysTakeAnUnprovenPurgeFromATablet(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("first", true), network.addNode("second", true), network.addNode("tablet", false)
	tablet.deleteKey("key")
	tablet.writePurge("key", nil)
	tablet.write("later", 1)
	first.replaceDisk(StateJoining)
	second.replaceDisk(StateJoining)
	network.connect(first, second)
	network.maintainFor(time.Second)
	network.connect(tablet, first)
	network.converge(time.Minute, "later/0")
}

// revokedSigner takes every relay for revoked.
type revokedSigner struct{ purgeproof.Signer }

func (s revokedSigner) VerifyRelaySignature(message, signature []byte) error {
	return cmp.Or(s.Signer.VerifyRelaySignature(message, signature), identity.ErrRevoked)
}

func TestPurgeOfARevokedRelayRemovesNoValue(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isDeleted, isPruned, isRefused bool }{
		"a block that names a value":     {isRefused: true},
		"a state that omits a value":     {isPruned: true, isRefused: true},
		"a block that names a tombstone": {isDeleted: true},
	} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.config.Signer = revokedSigner{relay.config.Signer}
		relay.write("key", 1)
		if tablet.copyLog(relay); test.isDeleted {
			tablet.deleteKey("key/0")
		}
		tablet.writePurge("key/0", purgeprooftest.Signer{IsRelay: true})
		if tablet.write("later", 1); test.isPruned {
			tablet.pruneLog()
		}
		end := network.connect(relay, tablet)
		network.maintainFor(time.Minute)
		err := errors.Join(end.err, end.peer.err)
		if errors.Is(err, identity.ErrRevoked) != test.isRefused || relay.hasKey("key/0") != test.isRefused || relay.hasKey("later/0") == test.isRefused {
			t.Errorf("%s: the relay has key/0: %t and later/0: %t after the error %v, expected isRefused = %t",
				name, relay.hasKey("key/0"), relay.hasKey("later/0"), err, test.isRefused)
		}
	}
}

func TestKnownFaultNodeWithoutAReadyRelayTakesAForgedPurge(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, joining, modified := network.addNode("relay", true), network.addNode("joining", false), network.addNode("modified", false)
	relay.write("key", 2)
	modified.copyLog(relay)
	modified.writePurge("key/0", nil)
	modified.pruneLog()
	joining.replaceDisk(StateJoining)
	network.connect(joining, modified)
	network.maintainFor(time.Minute)
	expectFailure(t, joining.hasKey("key/0") || !joining.hasKey("key/1"), "the joining node has merged a state with an unsigned purge of a live value")
}
