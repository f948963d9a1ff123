package fleet

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/norvane/dagkv/internal/identity"
)

// deriveAuthorityKey returns a CA key that is equal on all machines of one run, and in no other run.
// Runs that share a prepared directory have the same dataset and node names, so
// only TLS keeps their nodes from syncing with each other when they overlap.
func deriveAuthorityKey(options Options) (ed25519.PrivateKey, error) {
	secret, err := os.ReadFile(getSeedCredentialsFile(options.PreparedDirectory))
	if err != nil {
		return nil, err
	}
	runID := fmt.Sprint(options.StartTime.UnixNano(), options.Machines, options.BasePort)
	if options.StartTime.IsZero() {
		runID = rand.Text() // Such a run has one machine and is never resumed.
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, runID, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func getCredentialsFile(directory, nodeName string) string {
	return filepath.Join(directory, nodeName+".pem")
}

// enrollLocalNodes writes the CA of the run, and the credentials of this machine's nodes, to directory.
func enrollLocalNodes(options Options, directory string) error {
	key, err := deriveAuthorityKey(options)
	if err != nil {
		return err
	}
	authorityDirectory := filepath.Join(directory, authorityDirectoryName)
	if err := identity.InitFleetWithKey(authorityDirectory, key); err != nil {
		return err
	}
	authority, err := identity.OpenFleet(authorityDirectory)
	if err != nil {
		return err
	}
	for _, n := range options.Scenario.Nodes {
		if n.FindMachine(len(options.Machines)) != options.MachineIndex {
			continue
		}
		content, err := authority.Enroll(n.Name, identity.Role(n.Group.Role))
		if err != nil {
			return err
		}
		if err := os.WriteFile(getCredentialsFile(directory, n.Name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
