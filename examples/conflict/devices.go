package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

const (
	dispatcherName = "dispatcher"
	technicianName = "technician"
)

// devices runs both sides in one process, in a temporary directory.
type devices struct {
	directory              string
	dispatcher, technician *dagkv.Node
}

func startDevices(ctx context.Context) (_ *devices, err error) {
	d := &devices{}
	if d.directory, err = os.MkdirTemp("", "dagkv-conflict-"); err != nil {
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
	options := d.buildOptions(dispatcherName)
	options.ListenAddress = "127.0.0.1:0"
	if err := dagkv.Init(options.DataDirectory, options.CredentialsFile); err != nil {
		return nil, err
	}
	if d.dispatcher, err = dagkv.Open(options); err != nil {
		return nil, err
	}
	return d, d.reopenTechnician(ctx, d.dispatcher.Address())
}

// enrollDevices stands in for "dagkv fleet init" and "dagkv fleet enroll". A real app is given its credentials file.
func (d *devices) enrollDevices() error {
	fleetDirectory := filepath.Join(d.directory, "fleet")
	if err := identity.InitFleet(fleetDirectory); err != nil {
		return err
	}
	fleet, err := identity.OpenFleet(fleetDirectory)
	if err != nil {
		return err
	}
	for name, role := range map[string]identity.Role{dispatcherName: identity.RoleRelay, technicianName: identity.RoleTablet} {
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

func (d *devices) buildOptions(name string) dagkv.Options {
	path := filepath.Join(d.directory, name)
	return dagkv.Options{DataDirectory: path, CredentialsFile: path + ".pem", DisableDiscovery: true, DisableMDNS: true}
}

// reopenTechnician restarts the tablet. Without peers it is offline.
func (d *devices) reopenTechnician(ctx context.Context, peers ...string) (err error) {
	if d.technician != nil {
		if err := d.technician.Close(); err != nil {
			return err
		}
	}
	options := d.buildOptions(technicianName)
	options.Peers = peers
	if d.technician, err = dagkv.Open(options); err != nil {
		return err
	}
	return d.technician.WaitUntilReady(ctx)
}

// Close closes both nodes and deletes their data.
func (d *devices) Close() (err error) {
	for _, node := range []*dagkv.Node{d.technician, d.dispatcher} {
		if node != nil {
			err = errors.Join(err, node.Close())
		}
	}
	return errors.Join(err, os.RemoveAll(d.directory))
}
