package readiness

import (
	"testing"
	"time"
)

// relay1 and its tablet have all that the peers of relay1 have. Those forward its records to relay0 with a delay.
func TestLagIncludesLagOfDistantRelay(t *testing.T) {
	const blocksPerSecond, delaySeconds = 250, 4
	for _, lagCount := range []uint64{0, 30000} {
		f := newTestRelays(2, func(int, int) bool { return false })
		distant := f.tables[1]
		distant.AddPeer(f.now, "tablet", false)
		inFlight := make([][]Device, delaySeconds)
		for second := range uint64(100) {
			f.now, f.count = f.now.Add(time.Second), f.count+blocksPerSecond
			condition := Condition{LastContact: f.now, SharedCount: f.count, Position: Position{RunID: 1, Epoch: 1, MergedCount: f.count}}
			f.tables[0].Observe(f.now, "relay0", Condition{LastContact: f.now, SharedCount: f.count + lagCount}, false)
			distant.Observe(f.now, "relay1", condition, false)
			distant.Observe(f.now, "tablet", condition, true)
			for _, device := range inFlight[0] {
				f.deliver(0, device)
			}
			if inFlight = append(inFlight[1:], distant.TakeUpdates(f.now)); second < 2*delaySeconds {
				continue
			}
			for _, name := range []string{"relay1", "tablet"} {
				if report := f.getReport(0, name); !report.IsConnected || report.LagBlocks > lagCount || report.LagBlocks+MaxInFlightBlocks < lagCount {
					t.Fatalf("after %d s, relay0 reports %+v of %s, expected about %d lag blocks", second, report, name, lagCount)
				}
			}
		}
	}
}
