package main

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/testkit/proxytest"
)

// TestTabletsSyncThroughProxies passes a large value between tablets that reach their relay through nginx, a CONNECT proxy, and both.
func TestTabletsSyncThroughProxies(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	requireNoError := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	fleet, directory := identitytest.NewFleet(t), t.TempDir()
	binary := filepath.Join(directory, "dagkv")
	webSocketAddress, err := nodeprocess.AllocateAddress()
	nginx := proxytest.StartNginx(t, webSocketAddress)
	requireNoError(err, nodeprocess.BuildBinary(ctx, binary))
	startNode := func(name string, role identity.Role, config nodeprocess.Config) (*nodeprocess.Node, *client.Client) {
		config.Binary, config.DataDirectory, config.LogFile = binary, filepath.Join(directory, name), filepath.Join(directory, name+".log")
		config.CredentialsFile, config.DisableDiscovery = fleet.Enroll(t, name, role), true
		if role == identity.RoleRelay {
			requireNoError(dagkv.Init(config.DataDirectory, config.CredentialsFile))
		}
		node, err := nodeprocess.NewNode(config)
		requireNoError(err)
		t.Cleanup(node.Kill)
		requireNoError(node.Start(), node.WaitUntilReady(ctx))
		return node, client.New(node.Config.APIAddress, node.Config.Token)
	}
	relay, relayAPI := startNode("relay", identity.RoleRelay, nodeprocess.Config{ExtraArguments: []string{"--listen-websocket", webSocketAddress}})
	var tablets []*client.Client
	for name, route := range map[string]struct{ peer, proxyTarget string }{
		"nginx":   {"wss://localhost:" + proxytest.GetPort(nginx.Address) + "/sync", ""},
		"connect": {proxytest.ProxiedHost + ":" + proxytest.GetPort(relay.Config.ListenAddress), relay.Config.ListenAddress},
		"both":    {"wss://" + proxytest.ProxiedHost + ":" + proxytest.GetPort(nginx.Address) + "/sync", nginx.Address},
	} {
		// Go's own resolver does not know ProxiedHost, so only the proxy can reach it.
		environment := []string{"SSL_CERT_FILE=" + nginx.CertificateFile, "NO_PROXY=unused.test", "GODEBUG=netdns=go"}
		if route.proxyTarget != "" {
			environment = append(environment, "HTTPS_PROXY=http://"+proxytest.User+":"+proxytest.Password+"@"+proxytest.StartConnectProxy(t, route.proxyTarget))
		}
		_, api := startNode(name, identity.RoleTablet, nodeprocess.Config{Peers: []string{route.peer}, Environment: environment})
		tablets = append(tablets, api)
	}
	for index, writer := range tablets {
		value := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		written, err := writer.Put(ctx, "key", value, client.WithRelayWait(), client.WithTimeout(time.Minute))
		requireNoError(err)
		for _, reader := range append(tablets, relayAPI) {
			record, err := reader.Get(ctx, "key", client.WithAfter(written.Block), client.WithTimeout(time.Minute))
			if requireNoError(err); !bytes.Equal(record.Value, value) {
				t.Errorf("read %.10q of %d bytes, expected the write of tablet %d", record.Value, len(record.Value), index)
			}
		}
	}
}
