// Package httpapitest runs real nodes with their HTTP API on loopback, for tests.
package httpapitest

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

const (
	// Token authorizes requests to every Server.
	Token = "test-token"
	// Timeout bounds a wait that only a failure exhausts.
	Timeout = 2 * time.Minute
)

// Config describes one node. The zero value is a relay that creates the dataset of a new fleet.
type Config struct {
	Fleet *identitytest.Fleet
	Name  string
	Role  identity.Role
	// Join starts with an empty directory instead of creating a dataset.
	Join           bool
	Options        dagkv.Options
	FaultInjection bool
}

// Server is a running node and its API.
type Server struct {
	Node    *dagkv.Node
	Handler *httpapi.Server
	Client  *client.Client
	// Config has its defaults filled in; with Join set, it restarts the node.
	Config Config
	// Address is the host:port of the API.
	Address string
	// Stop shuts down the API and closes the node. It also runs when the test ends.
	Stop func()
}

func (c *Config) setDefaults(t testing.TB) {
	t.Helper()
	if c.Fleet == nil {
		c.Fleet = identitytest.NewFleet(t)
	}
	if c.Role == "" {
		c.Role = identity.RoleRelay
	}
	if c.Name == "" {
		c.Name = string(c.Role)
	}
	if c.Options.DataDirectory == "" {
		c.Options.DataDirectory = t.TempDir()
	}
	if c.Options.CredentialsFile == "" {
		c.Options.CredentialsFile = c.Fleet.Enroll(t, c.Name, c.Role)
	}
	c.Options.ListenAddress, c.Options.DisableMDNS, c.Options.DisableDiscovery = "127.0.0.1:0", true, true
}

// StartServer opens a node and serves its API.
func StartServer(t testing.TB, config Config) *Server {
	t.Helper()
	config.setDefaults(t)
	if !config.Join {
		RequireNoError(t, dagkv.Init(config.Options.DataDirectory, config.Options.CredentialsFile))
	}
	node, err := dagkv.Open(config.Options)
	RequireNoError(t, err)
	handler, err := httpapi.NewServer(node, httpapi.Options{Token: Token, FaultInjection: config.FaultInjection})
	RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	RequireNoError(t, err)

	ctx, cancel := context.WithCancel(context.Background())
	serveResult := make(chan error, 1)
	go func() { serveResult <- handler.Serve(ctx, listener) }()
	address := listener.Addr().String()
	server := &Server{Node: node, Handler: handler, Client: client.New(address, Token), Config: config, Address: address}
	server.Stop = sync.OnceFunc(func() {
		server.Client.Close()
		cancel()
		if serveError, closeError := <-serveResult, node.Close(); serveError != nil || closeError != nil {
			t.Errorf("stop %s: Serve returned %v, Close returned %v", config.Name, serveError, closeError)
		}
	})
	t.Cleanup(server.Stop)
	return server
}

// StartTablet starts a tablet of the same fleet, and waits until it has joined through s.
func (s *Server) StartTablet(t testing.TB, name string) *Server {
	t.Helper()
	tablet := StartServer(t, Config{
		Fleet: s.Config.Fleet, Name: name, Role: identity.RoleTablet, Join: true,
		Options: dagkv.Options{Peers: []string{s.Node.Address()}},
	})
	RequireNoError(t, tablet.Node.WaitUntilReady(NewContext(t)))
	return tablet
}

// Restart stops s and returns the same replica, opened with the given peers.
func (s *Server) Restart(t testing.TB, peers ...string) *Server {
	t.Helper()
	s.Stop()
	config := s.Config
	config.Join, config.Options.Peers = true, peers
	restarted := StartServer(t, config)
	RequireNoError(t, restarted.Node.WaitUntilReady(NewContext(t)))
	return restarted
}

// CreateConflict makes s and a new tablet write key concurrently, waits until s has both versions, and returns the tablet.
func (s *Server) CreateConflict(t testing.TB, tabletName, key string) *Server {
	t.Helper()
	ctx := NewContext(t)
	tablet := s.StartTablet(t, tabletName).Restart(t)
	offlineWrite, err := tablet.Node.Put(ctx, key, []byte("tablet value"))
	RequireNoError(t, err)
	_, err = s.Node.Put(ctx, key, []byte("relay value"))
	RequireNoError(t, err)
	tablet = tablet.Restart(t, s.Node.Address())
	RequireNoError(t, s.Node.WaitForBlock(ctx, offlineWrite.Block))
	return tablet
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
