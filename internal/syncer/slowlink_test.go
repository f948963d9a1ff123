package syncer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// At 100 B/s one fragment takes longer than the silence timeout and both stop timeouts together.
func TestOneSlowConnectionCarriesALargeValue(t *testing.T) {
	t.Parallel()
	const valueBytes = 20_000
	for _, isUpload := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		writer, reader := relay, tablet
		if isUpload {
			writer, reader = tablet, relay
		}
		end := network.connect(reader, writer)
		network.runFor(time.Second)
		end.bytesPerStep, end.reportsPartialFrames = 1, true
		value := make([]byte, valueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		requireNoError(t, writer.store.Write(&store.Write{Author: "writer", Now: network.now, Operations: []store.Operation{{Key: []byte("photo"), Value: value}}}))
		writer.write("later", 1)
		network.runUntil(2*valueBytes*stepInterval, "the writes arrive or the connection ends", func() bool { return end.isClosed || reader.hasKey("later/0") })
		if end.isClosed {
			t.Errorf("with isUpload=%v the connection ended: %v; %v", isUpload, end.err, end.peer.err)
		}
		if count := end.peer.countSent(&wire.Stop{}); count > 0 {
			t.Errorf("with isUpload=%v the receiver stopped its fetch %d times", isUpload, count)
		}
	}
}

// The relay's Stop waits for minutes behind its own packs, while the tablet's keepalives arrive.
func TestRequestWaitsBehindASlowTransfer(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	end := network.connect(tablet, relay)
	network.runFor(time.Second)
	end.bytesPerStep, end.reportsPartialFrames = 1, true
	relay.write("down", 1000)
	network.runFor(time.Second)
	end.fetch.MarkOutdated() // The relay stops its fetch from the tablet.
	network.runUntil(20*time.Minute, "the writes arrive or the connection ends", func() bool { return end.isClosed || tablet.hasKey("down/999") })
	if end.countSent(&wire.Stop{}) == 0 || end.isClosed {
		t.Errorf("the relay sent %d stops, and the connection has the errors %v and %v; expected a stop and none", end.countSent(&wire.Stop{}), end.err, end.peer.err)
	}
}
