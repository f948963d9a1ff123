package tree

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// addRelay connects a relay under the root 1, and answers the first ping after roundTrip.
func addRelay(tablet *Tree, name string, roundTrip time.Duration) *Edge {
	e := tablet.AddEdge(startTime, name, true, 0)
	e.HandleRoute(startTime, &wire.Route{Path: []uint64{1, ComputeRank(name, true)}, Cost: 1})
	e.HandlePong(startTime.Add(roundTrip), &wire.Pong{Number: 1})
	tablet.Update(startTime)
	return e
}

func TestTabletChoosesItsRelay(t *testing.T) {
	const near, far = 20 * time.Millisecond, 200 * time.Millisecond
	for name, test := range map[string]struct {
		first, second   Input
		secondRoundTrip time.Duration
		movesToSecond   bool
	}{
		"nearer, with capacity":     {Input{}, Input{Load: LoadLow}, near, true},
		"nearer, load unknown":      {Input{}, Input{}, near, false},
		"equally far":               {Input{}, Input{Load: LoadLow}, far, false},
		"asked to move":             {Input{Load: LoadExcess}, Input{}, far, true},
		"both overloaded":           {Input{Load: LoadExcess}, Input{Load: LoadExcess}, near, false},
		"the tablet is catching up": {Input{Load: LoadExcess, IsCatchingUp: true}, Input{Load: LoadLow}, near, false},
		"the standby is behind":     {Input{Load: LoadExcess}, Input{Load: LoadLow, IsBehind: true}, near, false},
	} {
		tablet := New(startTime, "tablet", false)
		first, second := addRelay(tablet, "first", far), addRelay(tablet, "second", test.secondRoundTrip)
		first.Input, second.Input = test.first, test.second
		first.LastReceived, second.LastReceived = startTime, startTime
		for range 2 { // The second Update must not undo the first.
			if tablet.Update(startTime); second.GetReport(startTime).IsUpstream != test.movesToSecond {
				t.Errorf("%s: the second relay is the %v", name, second.GetRelation())
			}
		}
	}
}

func TestPausedStreamFailsOverOnlyToANewerConnection(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	tablet := New(startTime, "tablet", false)
	upstream, standby := addRelay(tablet, "first", roundTrip), addRelay(tablet, "second", roundTrip)
	now := startTime.Add(time.Second)
	upstream.LastReceived, upstream.LastActivity = now, now
	if deadline := tablet.GetCheckDeadline(now, now.Add(time.Hour)); deadline != now.Add(maxStreamPause) {
		t.Fatalf("the next check is due in %v, expected %v", deadline.Sub(now), maxStreamPause)
	}
	tablet.Check(now.Add(maxStreamPause))
	now = now.Add(time.Second)
	if !upstream.GetReport(now).IsOverdue || !standby.GetReport(now).IsOverdue {
		t.Fatal("a relay that has not answered the ping is not overdue")
	}
	standby.LastReceived = now
	if tablet.Update(now); upstream.GetRelation() != RelationUpstream {
		t.Fatal("the standby took over before FailoverTimeout")
	}
	standby.HasFailed = true
	spare := tablet.AddEdge(now, "third", true, 0)
	now = now.Add(roundTrip)
	spare.LastReceived = now
	spare.HandleRoute(now, &wire.Route{Path: []uint64{1}})
	if tablet.Update(now); spare.GetRelation() != RelationUpstream {
		t.Error("the new connection did not take over")
	}
}

func TestTabletLeavesAnUpstreamThatIgnoresThePingWhichItsStandbyAnswers(t *testing.T) {
	const roundTrip, step, never = 100 * time.Millisecond, 50 * time.Millisecond, time.Hour
	const pongDelay = maxStreamPause + roundTrip
	ahead := Delivery{OfferAge: step, LeadBlocks: 1}
	for name, test := range map[string]struct {
		// The pong delays count from the last byte of the stream.
		upstreamPongDelay, standbyPongDelay time.Duration
		standby                             Delivery
		doublings                           int
		isCatchingUp                        bool
		expectedFailoverDelay               time.Duration
	}{
		"the upstream is paused":       {never, pongDelay, ahead, 0, false, pongDelay + maxPongSkew + roundTrip},
		"so was the previous one":      {never, pongDelay, ahead, 1, false, pongDelay + 2*maxPongSkew + roundTrip},
		"its pong is retransmitted":    {pongDelay + maxPongSkew, pongDelay, ahead, 0, false, never},
		"the link stalls":              {2*time.Second + maxPongSkew, 2 * time.Second, ahead, 0, false, never},
		"the standby has no new block": {never, pongDelay, Delivery{}, 0, false, never},
		"the tablet is catching up":    {never, pongDelay, ahead, 0, true, never},
	} {
		tablet := New(startTime, "tablet", false)
		upstream, standby := addRelay(tablet, "first", roundTrip), addRelay(tablet, "second", roundTrip)
		pauseTime, failoverDelay := startTime.Add(time.Second), never
		upstream.LastReceived, upstream.LastActivity, standby.Delivery = pauseTime, pauseTime, test.standby
		upstream.IsStreamDrained, tablet.lag.doublings, tablet.lag.lastLag = !test.isCatchingUp, test.doublings, pauseTime
		for elapsed := step; elapsed < FailoverTimeout && failoverDelay == never; elapsed += step {
			now := pauseTime.Add(elapsed)
			for e, delay := range map[*Edge]time.Duration{upstream: test.upstreamPongDelay, standby: test.standbyPongDelay} {
				if elapsed == delay {
					e.LastReceived = now
					e.HandlePong(now, &wire.Pong{Number: e.liveness.pingNumber})
				}
			}
			tablet.Check(now)
			if tablet.Update(now); tablet.upstream == standby {
				failoverDelay = elapsed
			}
		}
		if failoverDelay != test.expectedFailoverDelay {
			t.Errorf("%s: the standby took over after %v, expected %v", name, failoverDelay, test.expectedFailoverDelay)
		}
	}
}
