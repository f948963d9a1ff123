package syncer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

func (e *testEnd) countFrames() (count int) {
	for _, kindCount := range slices.Concat(e.sentKinds[:], e.peer.sentKinds[:]) {
		count += kindCount
	}
	return count
}

// requireFrameRate fails the test if the connection of end carries more than limit frames within duration, or ends.
func (n *testNetwork) requireFrameRate(end *testEnd, duration time.Duration, limit int) {
	n.t.Helper()
	before := end.countFrames()
	if n.runFor(duration); end.isClosed || end.countFrames()-before > limit {
		n.t.Fatalf("the connection carried %d frames in %v and has the error %v, expected at most %d and none", end.countFrames()-before, duration, end.err, limit)
	}
}

func TestIdleConnectionCarriesOnlyRarePings(t *testing.T) {
	t.Parallel()
	for _, isServerRelay := range []bool{true, false} {
		network := newTestNetwork(t)
		server, tablet := network.addNode("server", isServerRelay), network.addNode("tablet", false)
		end := network.connect(tablet, server)
		for _, writer := range []*testNode{server, tablet} {
			network.runFor(time.Minute)
			network.requireFrameRate(end, 2*time.Minute, 6)
			writer.write(writer.name, 1)
			network.runUntil(time.Second, "the write arrives", func() bool { return server.hasKey(writer.name+"/0") && tablet.hasKey(writer.name+"/0") })
		}
		network.runFor(30 * time.Second)
		network.requireFrameRate(end, time.Second, 2)
	}
}

func TestWriteEndsAnIdleConnectionThatIsDead(t *testing.T) {
	t.Parallel()
	for _, isUpload := range []bool{true, false} {
		network := newTestNetwork(t)
		relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
		upstreamEnd := network.connect(tablet, relays[0])
		network.connect(tablet, relays[1])
		network.runFor(51 * time.Second) // The next ping is due in 39 s.
		upstreamEnd.bytesPerStep, upstreamEnd.peer.bytesPerStep = -1, -1
		writer, reader := relays[1], tablet
		if isUpload {
			writer, reader = tablet, relays[1]
		}
		writer.write("key", 1)
		network.runUntil(tree.SilenceTimeout, "the standby carries the write", func() bool { return reader.hasKey("key/0") })
	}
}

func TestIdlePingsAdaptToTheNATTimeout(t *testing.T) {
	t.Parallel()
	const natTimeout = 30 * time.Second
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	connectionCount := 0
	for deadline := network.now.Add(5 * time.Minute); network.now.Before(deadline); connectionCount++ {
		end := network.connect(tablet, relay)
		frameCount, lastFrameTime := 0, network.now
		for ; !end.isClosed && network.now.Before(deadline); network.step() {
			if network.now.Sub(lastFrameTime) > natTimeout {
				end.bytesPerStep, end.peer.bytesPerStep = -1, -1
			} else if count := end.countFrames(); count > frameCount {
				frameCount, lastFrameTime = count, network.now
			}
		}
	}
	if connectionCount != 2 {
		t.Errorf("the tablet used %d connections, expected one that the NAT dropped and one that stays", connectionCount)
	}
}

func TestIdlePingsAdaptToALoadBalancerThatClosesSilentConnections(t *testing.T) {
	t.Parallel()
	for idleTimeout, isUploadOnly := range map[time.Duration]bool{15 * time.Second: false, 30 * time.Second: false, time.Minute: true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		tablet.SetUploadOnly(isUploadOnly)
		connectionCount := 0
		for deadline := network.now.Add(8 * time.Minute); network.now.Before(deadline); connectionCount++ {
			end := network.connect(tablet, relay)
			frameCount, lastFrameTime := 0, network.now
			for ; !end.isClosed && network.now.Before(deadline); network.step() {
				if count := end.countFrames(); count > frameCount {
					frameCount, lastFrameTime = count, network.now
				} else if network.now.Sub(lastFrameTime) > idleTimeout {
					end.peer.receive(&wire.Keepalive{}) // It stands for the TLS alert that precedes the close.
					end.close(errors.New("idle timeout"))
				}
			}
		}
		if connectionCount != 2 {
			t.Errorf("idle timeout %v: %d connections, expected one that was closed and one that stays", idleTimeout, connectionCount)
		}
	}
}

func TestRestartOfARelayDoesNotShortenTheIdleInterval(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	end := network.connect(tablet, relay)
	network.runFor(3 * time.Minute)
	frameCount := end.countFrames()
	network.runUntil(time.Minute, "the tablet pings", func() bool { return end.countFrames() > frameCount })
	network.runFor(30 * time.Second)
	end.close(errors.New("restart"))
	end = network.connect(tablet, relay)
	network.runFor(time.Minute)
	frameCount = end.countFrames()
	if network.runFor(2 * time.Minute); end.countFrames()-frameCount > 6 {
		t.Errorf("%d frames in 2 minutes, expected a ping and a pong every 40 s", end.countFrames()-frameCount)
	}
}

func TestUploadOnlyTabletDownloadsNothing(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("old", 100)
	tablet.SetUploadOnly(true)
	end := network.connect(tablet, relay)
	network.runFor(time.Minute)
	before := end.countFrames()
	for range 100 {
		relay.write("live", 1)
		network.runFor(time.Second)
	}
	if count := end.countFrames() - before; count > 4 || tablet.Counters().BlocksReceived > 0 {
		t.Fatalf("100 writes caused %d frames and %d downloads, expected two pings and none", count, tablet.Counters().BlocksReceived)
	}
	tablet.write("own", 1)
	network.runUntil(time.Second, "the relay confirms the write", func() bool {
		return relay.hasKey("own/0") && tablet.store.View().Replication.CountUnreplicated() == 0
	})
	tablet.SetUploadOnly(false)
	end.close(errors.New("reconnect"))
	network.connect(tablet, relay)
	network.runUntil(time.Second, "the tablet catches up", func() bool { return tablet.hasKey("live/0") })
}

// Either tablet may be the only one that can dial, and only one of them pings.
func TestBothTabletsCloseADeadIdleConnectionWithinTheConvergenceTime(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		network := newTestNetwork(t)
		observer, other := network.addNode(names[0], false), network.addNode(names[1], false)
		end := network.connect(other, observer)
		network.runFor(2 * time.Minute)
		frameCount := end.countFrames()
		network.runUntil(time.Minute, "a ping and its answer", func() bool { return end.countFrames() >= frameCount+2 })
		network.step()
		end.peer.peer, end.peer = nil, nil // Neither frames nor the end of the connection arrive.
		network.runUntil(backoff.ConvergenceTime*4/5+time.Second, observer.name+" closes the connection", func() bool { return end.isClosed })
	}
}
