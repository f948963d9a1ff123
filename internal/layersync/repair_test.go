package layersync

import "testing"

func TestRefusalIsFinalOnlyFromABlockedRelayAfterAllOtherPeers(t *testing.T) {
	relay := RepairPeer{Name: "relay", OtherNames: []string{"tablet"}}
	blockedRelay, tablet := relay, RepairPeer{Name: "tablet", OtherNames: []string{"relay"}}
	blockedRelay.IsBlocked = true
	var r repairer
	for i, attempt := range []struct {
		peers   []RepairPeer
		isFinal bool
	}{
		{[]RepairPeer{blockedRelay}, false},
		{[]RepairPeer{blockedRelay, tablet}, false},
		{[]RepairPeer{blockedRelay}, false},
		{[]RepairPeer{tablet}, false},
		{[]RepairPeer{relay}, false},
		{[]RepairPeer{blockedRelay}, true},
	} {
		if r.fetch = (&ContentFetch{peers: attempt.peers}); r.recordRefusal() != attempt.isFinal {
			t.Errorf("attempt %d: recordRefusal = %v, expected %v", i, !attempt.isFinal, attempt.isFinal)
		}
	}
}
