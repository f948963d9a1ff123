package authority_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/statement"
)

var genesis = block.Hash{1}.String()

// testFleet verifies what it signs, and adds that to set.
type testFleet struct {
	*identitytest.Fleet
	t           *testing.T
	credentials map[string]*identity.Credentials
	set         statement.Set
}

func newTestFleet(t *testing.T) *testFleet {
	t.Helper()
	f := &testFleet{Fleet: identitytest.NewFleet(t), t: t, credentials: map[string]*identity.Credentials{}}
	for name, role := range map[string]identity.Role{"tablet": identity.RoleTablet, "relay": identity.RoleRelay, "other": identity.RoleRelay} {
		f.credentials[name] = identitytest.LoadCredentials(t, f.Enroll(t, name, role))
	}
	return f
}

func (f *testFleet) sign(sign func(*authority.Authority) ([]byte, error)) error {
	f.t.Helper()
	signer, err := authority.Open(f.Directory)
	f.requireNoError(err)
	defer signer.Close()
	data, err := sign(signer)
	if err != nil {
		return err
	}
	statements, err := statement.ParsePEM(data)
	for _, signed := range statements {
		err = errors.Join(err, signed.Verify(f.credentials["tablet"]))
	}
	f.requireNoError(err)
	f.set.Add(statements...)
	return nil
}

func (f *testFleet) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *testFleet) describe(name, genesis, relay, address string) error {
	return f.sign(func(a *authority.Authority) ([]byte, error) {
		return a.SignDescriptor(name, genesis, []statement.Relay{{Name: relay, Address: address}})
	})
}

func (f *testFleet) grant(device string, access statement.Access, datasets ...string) error {
	request := authority.GrantRequest{Device: device}
	for _, name := range datasets {
		request.Entries = append(request.Entries, statement.Entry{Dataset: name, Access: access})
	}
	return f.sign(func(a *authority.Authority) ([]byte, error) { return a.SignGrants(request) })
}

func (f *testFleet) getRights(name, dataset string) statement.Rights {
	return f.set.GetRights(statement.Device{Name: name, IsRelay: f.credentials[name].Role == identity.RoleRelay}, dataset)
}

func (f *testFleet) depart(name, dataset string) {
	f.t.Helper()
	departure, err := statement.Sign(f.set.MakeDeparture(name, map[string]uint64{dataset: f.getRights(name, dataset).LeavingSerial}, time.Now()), f.credentials[name].SignAsDevice)
	f.requireNoError(errors.Join(err, departure.Verify(f.credentials["relay"])))
	f.set.Add(departure)
}

func (f *testFleet) requireRights(name, dataset string, access statement.Access, isLeaving bool) {
	f.t.Helper()
	if rights := f.getRights(name, dataset); rights.Access != access || rights.IsLeaving() != isLeaving {
		f.t.Fatalf("%s has %+v in %s, expected access %d and leaving %t", name, rights, dataset, access, isLeaving)
	}
}

func TestEveryLossOfWriteAccessPassesThroughLeaving(t *testing.T) {
	f := newTestFleet(t)
	f.requireNoError(errors.Join(f.describe("north", genesis, "relay", "host:1"), f.describe("south", genesis, "relay", "host:1")))
	if f.requireNoError(f.grant("tablet", statement.AccessRead, "south")); f.set.IsExcluded("tablet", "north") {
		t.Error("a grant that has never had the dataset excludes the device")
	}
	for range 2 { // The first departure does not cover the second removal.
		f.requireNoError(errors.Join(f.grant("tablet", statement.AccessWrite, "north"), f.grant("tablet", statement.AccessRead, "north")))
		f.requireRights("tablet", "north", statement.AccessRead, true)
		f.requireNoError(f.grant("tablet", statement.AccessRead, "south"))
		if f.requireRights("tablet", "north", statement.AccessNone, true); !f.getRights("tablet", "north").MayUpload() {
			t.Error("a writer that has become a reader before its removal may not upload")
		}
		f.depart("tablet", "north")
		f.requireNoError(f.grant("tablet", statement.AccessRead))
		f.requireRights("tablet", "north", statement.AccessNone, false)
		if f.requireRights("tablet", "south", statement.AccessNone, true); f.getRights("tablet", "south").MayUpload() {
			t.Error("a reader may upload while it is leaving")
		}
		f.depart("tablet", "south")
		if f.requireRights("tablet", "south", statement.AccessNone, false); !f.set.IsExcluded("tablet", "south") {
			t.Error("a former reader is not excluded")
		}
	}

	f.requireNoError(f.describe("north", genesis, "other", "host:2"))
	f.requireRights("relay", "north", statement.AccessNone, true)
	if f.set.IsExcluded("relay", "north") {
		t.Error("a leaving relay is excluded")
	}
	if f.depart("relay", "north"); !f.set.IsExcluded("relay", "north") {
		t.Error("a relay that has left is not excluded")
	}

	f.requireRights("tablet", statement.DefaultDataset, statement.AccessWrite, false)
	f.requireNoError(f.describe(statement.DefaultDataset, genesis, "relay", "host:1"))
	f.requireRights("tablet", statement.DefaultDataset, statement.AccessNone, true)
	f.requireRights("other", statement.DefaultDataset, statement.AccessNone, true)
	f.requireRights("relay", statement.DefaultDataset, statement.AccessWrite, false)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	f := newTestFleet(t)
	var names []string
	for index := range statement.MaxGrantedDatasets + 1 {
		names = append(names, fmt.Sprint("depot-", index))
		f.requireNoError(f.describe(names[index], genesis, "relay", "host:1"))
	}
	f.Revoke(t, "other")
	for expected, err := range map[string]error{
		"never reused":      f.describe(names[0], block.Hash{2}.String(), "relay", "host:1"),
		"lowercase":         f.describe("North", genesis, "relay", "host:1"),
		"genesis":           f.describe("north", "text", "relay", "host:1"),
		"host:port":         f.describe("north", genesis, "relay", "host"),
		"not listed":        f.grant("unknown", statement.AccessRead),
		"revoked":           f.grant("other", statement.AccessRead),
		"has no descriptor": f.grant("tablet", statement.AccessRead, "north"),
		"twice":             f.grant("tablet", statement.AccessRead, names[0], names[0]),
		"the limit is 8":    f.grant("tablet", statement.AccessRead, names...),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
}

func TestAlteredStatementsDoNotVerify(t *testing.T) {
	f := newTestFleet(t)
	f.requireNoError(errors.Join(f.describe("north", genesis, "relay", "host:1"), f.grant("tablet", statement.AccessWrite, "north")))
	f.depart("tablet", "north")
	forged, err := statement.Sign(f.set.MakeDeparture("relay", map[string]uint64{"north": 1}, time.Now()), f.credentials["tablet"].SignAsDevice)
	f.requireNoError(err)
	selfSigned, err := statement.Sign(f.set.MakeGrant("relay", nil, false, time.Now()), f.credentials["relay"].SignAsDevice)
	f.requireNoError(err)
	altered := [][]byte{forged.Raw, selfSigned.Raw}
	for _, signed := range f.set.List() {
		for index := range signed.Raw {
			raw := bytes.Clone(signed.Raw)
			raw[index] ^= 1
			altered = append(altered, raw, slices.Clone(signed.Raw[:index]))
		}
	}
	for _, raw := range altered {
		if parsed, err := statement.Parse(raw); err == nil && parsed.Verify(f.credentials["relay"]) == nil {
			t.Errorf("%+v verifies", parsed)
		}
	}
}
