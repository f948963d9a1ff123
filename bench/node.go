package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

// node is a dagkv process of a dataset's fleet.
type node struct {
	*nodeprocess.Node
	client  *client.Client
	dataset *dataset
}

// newNode enrolls a device and returns its node, not yet started.
func (d *dataset) newNode(ctx context.Context, name, role string, config nodeprocess.Config) (_ *node, err error) {
	if config.CredentialsFile, err = d.enrollDevice(ctx, name, role); err != nil {
		return nil, err
	}
	if config.DataDirectory == "" {
		config.DataDirectory = filepath.Join(d.build.env.workDirectory, name)
	}
	// Without discovery no node can bypass its link proxy.
	config.Binary, config.LogFile, config.DisableDiscovery = d.build.binary, config.DataDirectory+".log", true
	process, err := nodeprocess.NewNode(config)
	if err != nil {
		return nil, err
	}
	return &node{Node: process, client: client.New(process.Config.APIAddress, process.Config.Token), dataset: d}, nil
}

// newTablet returns an empty tablet with the memory cap, not yet started.
func (d *dataset) newTablet(ctx context.Context, name string, cpus []int, peers ...string) (*node, error) {
	limits := nodeprocess.Limits{CPUs: cpus, MemoryBytes: d.build.env.memoryLimitBytes}
	return d.newNode(ctx, name, "tablet", nodeprocess.Config{Peers: peers, Limits: limits})
}

// relay is a running node that holds the history.
type relay struct {
	*node
	// initialStatus is the status before any other node connected.
	initialStatus dagkv.Status
}

// startRelay serves a copy of the dataset.
func (d *dataset) startRelay(ctx context.Context, name string, cpus []int) (*relay, error) {
	directory, err := d.copyData(name)
	if err != nil {
		return nil, err
	}
	return d.startRelayIn(ctx, directory, cpus)
}

func (d *dataset) startRelayIn(ctx context.Context, directory string, cpus []int, peers ...string) (*relay, error) {
	config := nodeprocess.Config{DataDirectory: directory, Peers: peers, ExtraArguments: []string{"--force-ready"}, Limits: nodeprocess.Limits{CPUs: cpus}}
	if !d.build.env.allowSnapshots {
		// A snapshot skips the overwritten blocks, so it would hide the speed of block transfer. See journal/baseline.md.
		config.ExtraArguments = append(config.ExtraArguments, "--snapshot-min-bytes=-1")
	}
	// A build of the first release needs this to send a snapshot from its only relay. Later builds ignore it.
	config.Environment = append(config.Environment, "DAGKV_UNCONFIRMED_SNAPSHOTS=true")
	node, err := d.newNode(ctx, filepath.Base(directory), "relay", config)
	if err != nil {
		return nil, err
	}
	started := &relay{node: node}
	if err = node.startAndWait(ctx); err == nil {
		started.initialStatus, err = node.readStatus(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, node.stop())
	}
	return started, nil
}

// startAndWait returns once the API answers.
func (n *node) startAndWait(ctx context.Context) error {
	if err := n.Start(); err != nil {
		return err
	}
	return n.WaitUntilHealthy(ctx)
}

func (n *node) readStatus(ctx context.Context) (dagkv.Status, error) {
	status, err := n.client.Status(ctx)
	if err != nil {
		return status, errors.Join(err, n.CheckRunning())
	}
	return status, nil
}

// waitForStatus returns the first status that satisfies condition.
func (n *node) waitForStatus(ctx context.Context, condition func(*dagkv.Status) bool) (status dagkv.Status, err error) {
	err = waitUntil(ctx, func() (bool, error) {
		if status, err = n.readStatus(ctx); err != nil {
			return false, err
		}
		return condition(&status), nil
	})
	return status, err
}

func (n *node) readUsage() (nodeprocess.Usage, error) { return n.Process().ReadUsage() }

// stop shuts the node down and deletes its data.
func (n *node) stop() error {
	n.client.Close()
	return errors.Join(n.Stop(), os.RemoveAll(n.Config.DataDirectory))
}

func (n *node) digestRecords(ctx context.Context) (workload.StateDigest, error) {
	return n.digestPrefix(ctx, workload.KeyPrefix)
}

func (n *node) digestPrefix(ctx context.Context, prefix string) (state workload.StateDigest, err error) {
	for record, err := range n.client.Scan(ctx, dagkv.ScanOptions{Prefix: prefix}) {
		if err != nil {
			return state, errors.Join(err, n.CheckRunning())
		}
		state.AddHash(workload.HashRecord(record.Key, record.Value))
	}
	return state, nil
}

// verifyReplica checks the heads against headsDigest, that no block arrived
// twice, and every record and the conflict count against the generator's.
func (n *node) verifyReplica(ctx context.Context, headsDigest string) error {
	status, err := n.readStatus(ctx)
	if err != nil {
		return err
	}
	state, err := n.digestRecords(ctx)
	if err != nil {
		return err
	}
	var conflictCount int
	for _, err := range n.client.Conflicts(ctx, dagkv.ScanOptions{Prefix: workload.KeyPrefix}) {
		if err != nil {
			return errors.Join(err, n.CheckRunning())
		}
		conflictCount++
	}
	return errors.Join(
		expectEqual("heads_digest", status.HeadsDigest, headsDigest),
		expectEqual("blocks_duplicate", status.Counters.BlocksDuplicate, 0),
		expectEqual("state", state, n.dataset.summary.State),
		expectEqual("conflict count", conflictCount, n.dataset.summary.ConflictCount),
	)
}

func (b *build) getName() string { return b.name }

func (b *build) startSource(ctx context.Context, spec history.Spec, _ link) (source, error) {
	dataset, err := b.loadDataset(ctx, spec)
	if err != nil {
		return nil, err
	}
	relay, err := dataset.startRelay(ctx, "relay", b.env.sourceCPUs)
	if err != nil {
		return nil, err
	}
	// Enrolment happens here, outside the timed part.
	tablet, err := dataset.newTablet(ctx, "tablet", b.env.receiverCPUs)
	if err != nil {
		return nil, errors.Join(err, relay.stop())
	}
	return &dagkvSource{relay: relay, tablet: tablet}, nil
}

type dagkvSource struct {
	*relay
	tablet *node
}

func (s *dagkvSource) getAddress() string { return s.Config.ListenAddress }

func (s *dagkvSource) startReceiver(ctx context.Context, directory, peerAddress string) (receiver, error) {
	s.tablet.Config.DataDirectory, s.tablet.Config.Peers = directory, []string{peerAddress}
	if err := s.tablet.startAndWait(ctx); err != nil {
		return nil, errors.Join(err, s.tablet.stop())
	}
	return &dagkvReceiver{node: s.tablet, target: s.initialStatus}, nil
}

type dagkvReceiver struct {
	*node
	target dagkv.Status
}

func (r *dagkvReceiver) readProgress(ctx context.Context) (float64, error) {
	status, err := r.readStatus(ctx)
	if status.State == dagkv.StateReady && status.HeadsDigest == r.target.HeadsDigest {
		return 1, err
	}
	return float64(status.MergedBlocks) / float64(r.target.MergedBlocks+1), err
}

func (r *dagkvReceiver) verifyState(ctx context.Context) error {
	return r.verifyReplica(ctx, r.target.HeadsDigest)
}
