package syncer

import (
	"fmt"
	"testing"
	"time"
)

// replaceGateways disconnects outageCount gateways for good, one in each round. After each outage but the last, the holder uploads through a new one.
// If hasCopy is set, each new gateway has the holder's blocks, and announces them as its own upload.
func (f gatewayFleet) replaceGateways(outageCount int, hasCopy bool) {
	gateway := f.gateway
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(3 * time.Second)
	for index := range outageCount - 1 {
		gateway.disconnect()
		if gateway = f.addNode(fmt.Sprint("gateway ", index), false); hasCopy {
			gateway.copyLog(f.holder)
			gatewayFleet{splitFleet: f.splitFleet, holder: gateway}.resumeStalledUpload(f.near)
		} else {
			f.connect(gateway, f.near)
			f.tablet.expectNotReadyFor(3 * time.Second)
			f.resumeStalledUpload(gateway)
		}
		f.tablet.expectNotReadyFor(25 * time.Second)
	}
	gateway.disconnect()
	f.resumeStalledUpload(f.far)
	f.runFor(time.Minute)
}

func TestReplacedDiskFollowsAnUploadAcrossGatewayOutages(t *testing.T) {
	t.Parallel()
	for name, hasCopy := range map[string]bool{"forwarded": false, "copied": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newGatewayFleet(t)
			f.replaceGateways(5, hasCopy)
			f.tablet.expectNotReadyFor(time.Second)
			f.holder.disconnect()
			f.connect(f.far, f.holder)
			f.expectTabletReadyWithKey("site/2999")
		})
	}
}

func TestReplacedDiskWaitsAcrossSixGatewayOutages(t *testing.T) {
	t.Parallel()
	f := newGatewayFleet(t)
	f.replaceGateways(6, false)
	f.tablet.expectAwaitedAfter(time.Second, f.holder.name)
}

func TestUploadsAfterTheAwaitedOneCauseNoFurtherRound(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	holder, uplink := f.startUploadOfShownWrites(f.near)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(2 * time.Second)
	// The first interruption precedes the answer to the probe, so only the second one names the holder's heads.
	uplink = f.moveUpload(uplink, holder, f.far, 2)
	f.tablet.expectNotReadyFor(20 * time.Second)
	uplink = f.moveUpload(uplink, holder, f.near, 2)
	other := gatewayFleet{splitFleet: f, holder: f.addNode("other", false)}
	other.holder.write("unrelated", 3000)
	other.resumeStalledUpload(f.far)
	f.tablet.expectNotReadyFor(25 * time.Second)
	uplink.bytesPerStep = 0
	other.holder.disconnect()
	other.resumeStalledUpload(f.near)
	f.expectTabletReadyWithKey("site/2999")
}
