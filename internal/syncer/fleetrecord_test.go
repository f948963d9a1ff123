package syncer

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
)

// restartWithoutIndex makes the store rebuild its index as it opens, so that only the files outside the index survive.
func (n *testNode) restartWithoutIndex() { n.changeDiskAndRestartWithoutIndex(func() {}) }

func (n *testNode) changeDiskAndRestartWithoutIndex(changeDisk func()) {
	t, config := n.network.t, n.config
	n.close()
	changeDisk()
	requireNoError(t, n.getStoreDirectory().GetChild("index").RemoveAll())
	var err error
	config.RunID++
	config.Store, err = store.Open(store.Options{
		FS: n.fs, Directory: "data", Author: n.author, Manual: true, ValueRunBytes: n.valueRunBytes,
		Now: func() time.Time { return n.network.now }, Random: n.network.random.Uint64,
	})
	requireNoError(t, err)
	n.Replica, err = New(n.network.now, config)
	requireNoError(t, err)
	n.SetSeedsTried()
}

func (n *testNode) expectAwaitedAfter(duration time.Duration, expected ...string) {
	n.network.t.Helper()
	n.network.maintainFor(duration)
	if awaited := n.Status(0).AwaitedDevices; n.State() == StateReady || !slices.Equal(awaited, expected) {
		n.network.t.Fatalf("%s is %v and waits for %q after %v, expected a wait for %q", n.name, n.State(), awaited, duration, expected)
	}
}

func TestRebuildAtOpenRemembersTheRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, neighbour := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("neighbour", false)
	tablet.author = "writer"
	tablet.restartInState(StateReady)
	uplink := network.connect(tablet, relay)
	relay.write("shown", 300)
	network.maintainFor(10 * time.Second)
	tablet.pruneLog()
	tablet.write("order", 5)
	network.maintainUntil(time.Minute, "the relay confirms the writes", func() bool {
		return relay.hasKey("order/4") && tablet.store.View().Replication.CountUnreplicated() == 0
	})
	uplink.close(errors.New("cut"))
	relay.write("order", 5) // These supersede the tablet's versions.

	tablet.restartWithoutIndex()
	network.connect(tablet, neighbour)
	tablet.expectAwaitedAfter(time.Minute, "relay")
	network.connect(tablet, relay)
	network.converge(time.Minute, "shown/0")
	network.maintainUntil(time.Minute, "the tablet is ready", func() bool { return tablet.State() == StateReady })
	if loss := tablet.store.GetLoss(); loss != (store.Loss{}) {
		t.Errorf("loss = %+v, expected none: the relay has every block", loss)
	}
	if live, err := relay.store.FindVersions([]byte("order/0")); len(live) != 1 {
		t.Errorf("order/0 has %d live versions on the relay with the error %v, expected 1", len(live), err)
	}
}

// newFleetWithUnmetRelay returns a fleet whose tablet has been connected only to near, and whose relay far is cut off.
func newFleetWithUnmetRelay(t *testing.T) splitFleet {
	network := newTestNetwork(t)
	f := splitFleet{network, network.addNode("near", true), network.addNode("far", true), network.addNode("tablet", false)}
	backbone := f.connect(f.near, f.far)
	f.connect(f.tablet, f.near)
	f.far.write("shown", 10)
	f.maintainFor(deviceSaveInterval + time.Second)
	backbone.close(errors.New("cut"))
	f.tablet.pruneLog()
	return f
}

func TestRebuiltTabletWithItsExactHeadsWaitsForNoOtherRelay(t *testing.T) {
	t.Parallel()
	f := newFleetWithUnmetRelay(t)
	f.tablet.restartWithoutIndex()
	f.connect(f.tablet, f.near)
	f.maintainUntil(15*time.Second, "the tablet is ready", func() bool { return f.tablet.State() == StateReady })
	if !f.tablet.hasKey("shown/9") {
		t.Error("the tablet is ready without shown/9, which it had shown")
	}
}

func TestRebuiltTabletWaitsForARelayThatItNeverMet(t *testing.T) {
	t.Parallel()
	restartWithRecord := func(f splitFleet, record []byte) {
		f.tablet.changeDiskAndRestartWithoutIndex(func() { requireNoError(t, f.tablet.record.file.Save(record)) })
	}
	// meetFar gives the tablet a block that only far has, through peer.
	meetFar := func(f splitFleet, peer *testNode) {
		f.far.write("later", 1)
		f.connect(peer, f.far)
		f.maintainUntil(time.Minute, "the tablet shows the write", func() bool { return f.tablet.hasKey("later/0") })
		peer.disconnect()
	}
	for name, rebuild := range map[string]func(splitFleet){
		"the disk is a restored copy": func(f splitFleet) {
			requireNoError(t, MarkRestored(f.tablet.store))
			f.tablet.restartInState(StateRecovering)
			f.tablet.restartWithoutIndex()
		},
		"the record is older than the last run": func(f splitFleet) {
			f.tablet.saveRecord(time.Time{})
			record := f.tablet.record.file.Get()
			f.tablet.restartInState(StateReady)
			f.connect(f.tablet, f.near)
			f.near.write("later", 1)
			f.maintainFor(2 * deviceSaveInterval)
			restartWithRecord(f, record)
		},
		"the process was killed": func(f splitFleet) { restartWithRecord(f, f.tablet.record.file.Get()) },
		"the record is damaged": func(f splitFleet) {
			f.tablet.changeDiskAndRestartWithoutIndex(func() {
				for _, path := range control.ListPaths(f.tablet.fs, "data/control", recordFileName) {
					requireNoError(t, fileutil.WriteFile(f.tablet.fs, path, make([]byte, 40)))
				}
			})
		},
		"it could not save that it has run again": func(f splitFleet) {
			f.tablet.close()
			f.tablet.fs = errorfs.Wrap(f.tablet.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
				if isWrite && strings.Contains(operation.Path, "control/") {
					return syscall.ENOSPC
				}
				return nil
			}))
			f.tablet.open()
			meetFar(f, f.tablet)
			f.tablet.pruneLog()
			f.tablet.restartWithoutIndex()
		},
		"the other relay has lost its disk": func(f splitFleet) {
			f.near.replaceDisk(StateRecovering)
			f.tablet.restartWithoutIndex()
		},
		"a neighbour has met that relay": func(f splitFleet) {
			f.tablet.disconnect()
			neighbour := f.addNode("neighbour", false)
			f.connect(f.tablet, neighbour)
			meetFar(f, neighbour)
			f.revoked = []string{neighbour.name}
			f.tablet.pruneLog()
			f.tablet.restartWithoutIndex()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleetWithUnmetRelay(t)
			rebuild(f)
			f.connect(f.tablet, f.near)
			f.tablet.expectAwaitedAfter(time.Minute, "far")
			f.connect(f.near, f.far)
			f.maintainUntil(30*time.Second, "the tablet is ready", func() bool { return f.tablet.State() == StateReady })
		})
	}
}

func TestRebuildAtOpenWaitsForTheHeadsOfItsHoles(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, carrier, writer := network.addNode("relay", true), network.addNode("carrier", false), network.addNode("writer", false)
	uplinks := []*testEnd{network.connect(carrier, relay), network.connect(writer, relay)}
	network.maintainFor(time.Second)
	for _, uplink := range uplinks {
		uplink.close(errors.New("cut"))
	}
	writer.write("shown", 20)
	writer.shareOnlyWith(carrier)
	writer.disconnect()
	carrier.pruneLog()
	relay.write("other", 100) // These make up the block count.
	network.maintainFor(time.Second)

	// The second start finds an index without holes, and must keep the record.
	for range 2 {
		carrier.restartWithoutIndex()
		network.connect(carrier, relay)
		carrier.expectAwaitedAfter(time.Minute, "writer")
	}
	network.connect(writer, relay)
	network.maintainUntil(time.Minute, "the carrier is ready", func() bool { return carrier.State() == StateReady })
	if !carrier.hasKey("shown/19") {
		t.Error("the carrier is ready without shown/19, which it had shown")
	}
}
