package syncer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/files"
)

// startFileDownload makes receiver fetch a new file of sender.
func startFileDownload(t *testing.T, receiver, sender *testNode, size int) *files.Download {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	source, err := files.OpenStore(sender.fs, "files", nil)
	requireNoError(t, err)
	ref, err := source.Put(content)
	requireNoError(t, err)
	sender.GetFiles().Serve(source)
	destination, err := files.OpenStore(receiver.fs, "files", nil)
	requireNoError(t, err)
	download, err := receiver.GetFiles().Fetch(receiver.network.now, destination, ref, files.Options{Scope: files.ScopeAll})
	requireNoError(t, err)
	return download
}

func TestBlockOvertakesFileOnSlowLink(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	network.connect(relay, tablet).bytesPerStep = 1250 // 1 Mbit/s
	download := startFileDownload(t, relay, tablet, 2<<20)
	for _, prefix := range []string{"first", "second", "third"} {
		network.runFor(3 * time.Second)
		tablet.write(prefix, 1)
		network.runUntil(400*time.Millisecond, "the block arrives", func() bool { return relay.hasKey(prefix + "/0") })
	}
	if download.GetStatus().IsComplete {
		t.Error("the file was complete before the last block")
	}
	network.runUntil(9*time.Second, "the file arrives", func() bool { return download.GetStatus().IsComplete })
}

func TestFileArrivesOverShortConnections(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	download := startFileDownload(t, tablet, relay, 200_000)
	for count := 0; !download.GetStatus().IsComplete; count++ {
		if count > 60 {
			t.Fatalf("status = %+v after %d connections", download.GetStatus(), count)
		}
		end := network.connect(tablet, relay)
		end.remainingBytes = 6000
		network.runUntil(5*time.Second, "a cut", func() bool { return end.isClosed || download.GetStatus().IsComplete })
	}
}
