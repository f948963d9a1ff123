package schedule

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/selection"
)

// isReserving reports whether the peer has the lease or claims, and so may keep other peers from delivering the same blocks.
func (p *Peer) isReserving() bool { return p.fetch.isExclusive || p.HasClaims() }

// measureSender updates the rate of a fetch while it is reserving blocks.
func (s *Scheduler) measureSender(now time.Time, peer *Peer) {
	f := &peer.fetch
	if !peer.isReserving() || peer.phase.isStopping() {
		f.sender = selection.Sender{}
		return
	}
	f.sender.Name, f.sender.Period = peer.name, MeasurementPeriod+measurementRoundTrips*peer.RoundTrip
	f.sender.ByteCount, f.sender.RemainingBytes = f.byteCount, peer.estimateRemainingBytes()
	s.selector.Measure(now, &f.sender)
}

// estimateRemainingBytes is at least as much as has arrived, since this node's other blocks hide as many of the peer's lead.
func (p *Peer) estimateRemainingBytes() float64 {
	f := &p.fetch
	startedCount := float64(f.blockCount + min(f.resumableBytes, 1))
	if startedCount == 0 {
		return selection.UnknownBytes
	}
	meanBlockBytes := (float64(f.byteCount) + float64(f.resumableBytes)) / startedCount
	unstartedCount := max(float64(p.Offer.LeadBlocks)-float64(min(f.resumableBytes, 1)), float64(f.blockCount))
	return float64(f.resumableBytes) + unstartedCount*meanBlockBytes
}

// chooseSuccessor returns the accepted peer that must replace sender, or nil. It keeps a sender whose packs wait for this node.
func (s *Scheduler) chooseSuccessor(now time.Time, sender *Peer, accept func(*Peer) bool) *Peer {
	if sender.QueuedFragmentCount.Load() > 0 {
		return nil
	}
	name := s.selector.ChooseSuccessor(now, &sender.fetch.sender, func(yield func(selection.Candidate) bool) {
		for _, peer := range s.peers {
			if accept(peer) && !yield(selection.Candidate{Name: peer.name, IsRelay: peer.isRelay}) {
				return
			}
		}
	})
	if name == "" {
		return nil
	}
	return s.findPeer(name)
}

func (s *Scheduler) findPeer(name string) *Peer {
	if index := slices.IndexFunc(s.peers, func(peer *Peer) bool { return peer.name == name }); index >= 0 {
		return s.peers[index]
	}
	return nil
}

// IsLate reports whether the peer is a slow sender whose catch-up is not expected to end by deadline.
func (p *Peer) IsLate(now, deadline time.Time) bool {
	sender := &p.fetch.sender
	return sender.IsSlow() && sender.ExceedsDuration(sender.RemainingBytes, deadline.Sub(now))
}
