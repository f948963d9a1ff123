package syncer

import (
	"fmt"
	"testing"
	"time"
)

// mergeDivergentStates reports whether a relay merges the states of two tablets within 25 periods. Each state needs
// several connections, and lacks the other. Each link is up for uptime per period, half a period after the other.
func mergeDivergentStates(t *testing.T, uptime, period time.Duration, bytesPerStep int) (isMerged bool) {
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	tablets := []*testNode{network.addNode("first", false), network.addNode("second", false)}
	for index, tablet := range tablets {
		tablet.write(tablet.name, 1+index)
		tablet.writeRandom(1000, 4000)
		tablet.pruneLog()
	}
	links, start := make([]*testEnd, len(tablets)), network.now
	for !isMerged && network.now.Sub(start) < 25*period {
		for index, tablet := range tablets {
			isUp := (network.now.Sub(start)+time.Duration(index)*period/2)%period < uptime
			if isUp && links[index] == nil {
				links[index] = network.connect(relay, tablet)
				links[index].bytesPerStep, links[index].reportsPartialFrames = bytesPerStep, true
			} else if !isUp && links[index] != nil {
				links[index].close(nil)
				links[index] = nil
			}
		}
		network.stepWithMaintenance()
		isMerged = relay.hasKey("first/0") && relay.hasKey("second/0")
	}
	return isMerged
}

func TestDivergentSendersOnFlakyLinksBothFinish(t *testing.T) {
	t.Parallel()
	for uptime, period := range map[time.Duration]time.Duration{9 * time.Second: 16 * time.Second, 8 * time.Second: time.Minute} {
		t.Run(fmt.Sprint(uptime, " of ", period), func(t *testing.T) {
			t.Parallel()
			if !mergeDivergentStates(t, uptime, period, 1500) {
				t.Error("timeout: the relay has not merged both states")
			}
		})
	}
}

func TestDivergentSendersOnLongConnectionsBothFinish(t *testing.T) {
	t.Parallel()
	if !mergeDivergentStates(t, 40*time.Second, 80*time.Second, 500) {
		t.Error("timeout: the relay has not merged both states")
	}
}
