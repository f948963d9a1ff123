package fleet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
)

const codeUnknownDataset = "unknown_dataset"

// accessState is what the harness has granted a node.
type accessState struct {
	// isGranted says that the node must hold the dataset in the end.
	isGranted atomic.Bool
	// mayRefuseWrites says that some grant has had less than write access.
	mayRefuseWrites atomic.Bool
	// isErased says that the node has been seen without the dataset since its grant ended.
	isErased atomic.Bool
}

func listReplicas(nodes []*node) (replicas []*node) {
	for _, n := range nodes {
		replicas = append(replicas, n.replicas...)
	}
	return replicas
}

// listHolders returns the replicas of dataset that are granted on nodes.
func listHolders(nodes []*node, dataset string) []*node {
	return slices.DeleteFunc(listReplicas(nodes), func(n *node) bool { return n.dataset != dataset || !n.access.isGranted.Load() })
}

func (d *device) getReplica(dataset string) *node {
	return d.replicas[slices.IndexFunc(d.replicas, func(n *node) bool { return n.dataset == dataset })]
}

// isListedRelay reports whether the descriptor of the dataset of n names its device.
func (n *node) isListedRelay() bool {
	s := n.runner.Scenario
	relays, _ := s.FindNodes(s.Datasets[slices.Index(s.ListDatasetNames(), n.dataset)].Relays) // Parse validated the names.
	return slices.Contains(relays, n.Node)
}

// createDatasets signs the descriptors and the first grants, and waits until the nodes follow them.
func (r *runner) createDatasets(ctx context.Context) error {
	if len(r.Scenario.Datasets) == 0 {
		return nil
	}
	for _, dataset := range r.Scenario.Datasets {
		relays, _ := r.Scenario.FindNodes(dataset.Relays) // Parse validated the names.
		arguments := []string{"--name", dataset.Name}
		for _, relay := range relays {
			n := r.nodeByIndex[relay.Index].getReplica(dataset.Name)
			n.recordGrant(record.AccessWrite)
			arguments = append(arguments, "--relay", n.Name+"="+n.process.Config.AdvertiseAddress)
		}
		if err := r.nodeByIndex[relays[0].Index].runFleetCommand(ctx, "dataset", arguments); err != nil {
			return err
		}
	}
	for _, n := range r.nodes {
		if grant := n.Group.Grant; len(grant.Write)+len(grant.Read) > 0 {
			if err := n.setGrant(ctx, grant); err != nil {
				return err
			}
		}
	}
	return waitUntil(ctx, startTimeout, "every granted dataset is ready", func() bool {
		return !slices.ContainsFunc(listReplicas(r.nodes), func(n *node) bool { return !n.Group.Stopped && n.access.isGranted.Load() && !n.isReady.Load() })
	})
}

// runFleetCommand runs "dagkv fleet" against the relay d.
func (d *device) runFleetCommand(ctx context.Context, name string, arguments []string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	config := d.process.Config
	arguments = append([]string{"fleet", name, filepath.Join(d.runner.credentialsDirectory, authorityDirectoryName), "--api", config.APIAddress}, arguments...)
	command := exec.CommandContext(ctx, d.runner.Binary, arguments...)
	command.Env = append(os.Environ(), "DAGKV_TOKEN="+config.Token)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("dagkv %v: %w: %s", arguments, err, output)
	}
	return nil
}

// setGrant replaces the grant of n through any relay that answers.
func (n *node) setGrant(ctx context.Context, grant scenario.Grant) error {
	n.runner.replacementMutex.Lock() // The fleet directory takes one command at a time too.
	defer n.runner.replacementMutex.Unlock()
	// The default dataset needs no grant, and makes an otherwise empty one valid.
	arguments := []string{"--name", n.Name, "--write", "default"}
	for _, replica := range n.replicas[1:] {
		access := record.AccessNone
		switch {
		case replica.isListedRelay():
			continue
		case slices.Contains(grant.Write, replica.dataset):
			access, arguments = record.AccessWrite, append(arguments, "--write", replica.dataset)
		case slices.Contains(grant.Read, replica.dataset):
			access, arguments = record.AccessRead, append(arguments, "--read", replica.dataset)
		}
		// The checker must know whether a dataset that returns starts from an empty store.
		if access != record.AccessNone {
			if err := waitUntilLeft(ctx, []*node{replica}); err != nil {
				return err
			}
		}
		replica.recordGrant(access)
	}
	var lastError error
	if err := waitUntil(ctx, defaultStepTimeout, "a relay takes the grant", func() bool {
		return slices.ContainsFunc(n.runner.nodes, func(relay *node) bool {
			if relay.Group.Role != "relay" || !relay.isUp.Load() {
				return false
			}
			lastError = relay.runFleetCommand(ctx, "grant", arguments)
			return lastError == nil
		})
	}); err != nil {
		return fmt.Errorf("%w; last error: %w", err, lastError)
	}
	return nil
}

func (n *node) recordGrant(access record.Access) {
	n.appendEvent(record.Event{Kind: record.KindGrant, Access: access})
	wasGranted := n.access.isGranted.Load()
	if access == record.AccessRead || wasGranted && access == record.AccessNone {
		n.access.mayRefuseWrites.Store(true)
	}
	n.access.isGranted.Store(access != record.AccessNone)
	if wasGranted {
		n.access.isErased.Store(false)
	}
}

// acceptRefusal records err if that refuses a request for lack of access, and reports whether the grants explain it.
func (n *node) acceptRefusal(start record.Time, err error) bool {
	switch {
	case hasErrorCode(err, codeUnknownDataset):
		return !n.access.isGranted.Load() || !n.hasServedSince(start)
	case hasErrorCode(err, "forbidden"):
		n.appendEvent(record.Event{Kind: record.KindRefusal, Access: record.AccessRead})
		return n.access.mayRefuseWrites.Load()
	}
	return false
}

// recordErasure notes that the node does not hold the dataset. The caller holds sampleMutex.
func (n *node) recordErasure() {
	if n.access.isGranted.Load() {
		return
	}
	if !n.access.isErased.Swap(true) || n.lastSample != (record.Status{}) {
		n.appendEvent(record.Event{Kind: record.KindRefusal})
		n.appendEvent(record.Event{Kind: record.KindDisk})
		n.lastSample, n.rebuildCount = record.Status{}, 0
	}
	if serving := n.serving.Swap(nil); serving != nil {
		n.isReady.Store(false)
		n.runner.observers.Go(func() { n.readWhenReady(n.runner.runContext, serving.process, "", 0) })
	}
}

// haveLeft reports whether those of replicas that have no grant are gone from their processes and disks.
func haveLeft(ctx context.Context, replicas []*node) bool {
	return !slices.ContainsFunc(replicas, func(n *node) bool {
		if n.access.isGranted.Load() {
			return false
		}
		_, statusError := n.sampleStatus(ctx, false)
		_, err := os.Stat(filepath.Join(n.process.Config.DataDirectory, layout.DatasetDirectoryName, n.dataset))
		if !os.IsNotExist(err) || statusError == nil {
			return true
		}
		n.sampleMutex.Lock()
		defer n.sampleMutex.Unlock()
		n.recordErasure() // A node that is down has not answered.
		return false
	})
}

func waitUntilLeft(ctx context.Context, replicas []*node) error {
	return waitUntil(ctx, defaultStepTimeout, "each dataset without a grant is erased", func() bool { return haveLeft(ctx, replicas) })
}
