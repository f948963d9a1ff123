package syncer

import (
	"bytes"
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

func makePackStart(headerSize, payloadSize int, data ...byte) []byte {
	return wire.Encode(&wire.PackStart{HeaderSize: headerSize, PayloadSize: payloadSize, Data: data})
}

// makePackFrame returns a pack of one block in one frame.
func makePackFrame(t testing.TB, parents []block.Link, content *block.Block) []byte {
	t.Helper()
	hash, err := new(block.Encoder).HashWithParents(content, parents)
	requireNoError(t, err)
	var builder pack.Builder
	builder.Add(hash, parents, content)
	built, err := builder.Build()
	requireNoError(t, err)
	header := new(pack.StreamEncoder).AppendHeader(nil, built)
	return makePackStart(len(header), len(built.Payload), slices.Concat(header, built.Payload)...)
}

func makeWriteBlock(keys ...string) *block.Block {
	content := &block.Block{Time: 5}
	for _, key := range keys {
		content.Operations = append(content.Operations, block.Operation{Key: []byte(key), Value: []byte("value")})
	}
	return content
}

func encodeAll(messages ...wire.Message) (frames [][]byte) {
	for _, m := range messages {
		frames = append(frames, wire.Encode(m))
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
	end.receive(makeGreeting("script", 2, true, makeUnknownRef(0xff))...)
	return end
}

func TestBadMessageCostsOnlyItsConnection(t *testing.T) {
	genesis := []block.Link{newTestNetwork(t).addNode("any", true).readLink(0)}
	valid, endMessage := makePackFrame(t, genesis, makeWriteBlock("bad")), &wire.End{}
	fullFragment := wire.Encode(&wire.Fragment{Data: make([]byte, transfer.FragmentBytes)})
	for _, test := range []struct {
		name   string
		frames [][]byte
		// endless is repeated after frames, while the peer reads nothing.
		endless       []byte
		expectedError string
	}{
		{"empty frame", [][]byte{{}}, nil, "empty frame"},
		{"truncated message", [][]byte{wire.Encode(&wire.Announce{Digest: block.ID{1}})[:5]}, nil, "malformed"},
		{"second hello", encodeAll(&wire.Hello{}), nil, "must be a hello"},
		{"empty route", encodeAll(&wire.Route{}), nil, "route is empty"},
		{"oversized list", encodeAll(&wire.Gaps{Refs: make([]block.Ref, wire.MaxGapCount+1)}), nil, "exceeds limit"},
		{"oversized pack", [][]byte{makePackStart(10, math.MaxInt32, 0)}, nil, "exceeds limit"},
		{"fragment without a start", [][]byte{fullFragment}, nil, "out of sequence"},
		{"garbage pack", [][]byte{makePackStart(2, 2, 9, 9, 9, 9)}, nil, "malformed"},
		{"altered value", [][]byte{bytes.Replace(valid, []byte("value"), []byte("other"), 1)}, nil, "digest"},
		{"repeated key", [][]byte{makePackFrame(t, genesis, makeWriteBlock("bad", "bad"))}, nil, "repeated"},
		{"second genesis", [][]byte{makePackFrame(t, nil, makeWriteBlock("bad"))}, nil, "another dataset"},
		{"unsolicited pack", [][]byte{wire.Encode(endMessage), valid}, nil, "not requested"},
		{"unsolicited end", encodeAll(endMessage, endMessage), nil, "not requested"},
		{"unsolicited chunk", [][]byte{makePackStart(0, 100, 1)}, nil, "not requested"},
		{"unsolicited repair", encodeAll(&wire.PackStart{HeaderSize: 9, PayloadSize: 9, IsRepair: true, Data: []byte{1}}), nil, "not requested"},
		{"unsolicited refusal", encodeAll(&wire.RepairRefused{}), nil, "not requested"},
		{"unsolicited snapshot refusal", encodeAll(&wire.SnapshotRefused{}), nil, "not requested"},
		{"unsolicited resumption", encodeAll(&wire.SnapshotResumed{}), nil, "not requested"},
		{"unsolicited credit", encodeAll(&wire.Credit{ByteCount: 1 << 30}), nil, "in flight"},
		{"unsolicited answer", encodeAll(&wire.Answer{RequestID: 99}), nil, "was not sent"},
		{"endless pack", [][]byte{makePackStart(100, wire.MaxPayloadBytes, 0)}, fullFragment, "does not fit"},
		{"endless pings", nil, wire.Encode(&wire.Ping{}), "does not read"},
		{"endless heads requests", nil, wire.Encode(&wire.HeadsRequest{Questions: []readiness.Question{{Name: "relay"}}}), "does not read"},
		{"endless fetches", nil, wire.Encode(&wire.Fetch{}), "before the previous one ended"},
		{"endless read queries", nil, wire.Encode(&wire.Query{Predicate: wire.PredicateReadable}), "too many open queries"},
		{"endless snapshot requests", nil, wire.Encode(&wire.SnapshotOpen{}), "before the previous one"},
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
			const maxHeapGrowth = 2 * wire.MaxPayloadBytes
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
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	faulty, ids := addScriptedPeer(relay), make([]block.Ref, wire.MaxGapCount)
	for round := range 300 {
		for i := range ids {
			binary.BigEndian.PutUint64(ids[i].ID[:], uint64(round*len(ids)+i))
		}
		faulty.receive(&wire.Gaps{Refs: ids}, &wire.Query{Predicate: wire.PredicateReadable, Refs: ids}, &wire.Heads{Refs: ids, PartCount: wire.MaxTargetHeads})
		faulty.receive(&wire.Query{Predicate: wire.PredicateClaim, Refs: ids})
		network.step()
	}
	requireNoError(t, faulty.err)
	if len(faulty.gaps.reported) > wire.MaxMissingCount || len(relay.gaps.records) > maxGapRecords {
		t.Errorf("the node keeps %d gaps and %d gap records", len(faulty.gaps.reported), len(relay.gaps.records))
	}
}

func TestUnknownMessageIsIgnored(t *testing.T) {
	t.Parallel()
	end := addScriptedPeer(newTestNetwork(t).addNode("relay", true))
	end.receiveFrame([]byte{0xee, 1, 2, 3})
	end.receive(&wire.Ping{Number: 1})
	if end.step(); end.err != nil || end.countSent(&wire.Pong{}) != 1 {
		t.Errorf("the session's error is %v, expected none and an answer to the next message", end.err)
	}
}

func TestOnlyAHelloStartsASession(t *testing.T) {
	t.Parallel()
	for _, m := range []wire.Message{&wire.Ping{}, &wire.Query{Predicate: wire.PredicateMerged}, &wire.Hello{Genesis: block.ID{1}}} {
		end := newTestNetwork(t).addNode("relay", true).addEnd(Peer{Name: "script"})
		if end.receive(m); end.err == nil {
			t.Errorf("the session accepted %v first, expected only a hello of the same dataset", m)
		}
	}
}

// FuzzSession feeds length-prefixed frames to a relay or a tablet. It must not panic, and must serve another peer afterwards.
func FuzzSession(f *testing.F) {
	genesis := newTestNetwork(f).addNode("any", true).readLink(0)
	ids := []block.Ref{genesis.Ref(), makeUnknownRef(7)}
	target := (&snapshot.Target{Genesis: genesis.Hash, Heads: []block.Link{{Hash: block.Hash{9}}}, BlockCount: 50}).EncodeChunk()
	sequences := [][][]byte{
		{makePackFrame(f, []block.Link{genesis}, makeWriteBlock("a", "b")), wire.Encode(&wire.CaughtUp{})},
		{makePackFrame(f, []block.Link{{Hash: block.Hash{3}}}, makeWriteBlock("staged")), makePackStart(3, 3, 1), {wire.GetKind(&wire.Fragment{}), 1, 2}},
		encodeAll(&wire.Fetch{Follow: true}, &wire.Answer{Bits: make([]bool, 4)}, &wire.Stop{}),
		encodeAll(&wire.Repair{IDs: []block.ID{genesis.Hash.ID(), genesis.Hash.ID()}}, &wire.Query{Predicate: wire.PredicateReadable, Refs: ids}),
		encodeAll(&wire.SnapshotOpen{Heads: ids[:1]}, &wire.SnapshotRequest{Request: new(snapshot.Request).Encode()}, &wire.Credit{ByteCount: 1}),
		{wire.Encode(&wire.End{Reason: wire.EndPruned}), makePackStart(0, len(target), target...)},
		encodeAll(&wire.VerifyRequest{}),
	}
	for kind := range byte(40) {
		sequences = append(sequences, [][]byte{{kind}}, [][]byte{append([]byte{kind}, wire.Encode(&wire.Gaps{Refs: ids})[1:]...)})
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
		end.receive(makeGreeting("script", 2, isRelay, makeUnknownRef(0xff))[:2]...)
		end.receive(&wire.Route{Path: []uint64{tree.ComputeRank("script", !isRelay)}, IsSubscribed: isRelay})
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
