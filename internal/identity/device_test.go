package identity

import (
	"testing"
	"time"
)

func TestRevocationWithSlowClockLeavesEnrolmentValid(t *testing.T) {
	fleet := createFleet(t)
	relay, tablet := enrollDevice(t, fleet, "relay", RoleRelay), enrollDevice(t, fleet, "tablet", RoleTablet)
	now, enrolmentExpiryTime := time.Now().Add(2*renewalInterval), tablet.ExpiryTime()
	renewal, err := relay.IssueRenewal(tablet.self.Load(), now)
	requireNoError(t, err)
	_, err = tablet.ApplyRenewal(renewal)
	requireNoError(t, err)
	var revocations RevocationSet
	_, err = revocations.Add(signRevocation(fleet.key, "relay", time.Unix(0, 0)))
	requireNoError(t, err)
	device, err := tablet.VerifyPeer(getChain(tablet), &revocations, now)
	if err != nil || !device.ExpiryTime.Equal(enrolmentExpiryTime) {
		t.Errorf("VerifyPeer returned %v, %v; expected the expiry time %v", device, err, enrolmentExpiryTime)
	}
}
