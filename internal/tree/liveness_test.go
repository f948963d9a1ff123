package tree

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func TestStalledPingAtMostDoublesTheRoundTrip(t *testing.T) {
	e := New(startTime, "tablet", false).AddEdge(startTime, "relay", true, 0)
	now := startTime
	for _, step := range []struct {
		sample, expected time.Duration
		needsReping      bool
	}{
		{4 * time.Second, 4 * time.Second, true},
		{100 * time.Millisecond, 100 * time.Millisecond, false},
		{4 * time.Second, 200 * time.Millisecond, true},
		{700 * time.Millisecond, 400 * time.Millisecond, true},
		{700 * time.Millisecond, 700 * time.Millisecond, false},
	} {
		now = now.Add(step.sample)
		e.HandlePong(now, &wire.Pong{Number: e.liveness.pingNumber})
		if e.GetRoundTrip() != step.expected || e.liveness.needsReping != step.needsReping {
			t.Fatalf("the round trip is %v with needsReping=%v, expected %+v", e.GetRoundTrip(), e.liveness.needsReping, step)
		}
		e.sendPing(now)
	}
}

// runUntilTimeout checks e every 100 ms, and returns the time of its first error, or now+limit.
func runUntilTimeout(e *Edge, now time.Time, limit time.Duration, beforeCheck func(time.Time)) (time.Time, error) {
	for end := now.Add(limit); now.Before(end); {
		now = now.Add(100 * time.Millisecond)
		if beforeCheck != nil {
			beforeCheck(now)
		}
		e.tree.Update(now)
		if err := e.Check(now); err != nil {
			return now, err
		}
	}
	return now, nil
}

// measureTimeout connects tablet to a relay that sends for liveDuration, and returns the silence that closes the connection.
func measureTimeout(t *testing.T, tablet *Tree, now *time.Time, handshakeRoundTrip, liveDuration time.Duration) time.Duration {
	t.Helper()
	*now = now.Add(150 * time.Millisecond)
	e := tablet.AddEdge(*now, "relay-"+now.String(), true, handshakeRoundTrip)
	tablet.Update(*now)
	silentSince, err := runUntilTimeout(e, *now, liveDuration, func(now time.Time) { e.LastReceived = now })
	if err != nil {
		t.Fatal(err)
	}
	if *now, err = runUntilTimeout(e, silentSince, time.Hour, nil); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("an hour of silence ended with %v", err)
	}
	tablet.RemoveEdge(*now, e)
	tablet.Update(*now)
	return now.Sub(silentSince) - 100*time.Millisecond
}

func TestSilenceTimeoutDoublesOnlyForLiveLinks(t *testing.T) {
	now := startTime
	tablet := New(now, "tablet", false)
	for index, step := range []struct{ reconnectDelay, liveDuration, expected time.Duration }{
		{0, 10 * time.Second, SilenceTimeout},
		{0, 10 * time.Second, SilenceTimeout}, // The quick reconnect has shown that the last connection was dead.
		{3 * time.Second, 0, 2 * SilenceTimeout},
		{0, 0, 4 * SilenceTimeout},
		{0, 0, 8 * SilenceTimeout},
		{0, stableDuration, SilenceTimeout},
	} {
		now = now.Add(step.reconnectDelay)
		if actual := measureTimeout(t, tablet, &now, 0, step.liveDuration); actual != step.expected {
			t.Fatalf("connection %d was closed after %v of silence, expected %+v", index, actual, step)
		}
	}
}

func TestHandshakeSeedsTheRoundTrip(t *testing.T) {
	const roundTrip = 8 * time.Second
	now := startTime
	if actual := measureTimeout(t, New(now, "tablet", false), &now, roundTrip, 0); actual != SilenceTimeout+2*roundTrip {
		t.Errorf("the first connection was closed after %v, expected %v", actual, SilenceTimeout+2*roundTrip)
	}
}

func TestPeerAdoptsDoubledTimeout(t *testing.T) {
	e := New(startTime, "relay", true).AddEdge(startTime, "tablet", false, 0)
	e.HandleRoute(startTime, &wire.Route{Path: []uint64{1 << 63}, IsSubscribed: true})
	e.tree.Update(startTime)
	e.HandlePing(startTime, &wire.Ping{Number: 1, TimeoutDoublings: 2})
	if end, _ := runUntilTimeout(e, startTime, time.Hour, nil); end.Sub(startTime).Truncate(time.Second) != 4*SilenceTimeout {
		t.Errorf("the relay closed the connection after %v, expected %v", end.Sub(startTime), 4*SilenceTimeout)
	}
}

func TestLaterPingDoesNotVoidTheSample(t *testing.T) {
	e := New(startTime, "tablet", false).AddEdge(startTime, "relay", true, 0)
	e.Probe(startTime.Add(time.Second))
	if delay := e.GetReplyDelay(startTime.Add(time.Minute)); delay != time.Minute {
		t.Errorf("the reply delay is %v, expected the age of the first ping", delay)
	}
	if e.HandlePong(startTime.Add(time.Minute), &wire.Pong{Number: 1}); e.GetRoundTrip() != time.Minute {
		t.Errorf("the round trip is %v, expected 1m", e.GetRoundTrip())
	}
}

func TestStandbyThatSendsATransferGetsFrequentKeepalives(t *testing.T) {
	for _, input := range []Input{{}, {IsFetching: true}, {IsMidFrame: true}} {
		e := New(startTime, "relay", true).AddEdge(startTime, "tablet", false, 0)
		e.TakeMessages()
		now := startTime.Add(keepaliveInterval)
		e.Input = input
		e.LastReceived = now
		if err := e.Check(now); err != nil || (len(e.TakeMessages()) > 0) != (input != Input{}) {
			t.Errorf("with %+v Check returned %v, and the keepalive was wrongly sent or omitted", input, err)
		}
	}
}
