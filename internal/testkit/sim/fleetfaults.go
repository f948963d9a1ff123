package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

// A faulty access link has the faults of the scenario fleet-1000. The intervals are means of exponential distributions.
const (
	stallDuration                            = 4 * time.Second
	stallInterval, cutInterval, dropInterval = 30 * time.Second, 20 * time.Second, 60 * time.Second
)

// startLinkFaults injects faults into the access link of tablet for as long as the fleet writes.
func (f *fleet) startLinkFaults(tablet *node) {
	cutLinks := func(isSilent bool) {
		for _, l := range tablet.links {
			l.cut(isSilent)
		}
	}
	f.repeatFault(cutInterval, 0, func() { cutLinks(false) })
	f.repeatFault(dropInterval, 0, func() {
		tablet.access.dropCount++
		cutLinks(true)
	})
	f.repeatFault(stallInterval, stallDuration, func() {
		tablet.access.stallEnd = f.now + stallDuration
		f.stallStarts[tablet.index] = append(f.stallStarts[tablet.index], f.now)
	})
}

func (f *fleet) repeatFault(meanInterval, duration time.Duration, inject func()) {
	f.schedule(time.Duration(f.faultRandom.ExpFloat64()*float64(meanInterval)), func() {
		if f.isWriting {
			inject()
			f.schedule(duration, func() { f.repeatFault(meanInterval, duration, inject) })
		}
	})
}

// wipeTablet restarts n with an empty disk. It must serve again with each block that it had shown and that a relay has.
func (f *fleet) wipeTablet(n *node) {
	shown := n.process.view.Heads
	n.restartDelay = 0
	n.crashNow(crashPowerLoss)
	n.disk, n.diskNumber, f.isSlowed[n.index], f.seenEnds[n.index] = vfs.NewCrashableMem(), n.diskNumber+1, true, 0
	isOnRelay := func(head store.Head) bool {
		return slices.ContainsFunc(f.nodes[:f.config.RelayCount], func(relay *node) bool { return relay.hasMerged(head) })
	}
	shown, startedAt := slices.DeleteFunc(slices.Clone(shown), func(head store.Head) bool { return !isOnRelay(head) }), f.now
	var checkRecovery func()
	checkRecovery = func() {
		if !n.isReady() {
			f.schedule(10*time.Millisecond, checkRecovery)
		} else if f.recoveryTimes = append(f.recoveryTimes, f.now-startedAt); slices.ContainsFunc(shown, func(head store.Head) bool { return !n.hasMerged(head) }) {
			f.failf("%s is ready without a block that it had shown", n.name)
		}
	}
	checkRecovery()
}

func (n *node) hasMerged(head store.Head) bool {
	if n.process == nil {
		return false
	}
	isMerged, _ := n.process.store.IsMerged(head.Ref())
	return isMerged
}

// crossAccessLink returns the earliest time at which bytes that reach the access link of n at the time at can have crossed it.
func (f *fleet) crossAccessLink(n *node, at time.Duration) time.Duration {
	at += n.access.delay
	for _, start := range f.stallStarts[n.index] {
		if start <= at && at < start+stallDuration {
			at = start + stallDuration
		}
	}
	return at
}

// computeFloors returns the SlowestReplicaP99 and LastReplicaP99 of a protocol that only the access links' delays and stalls hold up.
func (f *fleet) computeFloors(faultyTablets []*node) (slowest, last time.Duration) {
	writes := slices.Collect(maps.Values(f.writes))
	maxLatencies := make([]time.Duration, len(writes))
	for _, tablet := range faultyTablets {
		latencies := make([]time.Duration, len(writes))
		for index, write := range writes {
			if write.author != tablet {
				latencies[index] = f.crossAccessLink(tablet, f.crossAccessLink(write.author, write.at)) - write.at
				maxLatencies[index] = max(maxLatencies[index], latencies[index])
			}
		}
		slowest = max(slowest, findP99(latencies))
	}
	return slowest, findP99(maxLatencies)
}

func findP99(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)*99/100]
}

// RelayFault is a way in which a relay is slow while its connections stay open.
type RelayFault string

// The values of FleetConfig.RelayFault.
const (
	RelayFaultPause RelayFault = "pause"
	// RelayFaultCPU makes each action of the process, such as handling a frame, take FleetConfig.ActionTime.
	RelayFaultCPU RelayFault = "cpu"
	// RelayFaultDisk stalls the fsync of the log.
	RelayFaultDisk RelayFault = "disk"
)

// slowRelays applies config.RelayFault to some of relays for duration.
func (f *fleet) slowRelays(relays []*node, duration time.Duration) {
	var slowed []*node
	for _, n := range sortBusiestFirst(relays) {
		switch {
		case n.process == nil:
		case slices.ContainsFunc(n.process.replica.Status(0).Peers, isSource):
			slowed = append(slowed, n)
		case !f.config.SparesRoot:
			slowed = slices.Insert(slowed, 0, n)
		}
	}
	for _, n := range slowed[:min(len(slowed), f.config.SlowRelayCount)] {
		f.isSlowed[n.index] = true
		switch f.config.RelayFault {
		case RelayFaultPause:
			n.setPause(duration)
		case RelayFaultCPU:
			n.actionTime = f.config.ActionTime
			f.schedule(duration, func() { n.actionTime = 0 })
		case RelayFaultDisk:
			n.syncStallEnd = f.now + duration
		default:
			f.failf("RelayFault is %q, expected pause, cpu or disk", f.config.RelayFault)
		}
	}
}

// runWhenCPUIsFree queues action behind the earlier ones, each of which takes node.actionTime.
func (p *process) runWhenCPUIsFree(action func()) {
	if p.waitingActions = append(p.waitingActions, action); len(p.waitingActions) == 1 {
		p.runWaitingAction()
	}
}

func (p *process) runWaitingAction() {
	n := p.node
	n.world.schedule(n.actionTime, func() {
		if n.process == p {
			p.execute(p.waitingActions[0])
			if p.waitingActions = p.waitingActions[1:]; len(p.waitingActions) > 0 {
				p.runWaitingAction()
			}
		}
	})
}

// countSourceChanges returns the changes of upstream of the running processes.
func countSourceChanges(nodes []*node) (count uint64) {
	for _, n := range nodes {
		if n.process != nil {
			count += n.process.replica.Counters().SourceChanges - n.process.earlierSourceChanges
		}
	}
	return count
}
