package fleet

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/watermark"
)

// faultSlot names something that has at most one fault at a time.
type faultSlot struct {
	// nodeName is empty for the partition.
	nodeName          string
	isNetwork, isDisk bool
}

type activeFault struct {
	requestEnd context.CancelFunc
	ended      chan struct{}
}

// faultTable tracks the faults that are in force.
type faultTable struct {
	mutex  sync.Mutex
	active map[faultSlot]activeFault
}

// injectFault calls begin, and calls end in the background at deadline or on request.
// A zero deadline means on request only. It does nothing if slot already has a fault.
func (t *faultTable) injectFault(slot faultSlot, deadline time.Time, begin, end func()) {
	endContext, requestEnd := context.WithCancel(context.Background())
	fault := activeFault{requestEnd, make(chan struct{})}
	t.mutex.Lock()
	if _, isBusy := t.active[slot]; isBusy {
		t.mutex.Unlock()
		requestEnd()
		return
	}
	if t.active == nil {
		t.active = map[faultSlot]activeFault{}
	}
	t.active[slot] = fault
	t.mutex.Unlock()

	begin()
	go func() {
		if !deadline.IsZero() {
			defer time.AfterFunc(time.Until(deadline), requestEnd).Stop()
		}
		<-endContext.Done()
		end()
		t.mutex.Lock()
		delete(t.active, slot)
		t.mutex.Unlock()
		close(fault.ended)
	}()
}

// endFaults ends the faults in the slots that isSelected accepts, and waits for that.
func (t *faultTable) endFaults(isSelected func(faultSlot) bool) {
	t.mutex.Lock()
	selected := maps.Clone(t.active)
	t.mutex.Unlock()
	maps.DeleteFunc(selected, func(slot faultSlot, _ activeFault) bool { return !isSelected(slot) })
	forEachNode(slices.Collect(maps.Values(selected)), func(fault activeFault) {
		fault.requestEnd()
		<-fault.ended
	})
}

func (t *faultTable) endAll() { t.endFaults(func(faultSlot) bool { return true }) }

// injectProcessFault calls begin, which ends or pauses the process of n, and later starts or resumes it.
func (r *runner) injectProcessFault(ctx context.Context, n *node, name string, deadline time.Time, begin func() error) {
	var start record.Time
	r.faults.injectFault(faultSlot{nodeName: n.Name}, deadline, func() {
		n.recordState(ctx)
		start = record.Now()
		r.recordFailure(ctx, n.Name, begin())
	}, func() {
		if n.process.IsRunning() {
			r.recordFailure(ctx, n.Name, n.process.Process().Resume())
			n.resumeTime.Store(int64(record.Now()))
			n.isUp.Store(true)
		} else {
			r.recordFailure(ctx, n.Name, n.start(ctx))
		}
		r.recorder.Append(record.Event{Kind: record.KindFault, Node: n.Name, Name: name, Start: start})
	})
}

// beginProcessFault performs one of the actions that take a process down.
func (n *node) beginProcessFault(ctx context.Context, action scenario.Action) error {
	dataDirectory := n.process.Config.DataDirectory
	backupDirectory := filepath.Join(n.runner.DataDirectory, "backups", n.Name)
	switch action {
	case scenario.Kill:
		n.kill()
		return nil
	case scenario.Pause:
		n.isUp.Store(false)
		return n.process.Process().Pause()
	case scenario.Backup:
		status, _ := n.sampleStatus(ctx, true) // Zero is a valid lower bound too.
		n.backupBlocks = status.MergedBlocks
		return errors.Join(n.stop(), nodeprocess.CloneDirectory(dataDirectory, backupDirectory, n.Group.DiskMB == 0))
	case scenario.Wipe:
		return n.replaceDisk(ctx, 0, func() error { return os.RemoveAll(dataDirectory) })
	case scenario.Restore:
		return n.replaceDisk(ctx, n.backupBlocks, func() error { return nodeprocess.CloneDirectory(backupDirectory, dataDirectory, n.Group.DiskMB == 0) })
	case scenario.Rollback:
		return n.replaceDisk(ctx, n.backupBlocks, func() error { return rollBackDirectory(backupDirectory, dataDirectory, n.Name) })
	case scenario.Upgrade:
		n.kill()
		n.process.Config.Binary = n.runner.Binary
		return nil
	case scenario.Damage:
		return n.damageDisk(ctx)
	default:
		return n.stop()
	}
}

// rollBackDirectory restores a backup as a disk image would: the node finds a watermark that matches its files.
func rollBackDirectory(backupDirectory, dataDirectory, deviceName string) error {
	if err := nodeprocess.CloneDirectory(backupDirectory, dataDirectory, true); err != nil {
		return err
	}
	return watermark.NewTracker(dataDirectory, deviceName).Record(0)
}

// replaceDisk first waits until the node reports that a peer holds each of its writes.
// No system keeps a write whose only copy is destroyed, and after this wait the checker need excuse none.
func (n *node) replaceDisk(ctx context.Context, mergedBlocks uint64, replace func() error) error {
	// A node that listens may hold the only other copy of a write, so no other disk is lost together with its own.
	lock := n.runner.replacementMutex.RLocker()
	if n.Group.Listen {
		lock = &n.runner.replacementMutex
	}
	lock.Lock()
	defer lock.Unlock()
	if n.Group.Listen {
		// A node that leaves erases its copy once one relay has another.
		if err := waitUntilLeft(ctx, listReplicas(n.runner.nodes)); err != nil {
			return err
		}
	}
	n.writeGate.Lock()
	defer n.writeGate.Unlock()
	for _, replica := range n.replicas {
		if err := replica.waitUntilReplicated(ctx); err != nil {
			return err
		}
	}
	n.recordState(ctx)
	n.kill()
	n.sampleMutex.Lock()
	defer n.sampleMutex.Unlock()
	n.isNewDisk = true
	for _, replica := range n.replicas {
		replica.appendEvent(record.Event{Kind: record.KindDisk, Count: mergedBlocks})
		replica.lastSample, mergedBlocks = record.Status{}, 0 // That is a lower bound for the other datasets.
	}
	return errors.Join(n.runner.recorder.Flush(), replace())
}

// waitUntilReplicated relies on unreplicated_blocks, or on ?wait=relay for every second tablet with edits.
// If either reports a copy too early, the loss of the disk then loses an acknowledged write.
// An earlier confirmation may be from a disk that is gone, so it waits for a new write, which descends from all that n has merged.
func (n *node) waitUntilReplicated(ctx context.Context) error {
	if !n.access.isGranted.Load() {
		return waitUntilLeft(ctx, []*node{n})
	}
	l := n.runner.load
	options := writeOptions{waitForRelay: n.hasEdits.Load() && n.Group.Role == "tablet" && n.Number%2 == 0}
	if last, _ := l.sendWriteLocked(ctx, n, l.generateTrace(), options); last.isOnRelay {
		return nil
	}
	return n.waitForStatus(ctx, defaultStepTimeout, "a peer holds every local write", func(status statusResponse) bool {
		return status.UnreplicatedBlocks == 0
	})
}

// injectOffline runs on every machine, since each proxies its own nodes' connections to the offline node.
func (r *runner) injectOffline(ctx context.Context, description *scenario.Node, deadline time.Time) {
	var start record.Time
	r.faults.injectFault(faultSlot{nodeName: description.Name, isNetwork: true}, deadline, func() {
		r.network.SetOffline(description.Index, true)
		start = record.Now()
	}, func() {
		if n := r.nodeByIndex[description.Index]; n != nil {
			// The last trace of the outage depends on all of its writes, so it times their upload.
			if n.hasLoad.Load() && n.isReady.Load() && n.isUp.Load() && ctx.Err() == nil {
				r.load.sendTrace(ctx, n)
			}
			r.recorder.Append(record.Event{Kind: record.KindFault, Node: n.Name, Name: record.FaultOffline, Start: start})
		}
		r.network.SetOffline(description.Index, false)
	})
}

func (r *runner) injectPartition(side []*scenario.Node, deadline time.Time) {
	event := record.Event{Kind: record.KindFault, Name: string(scenario.Partition), Start: record.Now()}
	var indexes []int
	for _, n := range side {
		indexes, event.Side = append(indexes, n.Index), append(event.Side, n.Name)
	}
	r.faults.injectFault(faultSlot{isNetwork: true}, deadline, func() { r.network.SetPartition(indexes) }, func() {
		r.network.SetPartition(nil)
		r.recorder.Append(event)
	})
}

// setWithheld replaces the blocks that the node withholds. A node that is down gets them when it starts.
func (n *node) setWithheld(ctx context.Context, faults *faultsRequest) error {
	if previous := n.withheld.Swap(faults); !n.isUp.Load() || previous == nil && len(faults.Withhold) == 0 {
		return nil
	}
	return n.api.setFaults(ctx, faults)
}
