package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

// Credentials identify one device and its fleet. They are safe for concurrent
// use, and print as the device name only.
type Credentials struct {
	Name string
	Role Role

	key       ed25519.PrivateKey
	authority *x509.Certificate
	// self is replaced by ApplyRenewal.
	self atomic.Pointer[Device]
	// revocations is nil before SetRevocations.
	revocations atomic.Pointer[RevocationSet]
}

// LoadCredentials reads the file that Fleet.Enroll produced. It does not check
// the expiry time, so that a device opens offline whatever its clock reads. If the file is damaged, it reads the copy of SyncCredentialsCopy.
func LoadCredentials(path string) (*Credentials, error) {
	credentials, err := readCredentials(path)
	if err != nil {
		if credentials, _ = recoverFromCopy(path); credentials == nil {
			return nil, fmt.Errorf("load credentials file %s: %w", path, err)
		}
	}
	return credentials, nil
}

func readCredentials(path string) (*Credentials, error) {
	key, data, err := readPrivateKey(path)
	if err != nil {
		return nil, err
	}
	credentials, err := parseCredentials(key, data)
	if err != nil {
		if enrolled := recoverEnrolment(key, data); enrolled != nil {
			return enrolled, nil
		}
	}
	return credentials, err
}

// recoverEnrolment returns the credentials in data without their damaged renewal, of which
// the data directory has another copy. It returns nil if the enrolment or the CA is damaged.
func recoverEnrolment(key ed25519.PrivateKey, data []byte) *Credentials {
	// A damaged line break must not hide the block that follows it.
	blocks := DecodePEM(bytes.ReplaceAll(data, []byte("-----BEGIN"), []byte("\n-----BEGIN")), pemCertificate)
	for _, block := range blocks {
		if credentials, err := parseCredentials(key, EncodePEM(pemCertificate, block, blocks[len(blocks)-1])); err == nil {
			return credentials
		}
	}
	return nil
}

func parseCredentials(key ed25519.PrivateKey, data []byte) (*Credentials, error) {
	certificates, err := parseChain(key, data)
	if err != nil {
		return nil, err
	}
	last := len(certificates) - 1
	if last == 0 {
		return nil, errors.New("expected a device certificate and a CA certificate, as \"dagkv fleet enroll\" writes them")
	}
	credentials := &Credentials{key: key, authority: certificates[last]}
	self, err := verifyChain(credentials.authority, certificates[:last])
	if err != nil {
		return nil, err
	}
	// FleetID covers every byte of the CA, so damage would otherwise count as a change of CA.
	if err := credentials.authority.CheckSignatureFrom(credentials.authority); err != nil {
		return nil, fmt.Errorf("the CA certificate is damaged: %w", err)
	}
	credentials.Name, credentials.Role = self.Name, self.Role
	credentials.self.Store(self)
	return credentials, nil
}

// Encode returns the credentials file, with the current renewal.
func (c *Credentials) Encode() ([]byte, error) {
	return encodeKeyFile(c.key, append(getRawCertificates(c.self.Load().chain), c.authority.Raw)...)
}

// TLSCertificate returns the current chain, without the CA, and the key.
func (c *Credentials) TLSCertificate() *tls.Certificate {
	chain := c.self.Load().chain
	return &tls.Certificate{Certificate: getRawCertificates(chain), PrivateKey: c.key, Leaf: chain[0]}
}

// ExpiryTime returns the end of the certificate's validity. It is zero for a relay.
func (c *Credentials) ExpiryTime() time.Time { return c.getExpiryTime(c.self.Load()) }

// SetRevocations makes ExpiryTime, IssueRenewal and ApplyRenewal limit the renewals of revoked relays, as VerifyPeer does.
func (c *Credentials) SetRevocations(revocations *RevocationSet) { c.revocations.Store(revocations) }

func (c *Credentials) getExpiryTime(device *Device) time.Time {
	return device.limitExpiryTime(c.revocations.Load())
}

// FleetID returns a short public fingerprint of the CA.
func (c *Credentials) FleetID() string {
	digest := sha256.Sum256(c.authority.Raw)
	return hex.EncodeToString(digest[:6])
}

// Format keeps the private key out of every fmt verb.
func (c *Credentials) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "%s %q", c.Role, c.Name)
}

// LogValue keeps the private key out of structured logs.
func (c *Credentials) LogValue() slog.Value { return slog.StringValue(c.Name) }
