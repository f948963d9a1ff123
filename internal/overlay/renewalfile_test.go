package overlay

import (
	"bytes"
	"crypto/x509"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// renewTablet applies and returns a renewal that relay issues an hour before tablet expires.
func renewTablet(t *testing.T, relay, tablet *identity.Credentials) []byte {
	t.Helper()
	renewalTime := tablet.ExpiryTime().Add(-time.Hour)
	chain, err := x509.ParseCertificates(bytes.Join(tablet.TLSCertificate().Certificate, nil))
	requireNoError(t, err)
	device, err := relay.VerifyPeer(chain, new(identity.RevocationSet), renewalTime)
	requireNoError(t, err)
	renewal, err := relay.IssueRenewal(device, renewalTime)
	requireNoError(t, err)
	if isApplied, err := tablet.ApplyRenewal(renewal); !isApplied {
		t.Fatalf("ApplyRenewal = false, %v, expected true", err)
	}
	return renewal
}

func TestStartRestoresTheRenewalFile(t *testing.T) {
	t.Parallel()
	fleet := identitytest.NewFleet(t)
	relay := identitytest.LoadCredentials(t, fleet.Enroll(t, "relay", identity.RoleRelay))
	tablet := identitytest.LoadCredentials(t, fleet.Enroll(t, "tablet", identity.RoleTablet))
	earlier, latest := renewTablet(t, relay, tablet), renewTablet(t, relay, tablet)
	other := renewTablet(t, relay, identitytest.LoadCredentials(t, fleet.Enroll(t, "other", identity.RoleTablet)))
	for name, row := range map[string]struct {
		content, expected []byte
		isDamaged         bool
	}{
		"damaged":           {content: latest, expected: latest, isDamaged: true},
		"missing":           {expected: latest},
		"outdated":          {content: earlier, expected: latest},
		"another enrolment": {content: other, expected: other},
	} {
		t.Run(name, func(t *testing.T) {
			o := &Overlay{logger: slog.New(slog.DiscardHandler)}
			o.config.Credentials, o.config.StateDirectory = tablet, t.TempDir()
			path := o.getStatePath(renewalFileName)
			if row.content != nil {
				requireNoError(t, identity.WriteSecret(path, row.content))
			}
			if row.isDamaged {
				flipBit(t, path, 80)
			}
			o.loadRenewal()
			requireNoError(t, o.saveRenewal())
			if saved, err := os.ReadFile(path); !bytes.Equal(saved, row.expected) {
				t.Errorf("%s has %q, %v, expected %q", renewalFileName, saved, err, row.expected)
			}
		})
	}
}
