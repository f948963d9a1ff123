package syncer

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
)

func makePackStart(headerSize, payloadSize uint64, data ...byte) []byte {
	return append(codec.AppendBool(codec.AppendUints([]byte{byte(kindPackStart)}, headerSize, payloadSize), false), data...)
}

// makePackFrame returns a pack of one block in one frame.
func makePackFrame(t testing.TB, parents []block.Hash, content *block.Block) []byte {
	t.Helper()
	hash, err := new(block.Encoder).HashWithParents(content, parents)
	requireNoError(t, err)
	var builder pack.Builder
	builder.Add(hash, parents, content)
	built, err := builder.Build()
	requireNoError(t, err)
	return newOutgoing(new(pack.StreamEncoder).AppendHeader(nil, built), built.Payload, false, nil).takeFrame()
}

func makeWriteBlock(keys ...string) *block.Block {
	content := &block.Block{Time: 5}
	for _, key := range keys {
		content.Operations = append(content.Operations, block.Operation{Key: []byte(key), Value: []byte("value")})
	}
	return content
}

func encodeAll(messages ...*Message) (frames [][]byte) {
	for _, m := range messages {
		frames = append(frames, m.encode())
	}
	return frames
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// addScriptedPeer returns a session in which node is fetching from a script.
func addScriptedPeer(node *testNode) *testEnd {
	end := node.addEnd(Peer{Name: "script"})
	end.receive(makeGreeting("script", 2, true, block.ID{0xff})...)
	return end
}

func TestBadMessageCostsOnlyItsConnection(t *testing.T) {
	genesis := []block.Hash{newTestNetwork(t).addNode("any", true).store.View().Genesis}
	valid, endMessage := makePackFrame(t, genesis, makeWriteBlock("bad")), &Message{kind: kindEnd}
	fullFragment := append([]byte{byte(kindFragment)}, make([]byte, fragmentBytes)...)
	for _, test := range []struct {
		name   string
		frames [][]byte
		// endless is repeated after frames, while the peer reads nothing.
		endless       []byte
		expectedError string
	}{
		{"empty frame", [][]byte{{}}, nil, "empty frame"},
		{"unknown kind", [][]byte{{0xee}}, nil, "unknown message kind"},
		{"truncated message", [][]byte{{byte(kindAnnounce), 1}}, nil, "exceeds the remaining"},
		{"trailing bytes", [][]byte{{byte(kindStop), 0}}, nil, "trailing bytes"},
		{"second hello", encodeAll(&Message{kind: kindHello}), nil, "must be a hello"},
		{"other protocol", [][]byte{{byte(kindHello), Protocol + 1}}, nil, "upgrade"},
		{"empty route", encodeAll(&Message{kind: kindRoute}), nil, "route is empty"},
		{"oversized list", [][]byte{codec.AppendUints([]byte{byte(kindGaps)}, 1<<40)}, nil, "exceeds limit"},
		{"oversized pack", [][]byte{makePackStart(10, 1<<40, 0)}, nil, "exceeds limit"},
		{"fragment without a start", [][]byte{fullFragment}, nil, "out of sequence"},
		{"garbage pack", [][]byte{makePackStart(2, 2, 9, 9, 9, 9)}, nil, "malformed"},
		{"altered value", [][]byte{bytes.Replace(valid, []byte("value"), []byte("other"), 1)}, nil, "digest"},
		{"repeated key", [][]byte{makePackFrame(t, genesis, makeWriteBlock("bad", "bad"))}, nil, "repeated"},
		{"second genesis", [][]byte{makePackFrame(t, nil, makeWriteBlock("bad"))}, nil, "another dataset"},
		{"unsolicited pack", [][]byte{endMessage.encode(), valid}, nil, "not requested"},
		{"unsolicited end", encodeAll(endMessage, endMessage), nil, "not requested"},
		{"unsolicited chunk", [][]byte{makePackStart(0, 100, 1)}, nil, "not requested"},
		{"unsolicited target", encodeAll(&Message{kind: kindSnapshotTarget}), nil, "not requested"},
		{"unsolicited credit", encodeAll(&Message{kind: kindCredit, number: 1 << 30}), nil, "in flight"},
		{"unsolicited confirmation", encodeAll(&Message{kind: kindConfirmed}), nil, "not asked about"},
		{"unsolicited pruned block", encodeAll(&Message{kind: kindPruned, ids: []block.ID{{1}}}), nil, "nothing is pruned"},
		{"unknown query", encodeAll(&Message{kind: kindQuery, number: 99}), nil, "not requested"},
		{"endless pack", [][]byte{makePackStart(100, maxPayloadBytes, 0)}, fullFragment, "does not fit"},
		{"endless pings", nil, (&Message{kind: kindPing}).encode(), "does not read"},
		{"endless heads requests", nil, (&Message{kind: kindHeadsRequest}).encode(), "does not read"},
		{"endless fetches", nil, (&Message{kind: kindFetch}).encode(), "before the previous one ended"},
		{"endless read queries", nil, (&Message{kind: kindQuery, number: uint64(queryReadable)}).encode(), "too many open queries"},
		{"endless snapshot requests", nil, (&Message{kind: kindSnapshotOpen}).encode(), "before the previous one"},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := newTestNetwork(t)
			relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
			healthy := network.connect(tablet, relay)
			network.runFor(time.Second)
			faulty, heapBytes := addScriptedPeer(relay), measureHeapBytes()
			for _, frame := range test.frames {
				faulty.receiveFrame(frame)
			}
			for count := 0; test.endless != nil && !faulty.isClosed && count < 10_000_000; count++ {
				faulty.receiveFrame(test.endless)
			}
			if faulty.err == nil || !strings.Contains(faulty.err.Error(), test.expectedError) {
				t.Fatalf("the session ended with %v, expected %q", faulty.err, test.expectedError)
			}
			const maxHeapGrowth = 2 * maxPayloadBytes
			if growth := measureHeapBytes() - heapBytes; growth > maxHeapGrowth {
				t.Errorf("the session holds %d bytes, limit %d", growth, maxHeapGrowth)
			}

			tablet.write("before-restart", 1)
			network.runUntil(time.Second, "the other session delivers", func() bool { return relay.hasKey("before-restart/0") })
			requireNoError(t, healthy.err)
			relay.close()
			relay.open()
			relay.write("after-restart", 1)
			network.connect(tablet, relay)
			network.runUntil(time.Second, "the restarted node serves", func() bool { return tablet.hasKey("after-restart/0") })
			if view := relay.store.View(); view.End != 3 || view.StagedCount != 0 || relay.hasKey("bad") {
				t.Errorf("the relay has %d merged and %d staged blocks, expected only the 3 valid ones", view.End, view.StagedCount)
			}
		})
	}
}

func TestEndlessListsStayBounded(t *testing.T) {
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	faulty, ids := addScriptedPeer(relay), make([]block.ID, maxGapCount)
	for round := range 300 {
		for i := range ids {
			binary.BigEndian.PutUint64(ids[i][:], uint64(round*len(ids)+i))
		}
		for _, kind := range []messageKind{kindGaps, kindProbe, kindReadable, kindHeads} {
			faulty.receive(&Message{kind: kind, ids: ids})
		}
		faulty.receive(&Message{kind: kindQuery, number: uint64(queryClaim), ids: ids})
		network.step()
	}
	requireNoError(t, faulty.err)
	if len(faulty.gaps.reported) > maxMissingCount || len(relay.gapRecords) > maxGapRecords || len(relay.claims) > maxClaims+maxQueryCount {
		t.Errorf("the node keeps %d gaps, %d gap records and %d claims", len(faulty.gaps.reported), len(relay.gapRecords), len(relay.claims))
	}
}

func TestOnlyAHelloStartsASession(t *testing.T) {
	for _, m := range []*Message{{kind: kindPing}, {kind: kindQuery, number: uint64(queryMerged)}, {kind: kindHello, hello: hello{genesis: block.ID{1}}}} {
		end := newTestNetwork(t).addNode("relay", true).addEnd(Peer{Name: "script"})
		if end.receive(m); end.err == nil {
			t.Errorf("the session accepted %v first, expected only a hello of the same dataset", m)
		}
	}
}

// FuzzSession feeds length-prefixed frames to a relay or a tablet. It must not panic, and must serve another peer afterwards.
func FuzzSession(f *testing.F) {
	genesis := newTestNetwork(f).addNode("any", true).store.View().Genesis
	ids := []block.ID{genesis.ID(), {7}}
	target := snapshotMessage{target: snapshot.Target{Genesis: genesis, Heads: []block.Hash{{9}}, BlockCount: 50}}
	sequences := [][][]byte{
		{makePackFrame(f, []block.Hash{genesis}, makeWriteBlock("a", "b")), (&Message{kind: kindCaughtUp}).encode()},
		{makePackFrame(f, []block.Hash{{3}}, makeWriteBlock("staged")), makePackStart(3, 3, 1), {byte(kindFragment), 1, 2}},
		encodeAll(&Message{kind: kindFetch, fetch: fetchRequest{follow: true}}, &Message{kind: kindAnswer, answers: make([]bool, 4)}, &Message{kind: kindStop}),
		encodeAll(&Message{kind: kindSnapshotOpen, ids: ids[:1]}, &Message{kind: kindSnapshotRange}, &Message{kind: kindCredit, number: 1}),
		encodeAll(&Message{kind: kindEnd, number: uint64(endSnapshot)}, &Message{kind: kindSnapshotTarget, snapshot: target}),
	}
	for kind := range kindCount {
		sequences = append(sequences, encodeAll(&Message{kind: kind, number: 1, ids: ids, route: route{path: []uint64{1}}}))
	}
	for _, frames := range sequences {
		var input []byte
		for _, frame := range frames {
			input = codec.AppendBytes(input, frame)
		}
		f.Add(input, false)
		f.Add(input, true)
	}
	f.Fuzz(func(t *testing.T, input []byte, isRelay bool) {
		network := newTestNetwork(t)
		node := network.addNode("node", isRelay)
		node.write("key", 3)
		end := node.addEnd(Peer{Name: "script", IsRelay: !isRelay})
		end.receive(makeGreeting("script", 2, isRelay, block.ID{0xff})[:2]...)
		end.receive(&Message{kind: kindRoute, route: route{path: []uint64{computeRank("script", !isRelay)}}, flag: isRelay})
		for reader := codec.NewReader(input); reader.Len() > 0 && !end.isClosed; network.step() {
			end.receiveFrame(slices.Clone(reader.Bytes()))
		}
		end.close(nil)
		other := network.addNode("other", !isRelay)
		other.write("other", 1)
		network.connect(node, other)
		network.runUntil(10*time.Second, "the node syncs with another peer", func() bool { return other.hasKey("key/2") && node.hasKey("other/0") })
	})
}
