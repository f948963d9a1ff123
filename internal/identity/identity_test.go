package identity

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

const day = 24 * time.Hour

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createFleet(t testing.TB) *Fleet {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "fleet")
	requireNoError(t, InitFleet(directory))
	fleet, err := OpenFleet(directory)
	requireNoError(t, err)
	return fleet
}

func loadBytes(t testing.TB, data []byte) (*Credentials, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "credentials.pem")
	requireNoError(t, WriteSecret(path, data))
	return LoadCredentials(path)
}

func enrollDevice(t testing.TB, fleet *Fleet, name string, role Role) *Credentials {
	t.Helper()
	data, err := fleet.Enroll(name, role)
	requireNoError(t, err)
	credentials, err := loadBytes(t, data)
	requireNoError(t, err)
	return credentials
}

func getChain(credentials *Credentials) []*x509.Certificate { return credentials.self.Load().chain }

func TestEnrollPreservesNameAndRole(t *testing.T) {
	fleet := createFleet(t)
	for _, name := range []string{"a", `<b>"x" & 'y'</b>`, "Ærø depot", strings.Repeat("n", MaxNameBytes)} {
		for _, role := range []Role{RoleTablet, RoleRelay} {
			if loaded := enrollDevice(t, fleet, name, role); loaded.Name != name || loaded.Role != role {
				t.Errorf("loaded %v; expected %s %q", loaded, role, name)
			}
		}
	}
}

func TestEnrollRejectsInvalidInput(t *testing.T) {
	fleet := createFleet(t)
	for _, name := range []string{"", " a", "a\n", "a\x1b[0m", "a\u202eb", "\xff", strings.Repeat("n", MaxNameBytes+1)} {
		if _, err := fleet.Enroll(name, RoleTablet); err == nil {
			t.Errorf("Enroll accepted name %q", name)
		}
	}
	if _, err := fleet.Enroll("a", "phone"); err == nil {
		t.Error("Enroll accepted role phone")
	}
}

func TestInitFleetKeepsExistingAuthority(t *testing.T) {
	fleet := createFleet(t)
	if err := InitFleet(fleet.directory); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("second InitFleet returned %v", err)
	}
	reopened, err := OpenFleet(fleet.directory)
	requireNoError(t, err)
	if !reopened.key.Equal(fleet.key) {
		t.Fatal("the CA key changed")
	}
}

func TestSecretsHaveMode0600(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no permission bits")
	}
	fleet := createFleet(t)
	replaced := filepath.Join(fleet.directory, "replaced")
	requireNoError(t, os.WriteFile(replaced, nil, 0o644))
	requireNoError(t, WriteSecret(replaced, []byte("secret")))
	entries, err := os.ReadDir(fleet.directory)
	requireNoError(t, err)
	if len(entries) != 2 {
		t.Errorf("directory holds %v; expected 2 files", entries)
	}
	for _, entry := range entries {
		info, err := entry.Info()
		requireNoError(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", entry.Name(), info.Mode())
		}
	}
}

func TestCredentialsPrintWithoutKey(t *testing.T) {
	credentials := enrollDevice(t, createFleet(t), "a", RoleTablet)
	if text := fmt.Sprintf("%+v|%#v", credentials, credentials); text != `tablet "a"|tablet "a"` {
		t.Errorf("credentials print as %s", text)
	}
	var output bytes.Buffer
	slog.New(slog.NewJSONHandler(&output, nil)).Info("test", "device", credentials)
	if !strings.Contains(output.String(), `"device":"a"}`) {
		t.Errorf("credentials log as %s", &output)
	}
}

func TestLoadCredentialsFileVariants(t *testing.T) {
	fleet := createFleet(t)
	data, err := fleet.Enroll("a", RoleTablet)
	requireNoError(t, err)
	_, err = loadBytes(t, []byte("\ufeff"+strings.ReplaceAll(string(data), "\n", "\r\n")+"\r\n"))
	requireNoError(t, err)

	authority, err := os.ReadFile(filepath.Join(fleet.directory, authorityFile))
	requireNoError(t, err)
	for expected, content := range map[string][]byte{
		"found 0 PEM private keys":      nil,
		"found 2 PEM private keys":      bytes.Repeat(data, 2),
		"expected a device certificate": authority,
		"larger than":                   make([]byte, maxKeyFileBytes+1),
	} {
		if _, err := loadBytes(t, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected %q", err, expected)
		}
	}
}

func TestRevocation(t *testing.T) {
	fleet := createFleet(t)
	relay, tablet := enrollDevice(t, fleet, "relay", RoleRelay), enrollDevice(t, fleet, "tablet", RoleTablet)
	if _, err := fleet.Revoke("tablte"); err == nil {
		t.Error("Revoke accepted a name that was never enrolled")
	}
	data, err := fleet.Revoke("tablet")
	requireNoError(t, err)
	revocations, err := relay.DecodeRevocations(data)
	requireNoError(t, err)
	var set RevocationSet
	for _, expected := range []bool{true, false} {
		if added, err := set.Add(revocations[0]); added != expected || err != nil || set.Digest() == (RevocationDigest{}) {
			t.Errorf("Add returned %v, %v with digest %x; expected %v", added, err, set.Digest(), expected)
		}
	}
	if _, err := relay.VerifyPeer(getChain(tablet), &set, time.Now()); !errors.Is(err, ErrRevoked) {
		t.Errorf("VerifyPeer returned %v", err)
	}
	if _, err := fleet.Enroll("tablet", RoleTablet); !errors.Is(err, ErrRevoked) {
		t.Errorf("Enroll of a revoked name returned %v", err)
	}
	foreign := enrollDevice(t, createFleet(t), "relay", RoleRelay)
	if _, err := foreign.DecodeRevocations(data); !errors.Is(err, ErrForeignFleet) {
		t.Errorf("DecodeRevocations in another fleet returned %v", err)
	}
}

func TestRenewalExtendsExpiryTime(t *testing.T) {
	fleet := createFleet(t)
	relay, tablet := enrollDevice(t, fleet, "relay", RoleRelay), enrollDevice(t, fleet, "tablet", RoleTablet)
	var revocations RevocationSet
	now := time.Now()
	if renewal, err := relay.IssueRenewal(tablet.self.Load(), now); renewal != nil || err != nil {
		t.Fatalf("IssueRenewal for a new certificate returned %q, %v", renewal, err)
	}
	for range 5 {
		now = now.Add(TabletLifetime - day)
		device, err := relay.VerifyPeer(getChain(tablet), &revocations, now)
		requireNoError(t, err)
		renewal, err := relay.IssueRenewal(device, now)
		requireNoError(t, err)
		if _, err := enrollDevice(t, fleet, "tablet", RoleTablet).ApplyRenewal(renewal); err == nil {
			t.Fatal("ApplyRenewal accepted the renewal of another key")
		}
		_, err = tablet.ApplyRenewal(renewal)
		requireNoError(t, err)
		data, err := tablet.Encode()
		requireNoError(t, err)
		tablet, err = loadBytes(t, data)
		requireNoError(t, err)
	}
	if _, err := relay.VerifyPeer(getChain(tablet), &revocations, now.Add(TabletLifetime+day)); !errors.Is(err, ErrExpired) {
		t.Errorf("VerifyPeer after the expiry time returned %v", err)
	}

	// The relay signed the last renewal a year after its own revocation.
	revocationTime := now.Add(-365 * day)
	_, err := revocations.Add(signRevocation(fleet.key, "relay", revocationTime))
	requireNoError(t, err)
	_, err = tablet.VerifyPeer(getChain(tablet), &revocations, revocationTime.Add(TabletLifetime-day))
	requireNoError(t, err)
	if _, err := tablet.VerifyPeer(getChain(tablet), &revocations, revocationTime.Add(TabletLifetime+day)); !errors.Is(err, ErrExpired) {
		t.Errorf("VerifyPeer of a revoked relay's renewal returned %v", err)
	}
}

func TestVerifyPeerRejectsInvalidChains(t *testing.T) {
	fleet := createFleet(t)
	relay, tablet := enrollDevice(t, fleet, "relay", RoleRelay), enrollDevice(t, fleet, "tablet", RoleTablet)
	other, foreign := enrollDevice(t, fleet, "other", RoleTablet), enrollDevice(t, createFleet(t), "relay", RoleRelay)
	buildChain := func(name string, role Role, owner, signer, claimedSigner *Credentials) []*x509.Certificate {
		raw, err := issueCertificate(name, role, owner.key.Public(), time.Now(), getChain(signer)[0], signer.key)
		requireNoError(t, err)
		renewal, err := x509.ParseCertificate(raw)
		requireNoError(t, err)
		return []*x509.Certificate{renewal, getChain(tablet)[0], getChain(claimedSigner)[0]}
	}
	_, err := relay.VerifyPeer(buildChain("tablet", RoleTablet, tablet, relay, relay), &RevocationSet{}, time.Now())
	requireNoError(t, err)
	for name, chain := range map[string][]*x509.Certificate{
		"empty":           nil,
		"other fleet":     getChain(foreign),
		"CA certificate":  {fleet.certificate},
		"changed name":    buildChain("other", RoleTablet, tablet, relay, relay),
		"changed role":    buildChain("tablet", RoleRelay, tablet, relay, relay),
		"changed key":     buildChain("tablet", RoleTablet, other, relay, relay),
		"tablet renewer":  buildChain("tablet", RoleTablet, tablet, other, other),
		"foreign renewer": buildChain("tablet", RoleTablet, tablet, foreign, foreign),
		"wrong signature": buildChain("tablet", RoleTablet, tablet, other, relay),
		"renewal alone":   buildChain("tablet", RoleTablet, tablet, relay, relay)[:1],
	} {
		if _, err := relay.VerifyPeer(chain, &RevocationSet{}, time.Now()); err == nil {
			t.Errorf("%s: VerifyPeer accepted the chain", name)
		}
	}
}

func FuzzVerifyRevocation(f *testing.F) {
	fleet := createFleet(f)
	credentials := enrollDevice(f, fleet, "relay", RoleRelay)
	valid := signRevocation(fleet.key, "tablet", time.Unix(1, 0)).Raw
	f.Add(valid)
	f.Add(valid[:70])
	f.Fuzz(func(t *testing.T, raw []byte) {
		if _, err := credentials.VerifyRevocation(raw); (err == nil) != bytes.Equal(raw, valid) {
			t.Fatalf("VerifyRevocation(%x) returned %v", raw, err)
		}
	})
}

func BenchmarkEnroll(b *testing.B) {
	fleet := createFleet(b)
	for b.Loop() {
		_, err := fleet.Enroll("tablet-0001", RoleTablet)
		requireNoError(b, err)
	}
}
