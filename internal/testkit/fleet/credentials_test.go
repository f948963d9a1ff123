package fleet

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
)

func createPreparedSecret(t *testing.T) (directory string) {
	t.Helper()
	directory = t.TempDir()
	file := getSeedCredentialsFile(directory)
	if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte(rand.Text()), 0o600)); err != nil {
		t.Fatal(err)
	}
	return directory
}

// enrollOnMachine returns the credentials of the node whose index is machineIndex.
func enrollOnMachine(t *testing.T, options Options, machineIndex int) *identity.Credentials {
	t.Helper()
	directory := t.TempDir()
	options.MachineIndex = machineIndex
	if err := enrollLocalNodes(options, directory); err != nil {
		t.Fatal(err)
	}
	credentials, err := identity.LoadCredentials(getCredentialsFile(directory, options.Scenario.Nodes[machineIndex].Name))
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

func TestOnlyNodesOfOneRunAcceptEachOther(t *testing.T) {
	s, err := scenario.Parse([]byte(`{groups: [{name: relay, role: relay}, {name: tablet, role: tablet}], steps: [{do: sleep, for: 1s}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name       string
		change     func(first, second *Options)
		isAccepted bool
	}{
		{"same run", func(_, _ *Options) {}, true},
		{"later start", func(_, second *Options) { second.StartTime = second.StartTime.Add(time.Second) }, false},
		{"other machines", func(_, second *Options) { second.Machines = []string{"alpha", "gamma"} }, false},
		{"overlapping ports", func(_, second *Options) { second.BasePort += portsPerNode }, false},
		{"other secret", func(_, second *Options) { second.PreparedDirectory = createPreparedSecret(t) }, false},
		{"no start time", func(first, second *Options) { first.StartTime, second.StartTime = time.Time{}, time.Time{} }, false},
	} {
		first := Options{Scenario: s, PreparedDirectory: createPreparedSecret(t), Machines: []string{"alpha", "beta"}, StartTime: time.Unix(1_800_000_000, 0)}
		second := first
		test.change(&first, &second)
		relay, tablet := enrollOnMachine(t, first, 0), enrollOnMachine(t, second, 1)
		chain, err := x509.ParseCertificates(tablet.TLSCertificate().Certificate[0])
		if err != nil {
			t.Fatal(err)
		}
		if _, err := relay.VerifyPeer(chain, new(identity.RevocationSet), time.Now()); (err == nil) != test.isAccepted {
			t.Errorf("%s: VerifyPeer returned %v, expected acceptance to be %t", test.name, err, test.isAccepted)
		}
	}
}
