package syncer

import (
	"encoding/binary"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
)

// Protocol is the version of the sync messages.
const Protocol = 1

// Limits of the lists in messages.
const (
	maxAnnouncedHeads  = 4
	maxHaveCount       = 256
	maxMissingCount    = 1024
	maxQueryCount      = dag.MaxSampleSize
	maxGapCount        = 256
	maxHeadsPerFrame   = 2048
	maxDevicesPerFrame = 128
	maxPartialCount    = 4
	maxRouteLength     = 32
)

// messageKind is the first byte of a frame.
type messageKind byte

// A fetch is kindFetch, then packs, gaps and queries from the sender, then
// kindCaughtUp and live packs if it follows, and last kindEnd. A connection has
// at most one fetch in each direction, so messages need not name it.
const (
	kindKeepalive messageKind = iota
	kindHello
	kindAnnounce
	kindRoute
	kindPing
	kindPong
	kindHeadsRequest
	kindHeads
	kindFetch
	kindStop
	kindQuery
	kindAnswer
	kindPackStart
	kindFragment
	kindCredit
	kindGaps
	kindWorking
	kindCaughtUp
	kindEnd
	kindProbe
	kindReadable
	kindConfirm
	kindConfirmed
	kindPruned
	kindSnapshotOpen
	kindSnapshotTarget
	kindSnapshotRange
	kindRepairRequest
	kindRepairData
	kindRelayQuery
	kindRelayed
	kindDevices
	kindNeedsRelay
	kindBarrierRequest
	kindBarrierHeads
	kindCounters
	kindCount
)

// hello is the first message in each direction.
type hello struct {
	// genesis is zero if the node has no blocks.
	genesis block.ID
	runID   uint64
	// remembered is the last counter that the receiver announced to the sender.
	remembered deviceCounter
}

// announcement summarizes the sender's durable merged history.
type announcement struct {
	digest                  block.ID
	state                   State
	end, unreplicatedBlocks uint64
	headCount               uint64
	// heads are the oldest and the newest heads.
	heads []block.ID
}

type fetchRequest struct {
	dag.Request
	// exclusive says that no other catch-up is running, so the sender need not claim blocks.
	exclusive bool
	follow    bool
	partials  []partialOffer
	// horizon are the heads of the receiver's pruned history, of horizonEnd blocks.
	horizon         []block.ID
	horizonEnd      uint64
	acceptsSnapshot bool
}

// queryKind says what a query asks of each block.
type queryKind uint8

const (
	// queryStored is discovery, asked by a sender.
	queryStored queryKind = iota
	// queryClaim also reserves the blocks that are not stored for that sender.
	queryClaim
	// queryReadable is asked by a receiver, to learn whether two peers offer the same history.
	queryReadable
	// queryMerged asks a relay whether it has durably merged the blocks.
	queryMerged
	// querySnapshot asks whether the open snapshot contains them.
	querySnapshot
	// queryOrphans is queryMerged, asked about salvaged blocks.
	queryOrphans
)

// endReason says why a fetch ended.
type endReason uint8

const (
	// endDone follows the last block, or a stop request.
	endDone endReason = iota
	// endDeferred means that the remaining blocks need an exclusive fetch or a claim.
	endDeferred
	// endFailed means that the sender could not read its index.
	endFailed
	// endSnapshot means that a snapshot costs less than the remaining blocks.
	endSnapshot
	// endPruned means that the sender has pruned blocks that the receiver lacks.
	endPruned
)

// Message is a decoded frame. Each kind uses a few of the fields.
type Message struct {
	kind messageKind
	// number is a timestamp, byte count, hop count, query kind or end reason.
	number uint64
	// flag marks the last heads frame, a refused claim, a route through the receiver,
	// a verified horizon, a resumed download, or a fragment of a snapshot chunk.
	flag    bool
	ids     []block.ID
	answers []bool
	// counters has one for each of ids.
	counters []deviceCounter

	hello        hello
	announcement announcement
	route        route
	fetch        fetchRequest
	snapshot     snapshotMessage
	repair       repairMessage
	// The fragment that completes a pack or a snapshot chunk carries it.
	incoming *pack.Incoming
	// hashes are the blocks of that pack, once Handle has computed them.
	hashes []block.Hash
	chunk  *snapshot.Chunk
}

func (m *Message) hasPayload() bool { return m.incoming != nil || m.chunk != nil }

// hasNumber and maxIDCount give the layout of the kinds without their own encoding.
func (k messageKind) hasNumber() bool {
	return k == kindPing || k == kindPong || k == kindCredit || k == kindEnd || k == kindQuery || k == kindAnswer || k == kindRelayQuery || k == kindRelayed
}

func (k messageKind) maxIDCount() int {
	switch k {
	case kindHeads, kindBarrierHeads:
		return maxHeadsPerFrame
	case kindDevices, kindCounters:
		return maxDevicesPerFrame
	case kindQuery, kindSnapshotOpen:
		return maxQueryCount
	case kindGaps, kindProbe, kindReadable, kindPruned, kindRelayQuery, kindRelayed:
		return maxGapCount
	case kindRepairRequest:
		return maxRepairIDs
	case kindConfirm:
		return 1
	default:
		return 0
	}
}

func (k messageKind) hasFlag() bool {
	return k == kindHeads || k == kindBarrierHeads || k == kindAnswer || k == kindRoute || k == kindPruned || k == kindSnapshotOpen
}

func (m *Message) encode() []byte {
	frame := []byte{byte(m.kind)}
	if m.kind.hasNumber() {
		frame = codec.AppendUints(frame, m.number)
	}
	if m.kind.hasFlag() {
		frame = codec.AppendBool(frame, m.flag)
	}
	if m.kind.maxIDCount() > 0 {
		frame = appendIDs(frame, m.ids)
	}
	switch m.kind {
	case kindHello:
		h := &m.hello
		frame = append(codec.AppendUints(frame, Protocol, h.runID, h.remembered.runID, h.remembered.end), h.genesis[:]...)
	case kindAnnounce:
		a := &m.announcement
		frame = codec.AppendUints(append(frame, a.digest[:]...), uint64(a.state), a.end, a.unreplicatedBlocks, a.headCount)
		frame = appendIDs(frame, a.heads)
	case kindRoute:
		frame = codec.AppendUints(codec.AppendUints(frame, m.route.cost, uint64(len(m.route.path))), m.route.path...)
	case kindFetch:
		f := &m.fetch
		frame = codec.AppendBool(codec.AppendBool(codec.AppendBool(frame, f.exclusive), f.follow), f.Complete)
		frame = appendPartials(appendIDs(appendIDs(frame, f.Have), f.Missing), f.partials)
		frame = codec.AppendBool(codec.AppendUints(appendIDs(frame, f.horizon), f.horizonEnd), f.acceptsSnapshot)
	case kindSnapshotTarget, kindSnapshotRange:
		frame = m.snapshot.append(frame, m.kind)
	case kindRepairRequest, kindRepairData:
		frame = m.repair.append(frame)
	case kindCounters:
		for _, counter := range m.counters {
			frame = codec.AppendUints(frame, counter.runID, counter.end)
		}
	case kindAnswer:
		bitmap := make([]byte, (len(m.answers)+7)/8)
		for i, answer := range m.answers {
			if answer {
				bitmap[i/8] |= 1 << (i % 8)
			}
		}
		frame = append(codec.AppendUints(frame, uint64(len(m.answers))), bitmap...)
	default:
	}
	return frame
}

// decodeMessage decodes every kind but the parts of a pack.
func decodeMessage(kind messageKind, reader *codec.Reader) (*Message, error) {
	m := &Message{kind: kind}
	if kind >= kindCount {
		reader.Failf("unknown message kind %d", kind)
	}
	if kind.hasNumber() {
		m.number = reader.Uint()
	}
	if kind.hasFlag() {
		m.flag = reader.Bool()
	}
	if limit := kind.maxIDCount(); limit > 0 {
		m.ids = readIDs(reader, limit)
	}
	switch kind {
	case kindHello:
		if protocol := reader.Uint(); protocol != Protocol {
			return nil, fmt.Errorf("peer speaks sync protocol %d and this node speaks %d: upgrade the older one", protocol, Protocol)
		}
		m.hello = hello{runID: reader.Uint(), remembered: deviceCounter{reader.Uint(), reader.Uint()}}
		reader.Fill(m.hello.genesis[:])
	case kindAnnounce:
		a := &m.announcement
		reader.Fill(a.digest[:])
		a.state, a.end, a.unreplicatedBlocks = State(reader.Count(int(StateReady))), reader.Uint(), reader.Uint()
		a.headCount, a.heads = reader.Uint(), readIDs(reader, maxAnnouncedHeads)
	case kindRoute:
		m.route.cost = uint64(reader.Count(maxRouteLength * tabletHopCost))
		for range reader.Count(maxRouteLength) {
			m.route.path = append(m.route.path, reader.Uint())
		}
		if len(m.route.path) == 0 {
			reader.Failf("route is empty")
		}
	case kindFetch:
		f := &m.fetch
		f.exclusive, f.follow, f.Complete = reader.Bool(), reader.Bool(), reader.Bool()
		f.Have, f.Missing = readIDs(reader, maxHaveCount), readIDs(reader, maxMissingCount)
		f.partials, f.horizon, f.horizonEnd, f.acceptsSnapshot = readPartials(reader), readIDs(reader, snapshot.MaxHeads), reader.Uint(), reader.Bool()
	case kindSnapshotTarget, kindSnapshotRange:
		m.snapshot.read(reader, kind)
	case kindRepairRequest, kindRepairData:
		m.repair.read(reader)
	case kindCounters:
		for range m.ids {
			m.counters = append(m.counters, deviceCounter{reader.Uint(), reader.Uint()})
		}
	case kindAnswer:
		m.answers = make([]bool, reader.Count(maxQueryCount))
		bitmap := reader.Next((len(m.answers) + 7) / 8)
		for i := 0; i < len(m.answers) && bitmap != nil; i++ {
			m.answers[i] = bitmap[i/8]>>(i%8)&1 == 1
		}
	default:
	}
	return m, reader.Finish()
}

func appendIDs(buffer []byte, ids []block.ID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(ids)))
	for i := range ids {
		buffer = append(buffer, ids[i][:]...)
	}
	return buffer
}

func readIDs(reader *codec.Reader, limit int) []block.ID {
	ids := make([]block.ID, reader.Count(limit))
	for i := range ids {
		reader.Fill(ids[i][:])
	}
	return ids
}
