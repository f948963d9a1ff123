package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	// convergenceTimeout is the time after the last write within which the fleet promises to converge.
	convergenceTimeout = time.Minute
	// samplePrefix is a sixtieth of the keys. A scan of all keys on all tablets would cost more than the measurement.
	samplePrefix = workload.KeyPrefix + "depot-07/"
)

// passBarrier waits until hasArrived has held on each machine with tablets. They tell each other by a key of the dataset.
func (m *fleetMachine) passBarrier(ctx context.Context, name string, hasArrived func() bool) error {
	prefix, hasWritten := "barrier/"+name+"/", m.machineIndex < 0
	for network.Sleep(ctx, time.Second) {
		reader := m.nodes[0]
		if m.machineIndex >= 0 {
			if reader = m.load.chooseWriter(0, true); reader == nil {
				continue
			}
		}
		if !hasWritten && hasArrived() {
			m.load.apply(ctx, reader, dagkv.Operation{Key: fmt.Sprint(prefix, m.machineIndex), Value: []byte("{}")})
			hasWritten = true
		}
		if keys, err := reader.digestPrefix(ctx, prefix); err == nil && keys.KeyCount == m.machineCount {
			return nil
		}
	}
	return fmt.Errorf("wait until all machines are %s: %w", name, ctx.Err())
}

// readFinalStates follows the end of this machine's writes. Relays, and one tablet that differs between machines, read all keys.
func (m *fleetMachine) readFinalStates(ctx context.Context) error {
	nodes := slices.DeleteFunc(slices.Clone(m.nodes), func(n *fleetNode) bool { return !n.IsRunning() })
	for _, n := range nodes {
		m.network.GetLink(n.index).EndFaults()
	}
	convergenceContext, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	err := m.passBarrier(convergenceContext, "stopped", func() bool {
		return !slices.ContainsFunc(nodes, func(n *fleetNode) bool {
			status, err := n.readStatus(convergenceContext)
			return err != nil || status.UnconfirmedBlocks > 0
		})
	})
	var group errgroup.Group
	for index, n := range nodes {
		group.Go(func() error {
			return n.readFinalState(ctx, convergenceContext, n.record.isRelay() || index == len(nodes)-1-m.machineIndex%len(nodes))
		})
	}
	return errors.Join(err, group.Wait())
}

// readFinalState waits until the heads have been the same for quietTime, or convergenceContext ends. The report compares the results.
func (n *fleetNode) readFinalState(ctx, convergenceContext context.Context, readsAllKeys bool) (err error) {
	const quietTime = 5 * time.Second
	final := &n.record.Final
	for isWaiting := true; isWaiting; isWaiting = network.Sleep(convergenceContext, quietTime) {
		status, err := n.readStatus(ctx)
		if err != nil {
			return err
		}
		if status.HeadsDigest == final.HeadsDigest && status.LagBlocks == 0 {
			break
		}
		final.HeadsDigest, final.MergedBlocks = status.HeadsDigest, status.MergedBlocks
	}
	ctx, cancel := context.WithTimeout(ctx, n.machine.env.timeout)
	defer cancel()
	if final.Sample, err = n.digestPrefix(ctx, samplePrefix); err == nil && readsAllKeys {
		final.State, err = n.digestRecords(ctx)
	}
	return err
}
