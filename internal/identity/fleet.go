package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
)

// The files of a fleet directory. The two lists hold one device name per line.
const (
	authorityFile = "ca.pem"
	enrolledFile  = "enrolled.txt"
	revokedFile   = "revoked.txt"
)

// TabletLifetime is how long a tablet certificate is valid after enrolment or
// renewal. Relay certificates and the CA do not expire.
const TabletLifetime = 2 * 365 * 24 * time.Hour

// noExpiry is RFC 5280's value for a certificate without an expiry time.
var noExpiry = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)

// Fleet is an open fleet CA. It is safe for concurrent use.
type Fleet struct {
	directory   string
	key         ed25519.PrivateKey
	certificate *x509.Certificate
}

// InitFleet creates a CA in directory. It never replaces an existing CA.
func InitFleet(directory string) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return fmt.Errorf("generate CA key: %w", err)
	}
	return InitFleetWithKey(directory, key)
}

// InitFleetWithKey is InitFleet with an explicit CA key. The devices of two CAs with one key accept each other.
func InitFleetWithKey(directory string, key ed25519.PrivateKey) error {
	if err := fileutil.MakeDirectory(fileutil.Disk, directory); err != nil {
		return fmt.Errorf("create fleet directory: %w", err)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "dagkv"},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              noExpiry,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return fmt.Errorf("create CA certificate: %w", err)
	}
	data, err := encodeKeyFile(key, certificate)
	if err != nil {
		return err
	}
	err = fileutil.PublishNew(filepath.Join(directory, authorityFile), fileutil.ProduceBytes(data))
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("directory %s already holds a fleet CA: %w", directory, fs.ErrExist)
	}
	return err
}

// OpenFleet opens the CA that InitFleet created in directory.
func OpenFleet(directory string) (*Fleet, error) {
	path := filepath.Join(directory, authorityFile)
	key, certificates, err := readKeyFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("directory %s holds no fleet CA; create one with \"dagkv fleet init\": %w", directory, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read fleet CA %s: %w", path, err)
	}
	if !certificates[0].IsCA {
		return nil, fmt.Errorf("read fleet CA %s: the certificate is not a CA certificate", path)
	}
	return &Fleet{directory: directory, key: key, certificate: certificates[0]}, nil
}

// Enroll generates a key for the device and returns its credentials file: the
// key, the certificate and the CA certificate as PEM. A name may be enrolled
// again, unless it is revoked.
func (f *Fleet) Enroll(name string, role Role) ([]byte, error) {
	return f.EnrollAt(name, role, time.Now())
}

// EnrollAt is Enroll with an explicit enrolment time.
func (f *Fleet) EnrollAt(name string, role Role, now time.Time) ([]byte, error) {
	if err := errors.Join(ValidateName(name), validateRole(role)); err != nil {
		return nil, err
	}
	if err := f.CheckNotRevoked(name); err != nil {
		return nil, err
	}
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate device key: %w", err)
	}
	certificate, err := issueCertificate(name, role, publicKey, now, f.certificate, f.key)
	if err != nil {
		return nil, err
	}
	if _, err := f.appendName(enrolledFile, name); err != nil {
		return nil, err
	}
	return encodeKeyFile(key, certificate, f.certificate.Raw)
}

// CheckNotRevoked returns ErrRevoked for a name that Enroll would refuse as revoked.
func (f *Fleet) CheckNotRevoked(name string) error {
	revoked, err := f.containsName(revokedFile, name)
	if err == nil && revoked {
		return fmt.Errorf("device name %q is %w permanently; enrol the replacement under a new name", name, ErrRevoked)
	}
	return err
}

// IsEnrolled reports whether credentials were issued for name.
func (f *Fleet) IsEnrolled(name string) (bool, error) { return f.containsName(enrolledFile, name) }

// IsAuthorityFile reports whether path holds the key of a fleet CA, which nothing can recreate.
func IsAuthorityFile(path string) bool {
	_, certificates, err := readKeyFile(path)
	return err == nil && certificates[0].IsCA
}

// Revoke returns a PEM revocation of every certificate with that name, past
// and future. It refuses a name that was never enrolled, so that a typing
// error cannot pass for a revocation.
func (f *Fleet) Revoke(name string) ([]byte, error) {
	revocation, _, err := f.RevokeAt(name, time.Now())
	return revocation, err
}

// RevokeAt is Revoke with an explicit revocation time. removeEntry undoes this call's entry in revoked.txt, for a revocation that no node holds.
func (f *Fleet) RevokeAt(name string, now time.Time) (revocation []byte, removeEntry func() error, err error) {
	if err := f.CheckEnrolled(name); err != nil {
		return nil, nil, err
	}
	unlock, _ := f.lockRevokedList()
	defer unlock()
	if removeEntry, err = f.appendName(revokedFile, name); err != nil {
		return nil, nil, err
	}
	return EncodeRevocations(signRevocation(f.key, name, now)), removeEntry, nil
}

// CheckEnrolled returns the error with which Revoke would refuse name.
func (f *Fleet) CheckEnrolled(name string) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	enrolled, err := f.IsEnrolled(name)
	if err == nil && !enrolled {
		return fmt.Errorf("device name %q is not listed in %s; check the spelling, or add the name to that file",
			name, filepath.Join(f.directory, enrolledFile))
	}
	return err
}

// issueCertificate signs a certificate without extensions, since every full
// handshake carries it.
func issueCertificate(name string, role Role, publicKey any, now time.Time,
	issuer *x509.Certificate, issuerKey ed25519.PrivateKey,
) ([]byte, error) {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		NotBefore: now,
		NotAfter:  noExpiry,
	}
	if role == RoleTablet {
		template.NotAfter = now.Add(TabletLifetime)
	}
	parent := &x509.Certificate{RawSubject: issuer.RawSubject}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, issuerKey)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", name, err)
	}
	return certificate, nil
}
