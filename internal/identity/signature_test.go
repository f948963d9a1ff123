package identity_test

import (
	"errors"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestOnlyARelayOfTheFleetSigns(t *testing.T) {
	enroll := func(fleet *identitytest.Fleet, name string, role identity.Role) *identity.Credentials {
		return identitytest.LoadCredentials(t, fleet.Enroll(t, name, role))
	}
	fleet, message := identitytest.NewFleet(t), []byte("message")
	relay, tablet := enroll(fleet, "relay", identity.RoleRelay), enroll(fleet, "tablet", identity.RoleTablet)
	if err := tablet.VerifyRelaySignature(message, relay.SignAsRelay(message)); err != nil {
		t.Fatal(err)
	}
	for name, signature := range map[string][]byte{
		"a tablet":        tablet.SignAsRelay(message),
		"another fleet":   enroll(identitytest.NewFleet(t), "relay", identity.RoleRelay).SignAsRelay(message),
		"another message": relay.SignAsRelay([]byte("other")),
		"a truncation":    relay.SignAsRelay(message)[:10],
	} {
		if tablet.VerifyRelaySignature(message, signature) == nil {
			t.Errorf("the signature of %s verifies", name)
		}
	}

	var known identity.RevocationSet
	revocations, err := tablet.DecodeRevocations(fleet.Revoke(t, "relay"))
	if err == nil {
		_, err = known.Add(revocations[0])
	}
	if tablet.SetRevocations(&known); err != nil {
		t.Fatal(err)
	}
	if err := tablet.VerifyRelaySignature(message, relay.SignAsRelay(message)); !errors.Is(err, identity.ErrRevoked) {
		t.Errorf("the signature of a revoked relay gives %v, expected ErrRevoked", err)
	}
}
