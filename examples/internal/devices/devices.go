// Package devices runs the two nodes of an example.
package devices

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// The device names, which are the authors of versions.
const (
	DispatcherName = "dispatcher"
	TechnicianName = "technician"
)

// Pair runs both sides in one process, in a temporary directory.
type Pair struct {
	directory              string
	Dispatcher, Technician *dagkv.Node
	indexes                []dagkv.Index
}

// StartPair starts a relay for the dispatcher, and a tablet for the technician that is connected to it. Both declare indexes.
func StartPair(ctx context.Context, indexes ...dagkv.Index) (_ *Pair, err error) {
	d := &Pair{indexes: indexes}
	if d.directory, err = os.MkdirTemp("", "dagkv-example-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.Close())
		}
	}()
	if err := d.enrollDevices(); err != nil {
		return nil, err
	}
	options := d.buildOptions(DispatcherName)
	options.ListenAddress = "127.0.0.1:0"
	if err := dagkv.Init(options.DataDirectory, options.CredentialsFile); err != nil {
		return nil, err
	}
	if d.Dispatcher, err = dagkv.Open(options); err != nil {
		return nil, err
	}
	return d, d.ReopenTechnician(ctx, d.Dispatcher.Address())
}

// enrollDevices stands in for "dagkv fleet init" and "dagkv fleet enroll". A real app is given its credentials file.
func (d *Pair) enrollDevices() error {
	fleetDirectory := filepath.Join(d.directory, "fleet")
	if err := identity.InitFleet(fleetDirectory); err != nil {
		return err
	}
	fleet, err := identity.OpenFleet(fleetDirectory)
	if err != nil {
		return err
	}
	for name, role := range map[string]identity.Role{DispatcherName: identity.RoleRelay, TechnicianName: identity.RoleTablet} {
		credentials, err := fleet.Enroll(name, role)
		if err != nil {
			return err
		}
		if err := identity.WriteSecret(d.buildOptions(name).CredentialsFile, credentials); err != nil {
			return err
		}
	}
	return nil
}

func (d *Pair) buildOptions(name string) dagkv.Options {
	path := filepath.Join(d.directory, name)
	return dagkv.Options{DataDirectory: path, CredentialsFile: path + ".pem", DisableDiscovery: true, DisableMDNS: true, Indexes: d.indexes}
}

// ReopenTechnician restarts the tablet. Without peers it is offline.
func (d *Pair) ReopenTechnician(ctx context.Context, peers ...string) (err error) {
	if d.Technician != nil {
		if err := d.Technician.Close(); err != nil {
			return err
		}
	}
	options := d.buildOptions(TechnicianName)
	options.Peers = peers
	if d.Technician, err = dagkv.Open(options); err != nil {
		return err
	}
	return d.Technician.WaitUntilReady(ctx)
}

// Close closes both nodes and deletes their data.
func (d *Pair) Close() (err error) {
	for _, node := range []*dagkv.Node{d.Technician, d.Dispatcher} {
		if node != nil {
			err = errors.Join(err, node.Close())
		}
	}
	return errors.Join(err, os.RemoveAll(d.directory))
}
