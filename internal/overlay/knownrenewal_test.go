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
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultDamagedRenewalFileIsNotRewritten(t *testing.T) {
	t.Parallel()
	fleet := identitytest.NewFleet(t)
	relay := identitytest.LoadCredentials(t, fleet.Enroll(t, "relay", identity.RoleRelay))
	tablet := identitytest.LoadCredentials(t, fleet.Enroll(t, "tablet", identity.RoleTablet))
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
	o := &Overlay{logger: slog.New(slog.DiscardHandler)}
	o.config.Credentials, o.config.StateDirectory = tablet, t.TempDir()
	path := o.getStatePath(renewalFileName)
	requireNoError(t, identity.WriteSecret(path, renewal))
	flipBit(t, path, 80)
	o.loadRenewal()
	requireNoError(t, o.saveRenewal())
	saved, err := os.ReadFile(path)
	requireNoError(t, err)
	knownfault.ExpectFailure(t, bytes.Equal(saved, renewal), "the file stays damaged, although the credentials have the renewal")
}
