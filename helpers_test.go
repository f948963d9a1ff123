package dagkv_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

// testTimeout detects a hang.
const testTimeout = 2 * time.Minute

// getTimeout extends testTimeout for the one test that needs about as much CPU time under the race detector.
func getTimeout(t *testing.T) time.Duration {
	t.Helper()
	if t.Name() == "TestOfflineNodeRebuildsItsIndexAndStaysReady" {
		return testTimeout * timeoutFactor
	}
	return testTimeout
}

// testFleet opens nodes on loopback. Its first node creates the dataset.
type testFleet struct {
	t         *testing.T
	authority *identitytest.Fleet
	options   map[string]dagkv.Options
	// configure, if set, adjusts the options of each node that is opened.
	configure func(*dagkv.Options)
	// hasFixedPorts makes each node restart on its port.
	hasFixedPorts bool
}

func newTestFleet(t *testing.T) *testFleet {
	t.Helper()
	t.Parallel()
	return &testFleet{t: t, authority: identitytest.NewFleet(t), options: make(map[string]dagkv.Options)}
}

// open starts or restarts a node, connected to peers only.
func (f *testFleet) open(name string, role identity.Role, peers ...*dagkv.Node) *dagkv.Node {
	f.t.Helper()
	options := f.enroll(name, role)
	for _, peer := range peers {
		options.Peers = append(options.Peers, peer.Address())
	}
	if f.configure != nil {
		f.configure(&options)
	}
	node, err := dagkv.Open(options)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { requireNoError(f.t, node.Close()) })
	return node
}

// enroll returns the options of the device name. The first call creates its credentials.
func (f *testFleet) enroll(name string, role identity.Role) dagkv.Options {
	f.t.Helper()
	options, exists := f.options[name]
	if !exists {
		options = dagkv.Options{
			DataDirectory: filepath.Join(f.t.TempDir(), "data"), CredentialsFile: f.authority.Enroll(f.t, name, role),
			ListenAddress: "127.0.0.1:0", DisableDiscovery: true, DisableMDNS: true,
		}
		if f.hasFixedPorts {
			var err error
			options.ListenAddress, err = nodeprocess.AllocateAddress()
			requireNoError(f.t, err)
		}
		if len(f.options) == 0 {
			requireNoError(f.t, dagkv.Init(options.DataDirectory, options.CredentialsFile))
		}
		f.options[name] = options
	}
	return options
}

func (f *testFleet) openReady(name string, role identity.Role, peers ...*dagkv.Node) *dagkv.Node {
	f.t.Helper()
	node := f.open(name, role, peers...)
	requireNoError(f.t, node.WaitUntilReady(newTestContext(f.t)))
	return node
}

func newTestContext(t *testing.T) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), getTimeout(t))
	t.Cleanup(cancel)
	return ctx
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func putValue(t *testing.T, node *dagkv.Node, key, value string) dagkv.WriteResult {
	t.Helper()
	result, err := node.Put(t.Context(), key, []byte(value))
	requireNoError(t, err)
	return result
}

// importChain writes count blocks, each with one key that starts with prefix.
func importChain(t *testing.T, node *dagkv.Node, prefix string, count int) {
	t.Helper()
	_, err := node.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for i := range count {
			if !yield(dagkv.Operation{Key: fmt.Sprintf("%s%07d", prefix, i), Value: fmt.Appendf(nil, "value %d", i), Overwrite: true}, nil) {
				return
			}
		}
	}, 1)
	requireNoError(t, err)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > getTimeout(t) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func waitForConvergence(t *testing.T, nodes ...*dagkv.Node) {
	t.Helper()
	waitUntil(t, "the heads digests are equal", func() bool {
		for _, node := range nodes {
			if node.Status().HeadsDigest != nodes[0].Status().HeadsDigest {
				return false
			}
		}
		return true
	})
}

func scanAll(t *testing.T, node *dagkv.Node, options dagkv.ScanOptions) []dagkv.Record {
	t.Helper()
	var records []dagkv.Record
	for record, err := range node.Scan(t.Context(), options) {
		requireNoError(t, err)
		records = append(records, record)
	}
	return records
}
