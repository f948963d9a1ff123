package documenttest

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	// hangTimeout only ends a run that makes no progress.
	hangTimeout  = 8 * time.Minute
	pollInterval = 20 * time.Millisecond
)

type node struct {
	*nodeprocess.Node
	name string
	api  *client.Client
	// links carry the connections that this node dials.
	links []*linkproxy.Proxy
}

func (n *node) setPartitioned(isPartitioned bool) {
	for _, link := range n.links {
		link.SetSettings(linkproxy.Settings{Refuse: isPartitioned})
		if isPartitioned {
			link.Cut()
		}
	}
}

type fleet struct {
	t                 *testing.T
	ctx               context.Context //nolint:containedctx // It bounds the whole test.
	authority         *identitytest.Fleet
	directory, binary string
	nodes             []*node
}

func newFleet(t *testing.T) *fleet {
	t.Helper()
	f := &fleet{t: t, authority: identitytest.NewFleet(t), directory: t.TempDir()}
	f.binary = filepath.Join(f.directory, "dagkv")
	requireNoError(t, nodeprocess.BuildBinary(t.Context(), f.binary))
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	f.ctx = ctx
	return f
}

func (f *fleet) startNode(name string, peers []*node, arguments ...string) *node {
	f.t.Helper()
	role, _, _ := strings.Cut(name, "-")
	config := nodeprocess.Config{
		Binary: f.binary, DataDirectory: filepath.Join(f.directory, name), LogFile: filepath.Join(f.directory, name+".log"),
		CredentialsFile: f.authority.Enroll(f.t, name, identity.Role(role)), DisableDiscovery: true, ExtraArguments: arguments,
	}
	n := &node{name: name}
	for _, peer := range peers {
		link, err := linkproxy.Listen("127.0.0.1:0", peer.Config.ListenAddress, linkproxy.Settings{})
		requireNoError(f.t, err)
		f.t.Cleanup(func() { _ = link.Close() })
		n.links, config.Peers = append(n.links, link), append(config.Peers, link.Address())
	}
	if len(peers) == 0 {
		requireNoError(f.t, dagkv.Init(config.DataDirectory, config.CredentialsFile))
	}
	var err error
	n.Node, err = nodeprocess.NewNode(config)
	requireNoError(f.t, err)
	f.t.Cleanup(func() {
		n.Kill()
		if log, _ := os.ReadFile(config.LogFile); f.t.Failed() {
			f.t.Logf("%s:\n%s", name, log[max(0, len(log)-4000):])
		}
	})
	requireNoError(f.t, n.Start(), n.WaitUntilReady(f.ctx))
	n.api = client.New(n.Config.APIAddress, n.Config.Token)
	f.nodes = append(f.nodes, n)
	return n
}

func (f *fleet) listOtherNodes(excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func (f *fleet) getStatus(n *node) dagkv.Status {
	f.t.Helper()
	status, err := n.api.Status(f.ctx)
	requireNoError(f.t, err)
	return status
}

func (f *fleet) waitUntil(description string, isDone func() bool) {
	f.t.Helper()
	for !isDone() {
		if f.ctx.Err() != nil || f.t.Failed() {
			f.t.Fatalf("the test failed or timed out before %s", description)
		}
		time.Sleep(pollInterval)
	}
}

// waitUntilConverged requires that no write is in progress.
func (f *fleet) waitUntilConverged() {
	f.t.Helper()
	f.waitUntil("all nodes have equal heads", func() bool {
		digest := f.getStatus(f.nodes[0]).HeadsDigest
		return !slices.ContainsFunc(f.nodes[1:], func(n *node) bool { return f.getStatus(n).HeadsDigest != digest })
	})
}

// pruneLog returns once n has pruned all blocks that it had. Each write awaits its merge on relay, so n prunes none that relay lacks.
func (f *fleet) pruneLog(n, relay *node) {
	f.t.Helper()
	mergedCount := f.getStatus(n).MergedBlocks
	f.waitUntil(n.name+" has pruned", func() bool {
		result, err := n.api.Put(f.ctx, "padding", generatePadding())
		requireNoError(f.t, err)
		_, err = relay.api.Get(f.ctx, "padding", client.WithAfter(result.Block), client.WithTimeout(hangTimeout))
		requireNoError(f.t, err)
		return f.getStatus(n).PrunedBlocks > mergedCount
	})
}

// generatePadding returns an incompressible value, which makes a log exceed its retention.
func generatePadding() []byte {
	value := make([]byte, 512<<10)
	_, _ = rand.Read(value)
	return value
}
