package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

type demoNode struct {
	*nodeprocess.Node
	name   string
	client *client.Client
	// datasets is the last list received. isServing is true if the last request found all of them ready.
	datasets []dagkv.DatasetStatus
	// depot is the dataset that receives a tablet's load, or nil.
	depot     atomic.Pointer[client.Client]
	isServing atomic.Bool
	// isDown is true once superviseNodes has reported the exit of the process.
	isDown bool
}

// demoFleet owns the demo's directory, processes and links.
type demoFleet struct {
	output    io.Writer
	directory string
	// nodes holds the relays and then the tablets.
	nodes, tablets []*demoNode
	depots         []demoDepot
	proxies        []*linkproxy.Proxy
	generator      *workload.Generator
	writeCount     atomic.Int64
}

func (f *demoFleet) start(ctx context.Context, relayCount, tabletCount int) error {
	fleetDirectory := f.getFleetDirectory()
	if err := identity.InitFleet(fleetDirectory); err != nil {
		return err
	}
	authority, err := identity.OpenFleet(fleetDirectory)
	if err != nil {
		return err
	}
	var relayAddresses []string
	for index := range relayCount {
		relay, err := f.startNode(authority, identity.RoleRelay, index+1, relayAddresses)
		if err != nil {
			return err
		}
		relayAddresses = append(relayAddresses, relay.Config.ListenAddress)
	}
	startContext, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	for _, relay := range f.nodes {
		if err := relay.WaitUntilReady(startContext); err != nil {
			return err
		}
	}
	// Most depots have several tablets, so that a write on one can be watched on another.
	if err := f.createDatasets(ctx, min(relayCount, (tabletCount+1)/2)); err != nil {
		return err
	}
	for index := range tabletCount {
		if _, err := f.startNode(authority, identity.RoleTablet, index+1, []string{f.getDepot(index).seedAddress}); err != nil {
			return err
		}
	}
	f.tablets = f.nodes[relayCount:]
	if err := f.grantDatasets(ctx); err != nil {
		return err
	}
	return f.waitUntilGranted(ctx)
}

func (f *demoFleet) getFleetDirectory() string { return filepath.Join(f.directory, "fleet") }

// startNode enrolls and starts a node. The first one creates the dataset.
func (f *demoFleet) startNode(authority *identity.Fleet, role identity.Role, number int, peers []string) (*demoNode, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s-%d", role, number)
	config := nodeprocess.Config{
		Binary:          binary,
		DataDirectory:   filepath.Join(f.directory, name),
		CredentialsFile: filepath.Join(f.directory, name+".pem"),
		LogFile:         filepath.Join(f.directory, name+demoLogSuffix),
		Peers:           peers,
		// Discovery would lead the tablets past their links.
		DisableDiscovery: true,
	}
	// Variables that configure the user's real node must not reach these.
	for _, variable := range os.Environ() {
		if variableName, _, _ := strings.Cut(variable, "="); strings.HasPrefix(variableName, "DAGKV_") && variableName != tokenVariable {
			config.Environment = append(config.Environment, variableName+"=")
		}
	}
	credentials, err := authority.Enroll(name, role)
	if err != nil {
		return nil, err
	}
	if err := identity.WriteSecret(config.CredentialsFile, credentials); err != nil {
		return nil, err
	}
	if len(f.nodes) == 0 {
		if err := dagkv.Init(config.DataDirectory, config.CredentialsFile); err != nil {
			return nil, err
		}
	}
	process, err := nodeprocess.NewNode(config)
	if err != nil {
		return nil, err
	}
	node := &demoNode{Node: process, name: name, client: client.New(process.Config.APIAddress, process.Config.Token)}
	f.nodes = append(f.nodes, node)
	return node, node.Start()
}

// close kills the nodes, since their data is about to be removed.
func (f *demoFleet) close() error {
	for _, node := range f.nodes {
		node.Kill()
		node.client.Close()
	}
	for _, proxy := range f.proxies {
		_ = proxy.Close() // Only closing a listener twice fails.
	}
	return os.RemoveAll(f.directory)
}
