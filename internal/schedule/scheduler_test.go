package schedule

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	relay  = true
	tablet = false
)

var start = time.Unix(1000, 0)

func addEligiblePeer(s *Scheduler, isRelay bool, relation tree.Relation, offer Offer) *Peer {
	peer := s.AddPeer("peer", isRelay)
	peer.Link, peer.Offer = Link{Relation: relation, IsEligible: true}, offer
	return peer
}

func expectActions(t *testing.T, actions []Action, expected ...Action) {
	t.Helper()
	if !slices.Equal(actions, expected) {
		t.Fatalf("the actions are %v, expected %v", actions, expected)
	}
}

func claimBlock(s *Scheduler, peer *Peer, id block.ID) bool {
	return s.Claim(start, peer, []block.Ref{{ID: id}})
}

var oldOffer = Offer{HasNewBlocks: true, Since: start.Add(-time.Minute)}

func TestUploadDoesNotHoldUpRelays(t *testing.T) {
	s := New(relay)
	upload := addEligiblePeer(s, tablet, tree.RelationStandby, oldOffer)
	expectActions(t, s.Decide(start), Action{Kind: ActionStartExclusive, Peer: upload})
	upstream := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
	expectActions(t, s.Decide(start), Action{Kind: ActionStartShared, Peer: upstream})
	if !claimBlock(s, upstream, block.ID{1}) || claimBlock(s, s.AddPeer("peer", tablet), block.ID{1}) {
		t.Error("expected claims from the relay to be allowed, and from another tablet not")
	}
}

func TestUpstreamWaitsOnlyForClaimsOfRelays(t *testing.T) {
	for _, isClaimantRelay := range []bool{tablet, relay} {
		s := New(relay)
		claimant := addEligiblePeer(s, isClaimantRelay, tree.RelationSubscriber, Offer{})
		expectActions(t, s.Decide(start), Action{Kind: ActionStartShared, Peer: claimant})
		claimBlock(s, claimant, block.ID{1})
		upstream := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
		if isClaimantRelay {
			expectActions(t, s.Decide(start))
			s.RecordCaughtUp(start, claimant)
		}
		expectActions(t, s.Decide(start), Action{Kind: ActionStartExclusive, Peer: upstream})
	}
}

// The new root is slow to answer, since it serves the catch-ups of all relays at once.
func TestStandbyDoesNotPreemptTheCatchUpAfterAnElection(t *testing.T) {
	s := New(relay)
	s.RecordAvoidedUpstream(start)
	upstream, standby := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{}), addEligiblePeer(s, relay, tree.RelationStandby, oldOffer)
	expectActions(t, s.Decide(start), Action{Kind: ActionStartExclusive, Peer: upstream})
	expectActions(t, s.Decide(start.Add(treeProgressTimeout-time.Millisecond)))
	expectActions(t, s.Decide(start.Add(treeProgressTimeout)), Action{Kind: ActionStop, Peer: upstream})
	expectActions(t, s.Decide(start.Add(treeProgressTimeout)), Action{Kind: ActionStartExclusive, Peer: standby})
}

func TestStandbyWaitsWhileTheTreeDelivers(t *testing.T) {
	for deliveryTime, expectedDelay := range map[time.Duration]time.Duration{
		time.Minute:     BusyTreeAntiEntropyDelay,
		6 * time.Second: 6*time.Second + treeProgressTimeout,
	} {
		s, delay := New(tablet), time.Duration(0)
		upstream := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
		upstream.phase = PhaseFollowing
		addEligiblePeer(s, relay, tree.RelationStandby, Offer{HasNewBlocks: true, Since: start}).SharesRoot = true
		for upstream.phase == PhaseFollowing && delay < time.Minute {
			if delay += time.Second; delay <= deliveryTime {
				upstream.RecordProgress(start.Add(delay), 100, 1, 0)
			}
			s.Decide(start.Add(delay))
		}
		if delay != expectedDelay {
			t.Errorf("an upstream that delivers for %v was interrupted after %v, expected %v", deliveryTime, delay, expectedDelay)
		}
	}
}

func TestTabletDoesNotRepeatItsRelaysBacklog(t *testing.T) {
	s, delay := New(relay), time.Duration(0)
	upstream := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{IsFarAhead: true})
	upstream.phase = PhaseFollowing
	upload := addEligiblePeer(s, tablet, tree.RelationSubscriber, Offer{HasNewBlocks: true, IsFarAhead: true, Since: start})
	for s.lease.owner == nil && delay < time.Minute {
		delay += time.Second
		upstream.RecordProgress(start.Add(delay), 100, 1, 0)
		if s.Decide(start.Add(delay)); s.allowsClaims(upload) {
			t.Fatalf("the tablet may claim blocks after %v", delay)
		}
	}
	if delay != BusyTreeAntiEntropyDelay {
		t.Errorf("the tablet got the lease after %v, expected %v", delay, BusyTreeAntiEntropyDelay)
	}
}

func TestQueuedFragmentsCountAsProgress(t *testing.T) {
	for queuedCount, expectedPhase := range []Phase{PhaseStoppingFollow, PhaseFollowing} {
		s := New(relay)
		subscriber := addEligiblePeer(s, tablet, tree.RelationSubscriber, Offer{HasNewBlocks: true, Since: start})
		subscriber.phase, subscriber.fetch.lastProgress = PhaseFollowing, start
		subscriber.QueuedFragmentCount.Store(int32(queuedCount))
		if s.Decide(start.Add(10 * time.Second)); subscriber.phase != expectedPhase {
			t.Errorf("with %d queued fragments the phase is %v, expected %v", queuedCount, subscriber.phase, expectedPhase)
		}
	}
}

func TestUpstreamGetsLeaseBeforeStandbys(t *testing.T) {
	s := New(relay)
	for range 70 {
		addEligiblePeer(s, tablet, tree.RelationStandby, oldOffer)
	}
	upstream := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
	upstream.fetch.startedAt = start.Add(-time.Second)
	expectActions(t, s.Decide(start), Action{Kind: ActionStartExclusive, Peer: upstream})
}

func TestClaimsAreBoundedAndExclusive(t *testing.T) {
	s := New(relay)
	first, second := s.AddPeer("peer", tablet), s.AddPeer("peer", tablet)
	var id block.ID
	for index := range uint64(2 * maxClaims) {
		binary.BigEndian.PutUint64(id[:], index)
		claimBlock(s, first, id)
	}
	if len(s.claims) != maxClaims || claimBlock(s, second, block.ID{}) {
		t.Fatalf("%d blocks are claimed, expected %d and none for the second peer", len(s.claims), maxClaims)
	}
	if s.RecordEnd(start, first, wire.EndDone); !claimBlock(s, second, block.ID{}) {
		t.Error("the claims outlast their fetch")
	}
}

// A relay that is short of CPU time sends just enough not to stall.
func TestUpstreamDoesNotWaitForALostAndSlowPeer(t *testing.T) {
	for name, formerRelation := range map[string]tree.Relation{"lease": tree.RelationUpstream, "claims": tree.RelationSubscriber} {
		t.Run(name, func(t *testing.T) {
			s := New(relay)
			lost := addEligiblePeer(s, relay, formerRelation, Offer{})
			if s.Decide(start); !lost.IsExclusive() {
				claimBlock(s, lost, block.ID{1})
			}
			lost.Relation, lost.IsLost = tree.RelationStandby, true
			upstream := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
			for _, lost.IsSlow = range []bool{false, true} {
				s.Decide(start)
				if s.Decide(start); upstream.IsExclusive() != lost.IsSlow {
					t.Errorf("with IsSlow=%v the upstream is %v, expected a catch-up only after a slow peer", lost.IsSlow, upstream.phase)
				}
			}
		})
	}
}

func TestLostPeerKeepsTheLeaseForWhichTheUpstreamWasStopped(t *testing.T) {
	s := New(relay)
	lost := addEligiblePeer(s, relay, tree.RelationStandby, Offer{HasNewBlocks: true, FillsGap: true, Since: start})
	lost.IsLost, lost.IsSlow = true, true
	expectActions(t, s.Decide(start), Action{Kind: ActionStartExclusive, Peer: lost})
	addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
	expectActions(t, s.Decide(start))
}

func TestTabletDrainsTheCatchUpOfAnAvoidedRelay(t *testing.T) {
	for name, endDrain := range map[string]func(s *Scheduler, avoided *Peer) time.Time{
		"until it ends": func(s *Scheduler, avoided *Peer) time.Time {
			s.RecordEnd(start, avoided, wire.EndDone)
			return start
		},
		"until it stalls": func(*Scheduler, *Peer) time.Time { return start.Add(stallTimeout + time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			s := New(tablet)
			avoided := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
			expectActions(t, s.Decide(start), Action{Kind: ActionStartExclusive, Peer: avoided})
			avoided.Relation, avoided.IsLost, avoided.IsSlow = tree.RelationStandby, true, true
			upstream := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
			expectActions(t, s.Decide(start), Action{Kind: ActionStop, Peer: avoided})
			expectActions(t, s.Decide(start))
			expectActions(t, s.Decide(endDrain(s, avoided)), Action{Kind: ActionStartExclusive, Peer: upstream})
		})
	}
}

func TestOnlyTabletStopsABusyUpstreamForASlowStandby(t *testing.T) {
	for isRelay, expectedPhase := range map[bool]Phase{tablet: PhaseStoppingFollow, relay: PhaseFollowing} {
		s := New(isRelay)
		upstream := addEligiblePeer(s, relay, tree.RelationUpstream, Offer{})
		upstream.phase = PhaseFollowing
		upstream.RecordProgress(start, 100, 1, 0)
		addEligiblePeer(s, relay, tree.RelationStandby, oldOffer).IsSlow = true
		if s.Decide(start); upstream.phase != expectedPhase || (s.lease.owner != nil) != isRelay {
			t.Errorf("with isRelay=%t the upstream is %v and the lease's owner is %v, expected %v and an owner only on a relay",
				isRelay, upstream.phase, s.lease.owner, expectedPhase)
		}
	}
}
