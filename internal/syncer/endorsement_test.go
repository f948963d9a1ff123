package syncer

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

var retiredRelaySigner = purgeprooftest.Signer{Fleet: "retired", IsRelay: true}

// retirementSigner accepts the signatures of retiredRelaySigner until isRevoked is set.
type retirementSigner struct {
	purgeproof.Signer
	isRevoked *bool
}

func (s retirementSigner) VerifyRelaySignature(message, signature []byte) error {
	if !bytes.Equal(signature, retiredRelaySigner.SignAsRelay(message)) {
		return s.Signer.VerifyRelaySignature(message, signature)
	} else if *s.isRevoked {
		return identity.ErrRevoked
	}
	return nil
}

func TestTabletGetsANewSignatureForThePurgeOfARevokedRelay(t *testing.T) {
	t.Parallel()
	if !takesStateAfterRevocation(t, true) {
		t.Fatal("the returning tablet refuses the state of a gateway that has met a relay since the revocation")
	}
}

func TestKnownFaultPurgeOfARevokedRelayNeedsAnotherRelay(t *testing.T) {
	t.Parallel()
	knownfault.ExpectFailure(t, takesStateAfterRevocation(t, false), "the returning tablet refuses the state of a gateway that has met no relay since the revocation")
}

// takesStateAfterRevocation reports whether a returning tablet takes the state of a gateway that has a purge from before the revocation of its signer.
func takesStateAfterRevocation(t *testing.T, hasUplink bool) bool {
	network, isRevoked := newTestNetwork(t), false
	relay, gateway, returning := network.addNode("relay", true), network.addNode("gateway", false), network.addNode("returning", false)
	for _, node := range []*testNode{relay, gateway, returning} {
		node.config.Signer = retirementSigner{node.config.Signer, &isRevoked}
	}
	relay.write("key", 1)
	returning.copyLog(relay)
	relay.deleteKey("key/0")
	relay.writePurge("key/0", retiredRelaySigner)
	relay.write("later", 1)
	gateway.copyLog(relay)
	gateway.pruneLog()
	uplink := network.connect(gateway, relay)
	network.maintainFor(time.Second)

	if !hasUplink {
		uplink.close(errors.New("cut"))
	}
	isRevoked = true
	network.maintainFor(3 * tabletEndorsementInterval)
	uplink.close(errors.New("cut"))
	gateway.restartInState(StateReady)
	network.connect(returning, gateway)
	network.maintainFor(time.Minute)
	return returning.hasKey("later/0") && !returning.hasKey("key/0")
}
