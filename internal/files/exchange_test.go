package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/wire"
)

// The times in these tests are simulated.

func TestWindowFillsLinksWithoutLongQueues(t *testing.T) {
	for _, link := range []testLink{
		{bytesPerSecond: 125e3, roundTrip: 100 * time.Millisecond}, {bytesPerSecond: 125e3, roundTrip: 10 * time.Millisecond},
		{bytesPerSecond: 2.5e6, roundTrip: 100 * time.Millisecond}, {bytesPerSecond: 12.5e6, roundTrip: 100 * time.Millisecond},
		{bytesPerSecond: 625e3, roundTrip: 600 * time.Millisecond},
	} {
		network := newTestNetwork(t, 1)
		content := network.makeContent(int(2 * link.bytesPerSecond))
		relay, tablet := network.addNode("relay", content), network.addNode("tablet")
		end := network.connect(tablet, relay, link)
		network.runUntilComplete(2050*time.Millisecond+6*link.roundTrip, tablet.fetch(content))
		if limit := max(300*time.Millisecond, link.roundTrip) * 3 / 2; end.maxQueueDelay > limit {
			t.Errorf("on %+v the queue reached %v, expected at most %v", link, end.maxQueueDelay, limit)
		}
	}
}

func TestWindowShrinksWhenTheLinkSlows(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(8 << 20)
	relay, tablet := network.addNode("relay", content), network.addNode("tablet")
	end := network.connect(tablet, relay, testLink{bytesPerSecond: 2e6, roundTrip: 100 * time.Millisecond})
	tablet.fetch(content, "relay")
	network.runFor(2 * time.Second)
	end.bytesPerSecond = 125e3
	network.runFor(8 * time.Second)
	end.maxQueueDelay = 0
	if network.runFor(5 * time.Second); end.maxQueueDelay == 0 || end.maxQueueDelay > 450*time.Millisecond {
		t.Errorf("the queue is %v", end.maxQueueDelay)
	}
}

func TestFilesArePipelinedByPriority(t *testing.T) {
	network := newTestNetwork(t, 1)
	var contents [][]byte
	for i := range 18 {
		contents = append(contents, network.makeContent(100*i))
	}
	relay, tablet := network.addNode("relay", contents...), network.addNode("tablet")
	network.connect(tablet, relay, testLink{bytesPerSecond: 12.5e6, roundTrip: time.Second})
	var downloads []*Download
	var order []int
	for i, content := range contents {
		download, err := tablet.Fetch(network.now, tablet.store, ComputeRef(content), Options{Scope: ScopeRelays, Priority: i / 16, Wake: func() {
			if i > 0 && !slices.Contains(order, i) {
				order = append(order, i)
			}
		}})
		requireNoError(t, err)
		downloads = append(downloads, download)
	}
	network.runUntilComplete(1100*time.Millisecond, downloads...)
	if !slices.Equal(order[:4], []int{16, 17, 1, 2}) {
		t.Errorf("the files arrived in the order %v", order)
	}
	for _, content := range contents {
		tablet.expectContent(content)
	}
}

// Each connection carries less than the hash list, and is followed by a kill.
func TestShortConnectionsAndKillsRepeatNoByte(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := bytes.ReplaceAll(network.makeContent(300_000), []byte{0}, []byte{1})
	relays, tablet := []*testNode{network.addNode("relay-1", content), network.addNode("relay-2", content)}, network.addNode("tablet")
	ref := ComputeRef(content)
	for i := 0; !tablet.store.Has(ref); i++ {
		download := tablet.fetch(content)
		end := network.connect(tablet, relays[i%2], testLink{bytesPerSecond: 1e6, roundTrip: 20 * time.Millisecond, cutAfterBytes: 20_000})
		if i < 2 {
			end.cutAfterBytes, end.changeFrame = 60, func(frame []byte) []byte { return frame[:min(len(frame), 51)] }
		}
		network.runUntil(time.Second, "a cut", func() bool { return end.isClosed || download.GetStatus().IsComplete })
		tablet.crash(100)
	}
	if tablet.expectContent(content); tablet.receivedBytes != ref.GetStoredSize() {
		t.Errorf("received %d bytes, expected %d", tablet.receivedBytes, ref.GetStoredSize())
	}
}

func TestDownloadLeavesFaultyPeers(t *testing.T) {
	for name, setFault := range map[string]func(*testEnd, Ref){
		"absent":    func(end *testEnd, ref Ref) { requireNoError(t, end.node.store.Remove(ref)) },
		"stalled":   func(end *testEnd, _ Ref) { end.isStalled = true },
		"slow":      func(end *testEnd, _ Ref) { end.bytesPerSecond = 5000 },
		"bad list":  func(end *testEnd, ref Ref) { end.node.flipBit(ref, ref.Size+40) },
		"bad data":  func(end *testEnd, ref Ref) { end.node.flipBit(ref, 200_000) },
		"too long":  func(end *testEnd, _ Ref) { end.changeFrame = func(frame []byte) []byte { return append(frame, 1) } },
		"too short": func(end *testEnd, _ Ref) { end.changeFrame = func(frame []byte) []byte { return frame[:len(frame)-1] } },
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t, 1)
			content := network.makeContent(1 << 20)
			faulty, sound, tablet := network.addNode("faulty", content), network.addNode("sound", content), network.addNode("tablet")
			setFault(network.connect(tablet, faulty, fastLink), ComputeRef(content))
			network.connect(tablet, sound, fastLink)
			network.runUntilComplete(3*time.Second, tablet.fetch(content, "faulty"))
			tablet.expectContent(content)
			if isDamaged := name == "bad list" || name == "bad data"; faulty.store.IsDamaged(ComputeRef(content)) != isDamaged {
				t.Errorf("the sender's damaged files are %v", faulty.store.ListDamaged())
			}
		})
	}
}

func TestUnavailableFileArrivesOnceAPeerHasIt(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(100_000)
	relay, tablet := network.addNode("relay"), network.addNode("tablet")
	network.connect(tablet, relay, fastLink)
	download := tablet.fetch(content)
	network.runUntil(time.Second, "the refusal", func() bool { return download.GetStatus().IsUnavailable })
	if err := download.Wait(t.Context(), time.Millisecond); !errors.Is(err, ErrUnavailable) {
		t.Errorf("Wait = %v", err)
	}
	if err := tablet.store.Remove(ComputeRef(content)); !errors.Is(err, ErrInUse) {
		t.Errorf("Remove = %v", err)
	}
	network.runFor(time.Minute)
	_, err := relay.store.Put(content)
	requireNoError(t, err)
	network.runUntilComplete(retryPolicy.Max+time.Second, download)
}

func TestWrongSizeNeverCompletes(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(100_000)
	relay, tablet := network.addNode("relay", content), network.addNode("tablet")
	ref := ComputeRef(content)
	wrong := Ref{ref.ID, ref.Size - 1}
	requireNoError(t, relay.disk.Link(relay.store.GetPath(ref), relay.store.GetPath(wrong)))
	network.connect(tablet, relay, fastLink)
	download, err := tablet.Fetch(network.now, tablet.store, wrong, Options{Scope: ScopeAll})
	requireNoError(t, err)
	if network.runFor(10 * time.Second); download.GetStatus().ReceivedBytes > 0 || tablet.store.Has(wrong) {
		t.Errorf("status = %+v", download.GetStatus())
	}
}

func TestCopiesWithDifferentDamageRepairEachOther(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(1 << 20)
	ref := ComputeRef(content)
	nodes := []*testNode{network.addNode("relay-1", content), network.addNode("relay-2", content)}
	network.connect(nodes[0], nodes[1], fastLink)
	var downloads []*Download
	for i, node := range nodes {
		node.flipBit(ref, int64(i+1)*300_000)
		if err := node.store.Verify(ref); !errors.Is(err, ErrDamaged) || node.store.Has(ref) {
			t.Fatalf("Verify = %v", err)
		}
		downloads = append(downloads, node.fetch(content))
	}
	network.runUntilComplete(time.Second, downloads...)
	for _, node := range nodes {
		if node.expectContent(content); node.receivedBytes != ExtentBytes {
			t.Errorf("%s received %d bytes, expected one extent", node.name, node.receivedBytes)
		}
	}
}

func TestFullDiskPausesOnlyTheDownload(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(2 << 20)
	relay, tablet := network.addNode("relay", content), network.addNode("tablet")
	end := network.connect(tablet, relay, testLink{bytesPerSecond: 1e6, roundTrip: 20 * time.Millisecond})
	download := tablet.fetch(content)
	network.runFor(time.Second)
	tablet.admissionError = syscall.ENOSPC
	tablet.failsOperation = func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWriteAt }
	network.runFor(time.Second)
	receivedBytes := tablet.receivedBytes
	network.runFor(time.Minute)
	if status := download.GetStatus(); !errors.Is(status.Err, syscall.ENOSPC) || tablet.receivedBytes != receivedBytes || end.isClosed {
		t.Fatalf("status = %+v, after %d more bytes", status, tablet.receivedBytes-receivedBytes)
	}
	tablet.admissionError, tablet.failsOperation = nil, nil
	network.runUntilComplete(retryPolicy.Max+3*time.Second, download)
	if tablet.expectContent(content); tablet.receivedBytes > int64(len(content))+300_000 {
		t.Errorf("received %d bytes", tablet.receivedBytes)
	}
}

func TestFailedSyncRewritesTheUnsyncedBytes(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(syncBytes + 1<<20)
	relay, tablet := network.addNode("relay", content), network.addNode("tablet")
	network.connect(tablet, relay, fastLink)
	download := tablet.fetch(content)
	syncCount := 0
	tablet.failsOperation = func(operation errorfs.Op) bool {
		if operation.Kind != errorfs.OpFileSync {
			return false
		}
		syncCount++
		return syncCount == 2
	}
	network.runUntilComplete(5*time.Second, download)
	if repeated := tablet.receivedBytes - ComputeRef(content).GetStoredSize(); repeated < 900_000 || repeated > 1<<20+ExtentBytes {
		t.Errorf("received %d bytes twice, expected those after the first fsync", repeated)
	}
}

func TestReaderMovesTheDownloadToItsOffset(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(4 << 20)
	relay, tablet := network.addNode("relay", content), network.addNode("tablet")
	network.connect(tablet, relay, testLink{bytesPerSecond: 500e3, roundTrip: 20 * time.Millisecond})
	download, buffer := tablet.fetch(content), make([]byte, 100)
	network.runFor(time.Second)
	prefix := download.GetStatus().VerifiedPrefix
	if _, err := download.ReadAt(buffer, prefix-100); err != nil || !bytes.Equal(buffer, content[prefix-100:prefix]) {
		t.Errorf("the read of the verified prefix failed: %v", err)
	}
	if _, err := download.ReadAt(buffer, prefix-99); !errors.Is(err, ErrNotReceived) {
		t.Errorf("ReadAt = %v after the prefix", err)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	reader := download.NewReader(canceled, time.Hour)
	network.runUntil(time.Second, "the last bytes arrive", func() bool {
		_, err := reader.ReadAt(buffer, int64(len(content)-100))
		return err == nil && bytes.Equal(buffer, content[len(content)-100:])
	})
	if network.runUntilComplete(10*time.Second, download); tablet.receivedBytes != ComputeRef(content).GetStoredSize() {
		t.Errorf("received %d bytes", tablet.receivedBytes)
	}
}

func TestInvalidMessagesEndTheConnection(t *testing.T) {
	network := newTestNetwork(t, 1)
	peer := network.connect(network.addNode("tablet"), network.addNode("relay"), fastLink).Peer
	for _, m := range []wire.Message{
		&wire.FileData{Data: []byte{1}}, &wire.FileRefused{}, &wire.FileRequest{Size: 10}, &wire.FileRequest{Size: 10, Offset: 40, Length: 3},
		&wire.FileRequest{Size: MaxSize + 1, Length: 1}, &wire.FileRequest{IsDamageReport: true},
	} {
		if peer.Handle(network.now, m) == nil {
			t.Errorf("%#v was accepted", m)
		}
	}
	for i := 0; peer.Handle(network.now, &wire.FileRequest{Size: 10, Length: 1}) == nil; i++ {
		if i > 2*maxRequestCount {
			t.Fatal("the requests are unlimited")
		}
	}
}

// Odd seeds have only cuts, changes of peer and kills, after which nothing may arrive twice but what was in flight from a slow peer.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomFaults(newTestNetwork(t, seed), seed%2 == 1) })
	}
}

func runRandomFaults(network *testNetwork, isLossless bool) {
	t, random := network.t, network.random
	var contents [][]byte
	var storedBytes int64
	for _, size := range []int{random.IntN(100), ExtentBytes * random.IntN(4), random.IntN(1 << 20), random.IntN(1 << 20)} {
		content := network.makeContent(size)
		if !isLossless {
			clear(content[size/3 : size/2])
		}
		contents, storedBytes = append(contents, content), storedBytes+ComputeRef(content).GetStoredSize()
	}
	relays := []*testNode{network.addNode("complete", contents...), network.addNode("odd", contents[1], contents[3]), network.addNode("damaged", contents...)}
	if ref := ComputeRef(contents[2]); !isLossless {
		relays[2].flipBit(ref, random.Int64N(ref.GetStoredSize()))
	}
	tablet := network.addNode("tablet")
	downloads, wasComplete := make([]*Download, len(contents)), make([]bool, len(contents))
	var restartCount int64
	for range 60 {
		index := random.IntN(len(contents))
		switch action := random.IntN(10); {
		case action < 3:
			link := testLink{float64(50e3 + random.IntN(1e6)), time.Duration(10+random.IntN(100)) * time.Millisecond, random.IntN(200_000)}
			network.connect(tablet, relays[random.IntN(len(relays))], link)
		case action == 3:
			relays[random.IntN(len(relays))].disconnect()
		case action == 4 && isLossless:
			tablet.crash(100)
			clear(downloads)
			restartCount++
		case action == 4:
			tablet.crash(random.IntN(101))
			clear(downloads)
		case action == 5 && !isLossless:
			tablet.failsOperation = func(operation errorfs.Op) bool {
				return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(8) == 0
			}
		case action == 6 && !isLossless && downloads[index] != nil:
			_ = downloads[index].Close() // The disk may fail.
			downloads[index] = nil
		case downloads[index] == nil:
			downloads[index], _ = tablet.Fetch(network.now, tablet.store, ComputeRef(contents[index]), Options{Scope: ScopeAll}) // The disk may fail.
		}
		network.runFor(time.Duration(random.IntN(300)) * time.Millisecond)
		for i, download := range downloads {
			if download != nil {
				status := download.GetStatus()
				prefix, err := io.ReadAll(io.NewSectionReader(download, 0, status.VerifiedPrefix))
				if wasComplete[i] = wasComplete[i] || status.IsComplete; err != nil || !bytes.Equal(prefix, contents[i][:status.VerifiedPrefix]) {
					t.Fatalf("the verified prefix of file %d is wrong (%v)", i, err)
				}
			}
			if wasComplete[i] && !tablet.store.Has(ComputeRef(contents[i])) {
				t.Fatalf("the complete file %d is lost", i)
			}
		}
	}
	tablet.failsOperation = nil
	tablet.disconnect()
	network.connect(tablet, relays[0], fastLink)
	for _, content := range contents {
		network.runUntilComplete(time.Minute, tablet.fetch(content))
		tablet.expectContent(content)
	}
	// A kill also repeats the zeros at the end of what it has received.
	if isLossless && tablet.receivedBytes-tablet.abandonedBytes > storedBytes+restartCount {
		t.Errorf("received %d bytes for %d", tablet.receivedBytes, storedBytes)
	}
}

// connectInRealTime runs a connection on goroutines, as syncer does, until ctx ends.
func connectInRealTime(ctx context.Context, t testing.TB, nodes ...*testNode) {
	var group sync.WaitGroup
	queues := []chan []byte{make(chan []byte, 1024), make(chan []byte, 1024)}
	for i, node := range nodes {
		wake := make(chan struct{}, 1)
		signal := func() {
			select {
			case wake <- struct{}{}:
			default:
			}
		}
		peer := node.AddPeer(time.Now(), PeerConfig{Name: nodes[1-i].name, Wake: signal})
		defer func() { peer.Close(time.Now()) }()
		group.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-wake:
				}
				frame, more := peer.ReadReply(1 << 20)
				for _, frame := range append(peer.TakeRequests(time.Now()), frame) {
					queues[1-i] <- frame
				}
				if more {
					signal()
				}
			}
		})
		group.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case frame := <-queues[i]:
					if m, err := wire.Decode(frame); frame != nil && (err != nil || peer.Handle(time.Now(), m) != nil) {
						t.Errorf("%s refused a frame of kind %d", node.name, frame[0])
					}
				}
			}
		})
	}
	group.Wait()
}

func TestConcurrentReadersFollowDownloadsAcrossCuts(t *testing.T) {
	network := newTestNetwork(t, 1)
	contents := [][]byte{network.makeContent(3 << 20), network.makeContent(200_000)}
	tablet := network.addNode("tablet")
	ctx, cancel := context.WithCancel(t.Context())
	var background, readers sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { tablet.Run(ctx) })
	for _, relay := range []*testNode{network.addNode("relay-1", contents...), network.addNode("relay-2", contents...)} {
		background.Go(func() {
			for lifetime := time.Millisecond; ctx.Err() == nil; lifetime += time.Millisecond {
				connection, cut := context.WithTimeout(ctx, lifetime)
				connectInRealTime(connection, t, tablet, relay)
				cut()
				tablet.Tick(time.Now())
			}
		})
	}
	for i := range 6 {
		readers.Go(func() {
			content := contents[i%2]
			download, err := tablet.Fetch(time.Now(), tablet.store, ComputeRef(content), Options{Scope: ScopeAll})
			if err != nil {
				t.Error(err)
				return
			}
			defer download.Close()
			offset := len(content) / 6 * i
			read, err := io.ReadAll(io.NewSectionReader(download.NewReader(ctx, time.Hour), int64(offset), int64(len(content)-offset)))
			if err = errors.Join(err, download.Wait(ctx, time.Hour)); err != nil || !bytes.Equal(read, content[offset:]) {
				t.Errorf("reader %d got %d wrong bytes (%v)", i, len(read), err)
			}
		})
	}
	readers.Wait()
}

func TestFileIsAbsentUntilItsNameIsDurable(t *testing.T) {
	network := newTestNetwork(t, 1)
	content := network.makeContent(1000)
	relay, tablet := network.addNode("relay", content), network.addNode("tablet")
	network.connect(tablet, relay, fastLink)
	download := tablet.fetch(content)
	tablet.failsOperation = func(operation errorfs.Op) bool { return operation.Path == tablet.store.directory }
	if network.runFor(time.Second); download.GetStatus().Err == nil || tablet.store.Has(ComputeRef(content)) {
		t.Fatalf("status = %+v", download.GetStatus())
	}
	tablet.failsOperation = nil
	network.runUntilComplete(5*time.Second, download)
	tablet.crash(0)
	tablet.expectContent(content)
}

func TestAdmissionCountsTheOtherDownloads(t *testing.T) {
	network := newTestNetwork(t, 1)
	tablet := network.addNode("tablet")
	tablet.store.admit = func(byteCount int64) error {
		if byteCount > 250_000 {
			return syscall.ENOSPC
		}
		return nil
	}
	for i := range 3 {
		if err := tablet.fetch(network.makeContent(100_000)).GetStatus().Err; (err != nil) != (i == 2) {
			t.Errorf("download %d has the error %v", i, err)
		}
	}
}
