package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// sparseFleet is three relays, the first of which writes four times a second, and a tablet of the other two.
type sparseFleet struct {
	*testNetwork
	relays                  []*testNode
	tablet                  *testNode
	upstreamEnd, standbyEnd *testEnd
	writeCount              int
}

func newSparseFleet(t *testing.T) *sparseFleet {
	t.Parallel()
	f := &sparseFleet{testNetwork: newTestNetwork(t)}
	f.relays, f.tablet = newRelayMesh(f.testNetwork, 3), f.addNode("tablet", false)
	f.upstreamEnd = f.connect(f.tablet, f.relays[1])
	f.runFor(time.Second)
	f.standbyEnd = f.connect(f.tablet, f.relays[2])
	f.writeUntil(30*time.Second, func() bool { return false })
	return f
}

// writeUntil reports whether holds became true within timeout.
func (f *sparseFleet) writeUntil(timeout time.Duration, holds func() bool) bool {
	for end := f.now.Add(timeout); f.now.Before(end) && !holds(); f.writeCount++ {
		f.relays[0].write(fmt.Sprint(f.writeCount), 1)
		f.runFor(250 * time.Millisecond)
	}
	return holds()
}

func TestSparseWritesAreAnnouncedRarely(t *testing.T) {
	f := newSparseFleet(t)
	ends := []*testEnd{f.upstreamEnd, f.upstreamEnd.peer, f.standbyEnd, f.standbyEnd.peer}
	for _, end := range ends {
		end.sentKinds = [256]int{}
	}
	// The count from 2.5 s ago is the least that the relay's mark may have.
	var counts []uint64
	f.writeUntil(time.Minute, func() bool {
		counts = append(counts, f.tablet.store.View().BlockCount)
		if mark, expected := f.relays[1].devices.table.GetMark("tablet"), counts[max(0, len(counts)-11)]; len(counts) > 10 && mark.MergedCount < expected {
			t.Fatalf("the mark has %d blocks, expected at least %d", mark.MergedCount, expected)
		}
		if !f.tablet.hasKey(fmt.Sprint(f.writeCount-1, "/0")) {
			t.Fatalf("write %d has not arrived within 250 ms", f.writeCount-1)
		}
		return false
	})
	for _, end := range ends {
		if count, pingCount := end.countSent(&wire.Announce{}), end.countSent(&wire.Ping{}); count > 12 || pingCount > 2 || end.isClosed {
			t.Errorf("%s sent %s %d announcements and %d pings in a minute, with the error %v; expected at most 12 and 2, and none",
				end.node.name, end.Session.peer.Name, count, pingCount, end.err)
		}
	}
	f.runUntil(quietPeriod+time.Second, "the last write is announced on each connection", func() bool {
		digest := f.relays[0].store.View().Digest()
		return ends[0].offer.latest.Digest == digest && ends[1].offer.latest.Digest == digest && ends[2].offer.latest.Digest == digest && ends[3].offer.latest.Digest == digest
	})
}

func TestTabletLeavesAFailingRelayDuringSparseWrites(t *testing.T) {
	for name, test := range map[string]struct {
		startFault func(f *sparseFleet)
		timeout    time.Duration
	}{
		"silent":       {func(f *sparseFleet) { f.upstreamEnd.bytesPerStep, f.upstreamEnd.peer.bytesPerStep = -1, -1 }, 4500 * time.Millisecond},
		"stalled disk": {func(f *sparseFleet) { f.relays[1].isSyncStalled = true }, 7500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSparseFleet(t)
			test.startFault(f)
			start, key := f.now, fmt.Sprint(f.writeCount, "/0")
			f.tablet.write("own", 1)
			if !f.writeUntil(test.timeout, func() bool { return f.tablet.hasKey(key) && f.relays[0].hasKey("own/0") }) {
				t.Fatalf("the writes have not crossed the standby within %v", test.timeout)
			}
			t.Log("failover:", f.now.Sub(start))
		})
	}
}

func TestStandbyConfirmsSparseWritesWithItsAnnouncements(t *testing.T) {
	f := newSparseFleet(t)
	writeOwn := func() bool {
		if f.writeCount%8 == 0 {
			f.tablet.write(fmt.Sprint("own", f.writeCount), 1)
		}
		return false
	}
	f.writeUntil(15*time.Second, writeOwn)
	f.standbyEnd.sentKinds = [256]int{}
	f.writeUntil(time.Minute, writeOwn)
	if count := f.standbyEnd.countSent(&wire.Counts{}); count == 0 || count > 12 {
		t.Errorf("the standby sent %d counts for 30 writes in a minute, expected 1 to 12", count)
	}
	// The upstream takes this write, and its confirmation is lost.
	f.upstreamEnd.bytesPerStep = -1
	f.tablet.write("last", 1)
	if !f.writeUntil(2500*time.Millisecond, func() bool { return f.tablet.store.View().Replication.UnreplicatedCount == 0 }) {
		t.Error("the standby has not confirmed the write")
	}
}
