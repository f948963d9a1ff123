package syncer

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A repair reads a stream: the canonical bytes of the listed blocks, each after its
// length. Every peer produces the same stream, so it resumes at any offset from any
// of them. One request is open at a time, which is the repair's whole share of the link.
const (
	// A connection's first reply is small enough to arrive before an early cut. The size then doubles.
	minRepairBytes = 8 << 10
	repairTimeout  = 10 * time.Second
	// repairRetryDelay follows a pack that no connected peer could serve.
	repairRetryDelay = 2 * time.Second
)

// repairSession is the repair state of one session. Replica.mutex guards it.
type repairSession struct {
	// request is the peer's open request.
	request *wire.RepairRequest
	// sentAt is the time of this node's open request, or zero.
	sentAt     time.Time
	sizeLimit  int
	hasRefused bool
}

// repairClient belongs to Maintain, except for peer and reply, which Replica.mutex guards.
type repairClient struct {
	current *store.Repair
	// received is the start of the stream of current.Needed.
	received []byte
	// nextPosition rotates through the damaged packs, so that one that is lost for good delays no other.
	nextPosition uint64
	retryAt      time.Time

	peer  *Session
	reply *wire.RepairData
}

// maintainRepair does one step of repairing the damaged packs, and reports whether there is more.
func (r *Replica) maintainRepair(now time.Time) (more bool, err error) {
	c := &r.repair
	if isWaiting := r.takeRepairReply(now); isWaiting || now.Before(c.retryAt) {
		return false, nil
	}
	damage := r.store.ListDamage()
	if c.current != nil && !slices.Contains(damage, c.current.Positions) {
		c.current = nil
	}
	switch {
	case len(damage) == 0:
		return false, nil
	case c.current == nil:
		next := damage[max(0, slices.IndexFunc(damage, func(positions store.Range) bool { return positions.First >= c.nextPosition }))]
		c.nextPosition, c.received = next.End, nil
		c.current, err = r.store.StartRepair(next)
	case len(c.current.Needed) == 0:
		err = r.store.FinishRepair(c.current)
		c.current = nil
	default:
		r.requestRepair(now, len(damage))
		return false, nil
	}
	if err != nil {
		c.current, c.retryAt = nil, now.Add(repairRetryDelay)
	}
	return err == nil, err
}

// takeRepairReply adds the reply to the open request, and reports whether that is still awaited.
func (r *Replica) takeRepairReply(now time.Time) (isWaiting bool) {
	c := &r.repair
	r.mutex.Lock()
	peer, reply := c.peer, c.reply
	if isWaiting = peer != nil && reply == nil && !peer.hasFailed && now.Sub(peer.repair.sentAt) < repairTimeout; !isWaiting {
		c.peer, c.reply = nil, nil
	}
	r.mutex.Unlock()
	if peer == nil || isWaiting {
		return isWaiting
	}
	isUseful := reply != nil && len(reply.Data) > 0 && c.addData(reply.Data) == nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer.repair.hasRefused, peer.repair.sizeLimit = !isUseful, 2*peer.repair.sizeLimit
	return false
}

func (c *repairClient) addData(data []byte) (err error) {
	for c.received = append(c.received, data...); len(c.received) > 0 && err == nil; {
		size, prefixSize := binary.Uvarint(c.received)
		if prefixSize < 0 || size > uint64(block.MaxEncodedBytes) {
			err = errors.New("repair stream has an invalid block length")
		} else if end := prefixSize + int(size); prefixSize > 0 && end <= len(c.received) {
			err, c.received = c.current.AddBlock(c.received[prefixSize:end]), c.received[end:]
		} else {
			return nil
		}
	}
	c.received = nil
	return err
}

// requestRepair asks a peer that has not refused this pack, and a relay if it can.
func (r *Replica) requestRepair(now time.Time, damagedPackCount int) {
	c := &r.repair
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.sessions {
		if s.hasHello && !s.hasFailed && !s.repair.hasRefused && s.repair.sentAt.IsZero() && (c.peer == nil || s.peer.IsRelay && !c.peer.peer.IsRelay) {
			c.peer = s
		}
	}
	if s := c.peer; s != nil {
		s.repair.sentAt, s.repair.sizeLimit = now, min(max(s.repair.sizeLimit, minRepairBytes), wire.MaxRepairBytes)
		s.queue(&wire.RepairRequest{
			IDs:    c.current.Needed[:min(len(c.current.Needed), wire.MaxRepairIDs)],
			Offset: len(c.received), SizeLimit: s.repair.sizeLimit,
		})
		return
	}
	// What has arrived is kept across a reconnect. A repair without any starts over, which also rereads the disk.
	hasData := len(c.received) > 0 || uint64(len(c.current.Needed)) < c.current.Positions.Len()
	isRefused := slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.repair.hasRefused })
	if !hasData || isRefused && damagedPackCount > 1 {
		c.current = nil
	}
	for _, s := range r.sessions {
		s.repair.hasRefused = false
	}
	if isRefused || !hasData {
		c.retryAt = now.Add(repairRetryDelay)
	}
}

func (s *Session) handleRepairRequest(m *wire.RepairRequest) error {
	if s.repair.request != nil {
		return errors.New("peer sent a repair request before the previous one was answered")
	}
	s.repair.request = m
	s.driver.Wake()
	return nil
}

func (s *Session) handleRepairData(m *wire.RepairData) error {
	if s.repair.sentAt.IsZero() {
		return errors.New("peer sent repair data that was not requested")
	}
	s.repair.sentAt = time.Time{}
	// A reply after the timeout is dropped.
	if r := s.replica; r.repair.peer == s {
		r.repair.reply = m
		r.requestMaintenance()
	}
	return nil
}

// answerRepairRequest runs in Next, where a slow read does not delay received blocks.
func (s *Session) answerRepairRequest() {
	r := s.replica
	r.mutex.Lock()
	request := s.repair.request
	s.repair.request = nil
	r.mutex.Unlock()
	if request == nil {
		return
	}
	reply := &wire.RepairData{Offset: request.Offset, SizeLimit: request.SizeLimit}
	var encoder block.Encoder
	offset := reply.Offset
	for i := 0; i < len(request.IDs) && len(reply.Data) < reply.SizeLimit; i++ {
		canonical, err := r.server.ReadCanonical(request.IDs[i], &encoder)
		if err != nil {
			break
		}
		entry := codec.AppendBytes(nil, canonical)
		entry, offset = entry[min(offset, len(entry)):], 0
		reply.Data = append(reply.Data, entry[:min(len(entry), reply.SizeLimit-len(reply.Data))]...)
	}
	s.queueUnlocked(reply)
}
