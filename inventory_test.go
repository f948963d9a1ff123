package dagkv_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/statement/storage"
)

// replaceStolenRelay returns a fleet under a new CA, in which only the closed tablet has the dataset north and its key orders/1.
// The relay office has had the descriptor of north, and keeps it unless losesStatements is set.
func replaceStolenRelay(t *testing.T, losesStatements bool) (fleet *testFleet, relay *dagkv.Node, genesis dagkv.BlockID) {
	fleet = newDatasetFleet(t)
	office := fleet.openReady("office", identity.RoleRelay)
	relay = fleet.openReady("relay", identity.RoleRelay, office)
	genesis = fleet.createDataset("north", relay).Status().Dataset
	tablet, north := fleet.openGranted("tablet", "north", relay)
	putValue(t, north, "orders/1", "open")
	fleet.createDataset("south", relay)
	waitUntil(t, "the office has all statements", func() bool { return len(office.ExportStatements()) == len(relay.ExportStatements()) })
	requireNoError(t, errors.Join(tablet.Close(), relay.Close(), office.Close(), os.RemoveAll(fleet.options["relay"].DataDirectory)))
	if losesStatements {
		paths, err := filepath.Glob(filepath.Join(fleet.options["office"].DataDirectory, control.DirectoryName, storage.RecordPrefix+"*"))
		requireNoError(t, err)
		for _, path := range paths {
			requireNoError(t, os.Remove(path))
		}
	}
	fleet.authority = identitytest.NewFleet(t)
	for name, role := range map[string]identity.Role{"office": identity.RoleRelay, "relay": identity.RoleRelay, "tablet": identity.RoleTablet} {
		options := fleet.options[name]
		options.CredentialsFile = fleet.authority.Enroll(t, name, role)
		fleet.options[name] = options
	}
	return fleet, fleet.open("relay", identity.RoleRelay, fleet.open("office", identity.RoleRelay)), genesis
}

func TestReplacedRelayLearnsTheGenesisAfterANewAuthority(t *testing.T) {
	fleet, relay, genesis := replaceStolenRelay(t, true)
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
	fleet, relay, genesis := replaceStolenRelay(t, true)
	wrongGenesis := fleet.createDataset("north", relay).Status().Dataset
	fleet.addGrant(relay, "tablet", "north")
	fleet.open("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.AddStatement(fleet.useAuthority(func(signer *authority.Authority) ([]byte, error) {
		return signer.CorrectDescriptor("north", string(wrongGenesis), string(genesis), []statement.Relay{{Name: "relay", Address: relay.Address()}})
	})))
	waitForKey(t, waitForDataset(t, relay, "north"), "orders/1")
}

func TestRelayReportsADatasetThatItKnowsOnlyFromAVoidDescriptor(t *testing.T) {
	_, relay, genesis := replaceStolenRelay(t, false)
	if found, err := relay.CreateDataset("north"); err != nil || found != genesis {
		t.Fatalf("CreateDataset = %s, %v, expected the earlier genesis %s", found, err, genesis)
	}
	_, err := relay.CreateDataset("west")
	requireNoError(t, err)
}

func TestUnknownNameNeedsAConfirmationIfOnlyTabletsReportDatasets(t *testing.T) {
	fleet, relay, _ := replaceStolenRelay(t, true)
	fleet.open("tablet", identity.RoleTablet, relay)
	waitUntil(t, "the relay has the tablet's inventory", func() bool { return len(relay.ExportStatements()) > 0 })
	fleet.createDataset("north", relay)
	_, err := relay.CreateDataset("south")
	requireErrorIs(t, err, dagkv.ErrNotReady)
	_, err = relay.CreateNewDataset("west")
	requireNoError(t, err)
}
