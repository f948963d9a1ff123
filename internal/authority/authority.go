// Package authority signs descriptors and grants with the CA of a fleet directory.
//
// The directory keeps the latest statement of each key, from which the next one gets its serial number and what is leaving.
package authority

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/topology"
)

// The files of a fleet directory. The first can be given to any node, to restore what the fleet has lost.
const (
	StatementFileName = "statements.pem"
	lockFileName      = "statements.lock"
)

// Authority is an open fleet directory. It is not safe for concurrent use, and excludes other processes until Close.
type Authority struct {
	fleet  *identity.Fleet
	path   string
	lock   io.Closer
	signed *statement.Set
}

// GrantRequest is the new grant of one device.
type GrantRequest struct {
	Device string
	// Entries have a Dataset and an Access each, in priority order.
	Entries []statement.Entry
	// Force ends the uploads to the datasets that the device is leaving. It keeps those that have unsent writes.
	Force bool
}

// Open locks the fleet directory, and reads what it has signed.
func Open(directory string) (*Authority, error) {
	fleet, err := identity.OpenFleet(directory)
	if err != nil {
		return nil, err
	}
	a := &Authority{fleet: fleet, path: filepath.Join(directory, StatementFileName), signed: new(statement.Set)}
	if a.lock, err = fileutil.Disk.Lock(filepath.Join(directory, lockFileName)); err != nil {
		return nil, fmt.Errorf("lock the fleet directory %s, which another command may be using: %w", directory, err)
	}
	data, err := os.ReadFile(a.path)
	if errors.Is(err, fs.ErrNotExist) {
		return a, nil
	}
	var statements []*statement.Statement
	if err == nil {
		statements, err = statement.ParsePEM(data)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", a.path, err), a.Close())
	}
	a.signed.Add(statements...)
	return a, nil
}

// Close releases the lock.
func (a *Authority) Close() error { return a.lock.Close() }

// Merge takes the PEM statements of a relay, and adopts the descriptors and grants that are newer than those of the directory, as after its restore.
// The next statements would otherwise replace them without their content. It fails if this CA has not signed one of those.
func (a *Authority) Merge(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	statements, err := statement.ParsePEM(data)
	if err != nil {
		return err
	}
	statements = slices.DeleteFunc(statements, func(s *statement.Statement) bool {
		return s.Key.Kind != statement.KindDescriptor && s.Key.Kind != statement.KindGrant || s.Serial <= a.signed.Get(s.Key).GetSerial()
	})
	for _, newer := range statements {
		// An Ed25519 signature is deterministic.
		if own, err := statement.Sign(*newer, a.fleet.Sign); err != nil || !bytes.Equal(own.Raw, newer.Raw) {
			return fmt.Errorf("the CA in %s has not signed the relay's statement about %q", filepath.Dir(a.path), newer.Key.Name)
		}
	}
	a.signed.Add(statements...)
	return nil
}

// GetDescriptor returns the latest descriptor of the dataset name.
func (a *Authority) GetDescriptor(name string) (statement.Descriptor, bool) {
	if descriptor := a.signed.GetDescriptor(name); descriptor != nil {
		return *descriptor, true
	}
	return statement.Descriptor{}, false
}

// SignDescriptor returns, as PEM, the descriptor of the dataset name, whose first block has the CID genesis.
// That of the default dataset follows the grants with which the devices leave it, unless they may still write it.
func (a *Authority) SignDescriptor(name, genesis string, relays []statement.Relay) ([]byte, error) {
	return a.CorrectDescriptor(name, genesis, genesis, relays)
}

// CorrectDescriptor is SignDescriptor for a dataset whose current descriptor, if it has one, has signedGenesis in place of genesis.
// It refuses the genesis of another descriptor.
func (a *Authority) CorrectDescriptor(name, signedGenesis, genesis string, relays []statement.Relay) ([]byte, error) {
	devices, err := a.fleet.ListActive()
	if err != nil {
		return nil, err
	}
	for _, relay := range relays {
		if err := errors.Join(a.checkDevice(relay.Name, devices), topology.ValidateAddress(relay.Address)); err != nil {
			return nil, err
		}
	}
	descriptor, err := a.signed.MakeDescriptor(name, signedGenesis, relays, time.Now())
	if err != nil {
		return nil, err
	}
	for _, other := range a.signed.ListDescribed() {
		if genesis != signedGenesis && other != name && a.signed.GetDescriptor(other).Genesis == genesis {
			return nil, fmt.Errorf("%s is the genesis in the descriptor of %q, so it cannot be that of %q", genesis, other, name)
		}
	}
	descriptor.Descriptor.Genesis = genesis
	var unsigned []statement.Statement
	if name == statement.DefaultDataset && a.signed.GetDescriptor(name) == nil {
		for _, device := range devices {
			if grant, isLeaving := a.signed.MakeDefaultLeavingGrant(device, time.Now()); isLeaving && !descriptor.Descriptor.HasRelay(device) {
				unsigned = append(unsigned, grant)
			}
		}
	}
	signed, err := a.signAndSave(append(unsigned, descriptor))
	if err == nil && name == statement.DefaultDataset {
		// A repeated command delivers those grants too.
		isOmitted := func(grant *statement.Statement) bool {
			entry, _ := grant.GetEntry(name)
			return entry == statement.Entry{}
		}
		signed = append(slices.DeleteFunc(a.signed.List(), isOmitted), signed[len(signed)-1])
	}
	return statement.EncodePEM(signed...), err
}

// SignGrants returns, as PEM, a grant for each request, after the descriptors that they name. It signs none if one is invalid.
func (a *Authority) SignGrants(requests ...GrantRequest) ([]byte, error) {
	devices, err := a.fleet.ListActive()
	if err != nil {
		return nil, err
	}
	var unsigned []statement.Statement
	var descriptors statement.Set
	isRequested := map[string]bool{}
	for _, request := range requests {
		if err := a.checkDevice(request.Device, devices); err != nil {
			return nil, err
		}
		if isRequested[request.Device] {
			return nil, fmt.Errorf("device %q has two grants", request.Device)
		}
		isRequested[request.Device] = true
		for _, entry := range request.Entries {
			if descriptor := a.signed.Get(statement.DescriptorKey(entry.Dataset)); descriptor == nil && entry.Dataset != statement.DefaultDataset && entry.Dataset != statement.AllDatasets {
				return nil, fmt.Errorf("the grant of %q names the dataset %.80q, which has no descriptor in %s; create it with \"dagkv fleet dataset\"", request.Device, entry.Dataset, a.path)
			} else if descriptor != nil && entry.Dataset != statement.DefaultDataset { // That one must not arrive without the grants of SignDescriptor.
				descriptors.Add(descriptor)
			}
			if entry.Access != statement.AccessRead && entry.Access != statement.AccessWrite {
				return nil, fmt.Errorf("the grant of %q gives neither read nor write access to %q", request.Device, entry.Dataset)
			}
		}
		unsigned = append(unsigned, a.signed.MakeGrant(request.Device, request.Entries, request.Force, time.Now()))
	}
	signed, err := a.signAndSave(unsigned)
	if err != nil {
		return nil, err
	}
	return statement.EncodePEM(append(descriptors.List(), signed...)...), nil
}

// checkDevice takes the result of ListActive.
func (a *Authority) checkDevice(name string, devices []string) error {
	if _, isActive := slices.BinarySearch(devices, name); isActive {
		return nil
	}
	return errors.Join(a.fleet.CheckEnrolled(name), a.fleet.CheckNotRevoked(name))
}

// signAndSave returns the statements once they are on stable storage, since the next ones depend on them.
func (a *Authority) signAndSave(unsigned []statement.Statement) (signed []*statement.Statement, err error) {
	if len(unsigned) == 0 {
		return nil, errors.New("there is nothing to sign")
	}
	for _, content := range unsigned {
		added, err := statement.Sign(content, a.fleet.Sign)
		if err != nil {
			return nil, fmt.Errorf("statement about %.80q: %w", content.Key.Name, err)
		}
		signed = append(signed, added)
	}
	next := new(statement.Set)
	next.Add(append(a.signed.List(), signed...)...)
	if err := identity.WriteSecret(a.path, statement.EncodePEM(next.List()...)); err != nil {
		return nil, err
	}
	a.signed = next
	return signed, nil
}
