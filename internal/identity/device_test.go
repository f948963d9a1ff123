package identity

import (
	"bytes"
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

func TestCredentialsLoadWithADamagedRenewal(t *testing.T) {
	fleet := createFleet(t)
	relay, tablet := enrollDevice(t, fleet, "relay", RoleRelay), enrollDevice(t, fleet, "tablet", RoleTablet)
	renewal, err := relay.IssueRenewal(tablet.self.Load(), time.Now().Add(2*renewalInterval))
	requireNoError(t, err)
	_, err = tablet.ApplyRenewal(renewal)
	requireNoError(t, err)
	data, err := tablet.Encode()
	requireNoError(t, err)
	for index, raw := range append(getRawCertificates(getChain(tablet)), tablet.authority.Raw) {
		block := EncodePEM(pemCertificate, raw)
		isRequired := index%2 == 1 // The enrolment and the CA.
		offsets := []int{3, 28, len(block) - 5}
		if !isRequired {
			offsets = append(offsets, len(block)/2, len(block)-50, len(block)-1)
		}
		for _, offset := range offsets {
			damaged := bytes.Clone(data)
			damaged[bytes.Index(data, block)+offset] ^= 1
			loaded, err := loadBytes(t, damaged)
			if (err != nil) != isRequired {
				t.Fatalf("with damage at offset %d of certificate %d, LoadCredentials returned %v", offset, index, err)
			}
			if isRequired {
				continue
			}
			if _, err := loaded.ApplyRenewal(renewal); err != nil || !loaded.ExpiryTime().Equal(tablet.ExpiryTime()) {
				t.Fatalf("ApplyRenewal returned %v with the expiry time %v, expected %v", err, loaded.ExpiryTime(), tablet.ExpiryTime())
			}
		}
	}
}
