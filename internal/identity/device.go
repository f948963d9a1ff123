package identity

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// renewalInterval is the age at which a relay renews a tablet's certificate.
// A tablet that reaches a relay can then stay offline for the rest of
// TabletLifetime.
const renewalInterval = 90 * 24 * time.Hour

// Device is the identity that a verified certificate chain proves.
type Device struct {
	Name string
	Role Role
	// ExpiryTime is zero for a relay.
	ExpiryTime time.Time

	// chain is either {enrolment} or {renewal, enrolment, renewing relay}. The
	// CA signs the last two. The relay signs the renewal, which must repeat the
	// enrolment's subject and key: a relay can extend an identity, never create one.
	chain []*x509.Certificate
	// renewerName names the renewing relay, if any.
	renewerName string
}

func (d *Device) getEnrolment() *x509.Certificate { return d.chain[len(d.chain)/2] }

// FindRenewerRevocation returns the revocation of the relay that has renewed d, if there is one. revocations may be nil.
func (d *Device) FindRenewerRevocation(revocations *RevocationSet) (Revocation, bool) {
	if revocations == nil {
		return Revocation{}, false
	}
	return revocations.Get(d.renewerName)
}

// limitExpiryTime returns the expiry time that applies under revocations, which may be nil. A revoked relay's renewals stay valid,
// or revoking it would lock out its tablets. They end when one signed at the time of the revocation would, but not before the enrolment.
func (d *Device) limitExpiryTime(revocations *RevocationSet) time.Time {
	revocation, isRevoked := d.FindRenewerRevocation(revocations)
	if !isRevoked {
		return d.ExpiryTime
	}
	limit := slices.MaxFunc([]time.Time{revocation.Time.Add(TabletLifetime), d.getEnrolment().NotAfter}, time.Time.Compare)
	return slices.MinFunc([]time.Time{d.ExpiryTime, limit}, time.Time.Compare)
}

// verifyChain checks the signatures and the structure of chain, but no times.
func verifyChain(authority *x509.Certificate, chain []*x509.Certificate) (*Device, error) {
	if len(chain) == 1 {
		return verifyEnrolment(authority, chain[0])
	}
	if len(chain) != 3 {
		return nil, fmt.Errorf("certificate chain has %d certificates; expected 1 or 3", len(chain))
	}
	renewal, enrolment, relay := chain[0], chain[1], chain[2]
	device, err := verifyEnrolment(authority, enrolment)
	if err != nil {
		return nil, err
	}
	renewer, err := verifyEnrolment(authority, relay)
	if err != nil {
		return nil, err
	}
	if device.Role != RoleTablet || renewer.Role != RoleRelay {
		return nil, fmt.Errorf("%s %q cannot renew %s %q", renewer.Role, renewer.Name, device.Role, device.Name)
	}
	if !bytes.Equal(renewal.RawSubject, enrolment.RawSubject) ||
		!bytes.Equal(renewal.RawSubjectPublicKeyInfo, enrolment.RawSubjectPublicKeyInfo) {
		return nil, fmt.Errorf("renewal of %q changes its subject or key", device.Name)
	}
	if err := relay.CheckSignature(x509.PureEd25519, renewal.RawTBSCertificate, renewal.Signature); err != nil {
		return nil, fmt.Errorf("renewal of %q is not signed by relay %q: %w", device.Name, renewer.Name, err)
	}
	device.chain, device.ExpiryTime, device.renewerName = chain, renewal.NotAfter, renewer.Name
	return device, nil
}

func verifyEnrolment(authority, certificate *x509.Certificate) (*Device, error) {
	subject := certificate.Subject
	if certificate.CheckSignatureFrom(authority) != nil {
		return nil, fmt.Errorf("certificate of %.64q is %w", subject.CommonName, ErrForeignFleet)
	}
	if len(subject.OrganizationalUnit) != 1 {
		return nil, fmt.Errorf("certificate of %.64q has no role", subject.CommonName)
	}
	device := &Device{Name: subject.CommonName, Role: Role(subject.OrganizationalUnit[0]), chain: []*x509.Certificate{certificate}}
	if err := errors.Join(ValidateName(device.Name), validateRole(device.Role)); err != nil {
		return nil, err
	}
	if device.Role == RoleTablet {
		device.ExpiryTime = certificate.NotAfter
	}
	return device, nil
}

// VerifyPeer checks that chain proves a device of this fleet that is neither
// revoked nor expired at now. Start times are never checked and relays never
// expire, so a tablet accepts a relay whatever its own clock reads.
func (c *Credentials) VerifyPeer(chain []*x509.Certificate, revocations *RevocationSet, now time.Time) (*Device, error) {
	device, err := verifyChain(c.authority, chain)
	if err != nil {
		return nil, err
	}
	if revocation, found := revocations.Get(device.Name); found {
		return nil, fmt.Errorf("device %q was %w at %s", device.Name, ErrRevoked, formatTime(revocation.Time))
	}
	device.ExpiryTime = device.limitExpiryTime(revocations)
	if device.Role == RoleTablet && now.After(device.ExpiryTime) {
		return nil, fmt.Errorf("certificate of %q %w at %s and the clock of %q reads %s; correct that clock, or enrol %q again",
			device.Name, ErrExpired, formatTime(device.ExpiryTime), c.Name, formatTime(now), device.Name)
	}
	return device, nil
}

// IssueRenewal returns a PEM renewal for a device that VerifyPeer accepted. It
// returns nil unless c is a relay and device is a tablet that is due at now.
func (c *Credentials) IssueRenewal(device *Device, now time.Time) ([]byte, error) {
	if c.Role != RoleRelay || device.Role != RoleTablet || c.getExpiryTime(device).Sub(now) > TabletLifetime-renewalInterval {
		return nil, nil
	}
	relay, enrolment := c.self.Load().getEnrolment(), device.getEnrolment()
	renewal, err := issueCertificate(device.Name, device.Role, enrolment.PublicKey, now, relay, c.key)
	if err != nil {
		return nil, err
	}
	return EncodePEM(pemCertificate, renewal, enrolment.Raw, relay.Raw), nil
}

// ErrOtherEnrolment reports a valid renewal of other credentials.
var ErrOtherEnrolment = errors.New("belongs to another enrolment")

// EncodeRenewal returns the renewal in use as IssueRenewal does, or nil if there is none.
func (c *Credentials) EncodeRenewal() []byte {
	if chain := c.self.Load().chain; len(chain) > 1 {
		return EncodePEM(pemCertificate, getRawCertificates(chain)...)
	}
	return nil
}

// ApplyRenewal adopts the result of IssueRenewal for later handshakes. It
// returns false for a renewal that does not extend the expiry time.
func (c *Credentials) ApplyRenewal(data []byte) (bool, error) {
	chain, err := parseCertificates(data)
	if err != nil {
		return false, fmt.Errorf("parse renewal: %w", err)
	}
	renewed, err := verifyChain(c.authority, chain)
	if err != nil {
		return false, fmt.Errorf("verify renewal: %w", err)
	}
	for {
		current := c.self.Load()
		if !renewed.getEnrolment().Equal(current.getEnrolment()) {
			return false, fmt.Errorf("renewal of %q %w", renewed.Name, ErrOtherEnrolment)
		}
		if !c.getExpiryTime(renewed).After(c.getExpiryTime(current)) {
			return false, nil
		}
		if c.self.CompareAndSwap(current, renewed) {
			return true, nil
		}
	}
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }
