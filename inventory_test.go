package dagkv_test

import (
	"errors"
	"os"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/statement"
)

// replaceStolenRelay returns a fleet under a new CA, in which only the closed tablet has the dataset north and its key orders/1.
func replaceStolenRelay(t *testing.T) (fleet *testFleet, relay *dagkv.Node, genesis dagkv.BlockID) {
	fleet = newDatasetFleet(t)
	office := fleet.openReady("office", identity.RoleRelay)
	relay = fleet.openReady("relay", identity.RoleRelay, office)
	genesis = fleet.createDataset("north", relay).Status().Dataset
	tablet, north := fleet.openGranted("tablet", "north", relay)
	putValue(t, north, "orders/1", "open")
	requireNoError(t, errors.Join(tablet.Close(), relay.Close(), office.Close(), os.RemoveAll(fleet.options["relay"].DataDirectory)))
	fleet.authority = identitytest.NewFleet(t)
	for name, role := range map[string]identity.Role{"office": identity.RoleRelay, "relay": identity.RoleRelay, "tablet": identity.RoleTablet} {
		options := fleet.options[name]
		options.CredentialsFile = fleet.authority.Enroll(t, name, role)
		fleet.options[name] = options
	}
	return fleet, fleet.open("relay", identity.RoleRelay, fleet.open("office", identity.RoleRelay)), genesis
}

func TestReplacedRelayLearnsTheGenesisAfterANewAuthority(t *testing.T) {
	fleet, relay, genesis := replaceStolenRelay(t)
	fleet.open("tablet", identity.RoleTablet, relay)
	waitUntil(t, "the relay has the tablet's inventory", func() bool {
		found, err := relay.CreateDataset("north")
		return err == nil && found == genesis
	})
	fleet.createDataset("north", relay)
	fleet.addGrant(relay, "tablet", "north")
	waitForKey(t, waitForDataset(t, relay, "north"), "orders/1")
}

func TestDescriptorOfARecreatedDatasetCanBeCorrected(t *testing.T) {
	fleet, relay, genesis := replaceStolenRelay(t)
	wrongGenesis := fleet.createDataset("north", relay).Status().Dataset
	fleet.addGrant(relay, "tablet", "north")
	fleet.open("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.AddStatement(fleet.useAuthority(func(signer *authority.Authority) ([]byte, error) {
		return signer.CorrectDescriptor("north", string(wrongGenesis), string(genesis), []statement.Relay{{Name: "relay", Address: relay.Address()}})
	})))
	waitForKey(t, waitForDataset(t, relay, "north"), "orders/1")
}
