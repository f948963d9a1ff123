package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/transport"
)

const (
	// RevocationFileName is the file in Config.StateDirectory that holds the revocations, as PEM.
	RevocationFileName = "revocations.pem"
	renewalFileName    = "renewal.pem"
	// renewalCheckInterval applies to links that stay open; each new link is checked too.
	renewalCheckInterval = 24 * time.Hour
)

// ErrInvalidRevocation reports data that is not a revocation of this fleet's CA.
var ErrInvalidRevocation = errors.New("invalid revocation")

// secretFiles serializes the writes of the revocation and renewal files.
type secretFiles struct {
	mutex sync.Mutex
	// savedDigest is the digest of the revocations in the file.
	savedDigest identity.RevocationDigest
}

// AddRevocation takes one or more PEM revocations. It closes the revoked
// devices' connections, passes the revocations to all peers, and returns once
// they are on stable storage. Repeating a revocation is no error.
func (o *Overlay) AddRevocation(data []byte) error {
	revocations, err := o.config.Credentials.DecodeRevocations(data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRevocation, err)
	}
	return errors.Join(o.enforceRevocations(revocations, nil), o.saveRevocations())
}

// IsRevoked reports whether a revocation of the device name is known. It does not take Overlay.mutex.
func (o *Overlay) IsRevoked(name string) bool {
	_, isRevoked := o.revocations.Get(name)
	return isRevoked
}

// ListRevocations returns the known revocations, newest first.
func (o *Overlay) ListRevocations() []identity.Revocation { return o.revocations.List() }

func (o *Overlay) receiveRevocations(link *Link, encoded [][]byte) error {
	revocations := make([]identity.Revocation, len(encoded))
	for index, raw := range encoded {
		var err error
		if revocations[index], err = o.config.Credentials.VerifyRevocation(raw); err != nil {
			return fmt.Errorf("%w from the peer: %w", ErrInvalidRevocation, err)
		}
	}
	// A full disk must not end the link. Peers resend what a restart loses.
	if err := errors.Join(o.enforceRevocations(revocations, link), o.saveRevocations()); err != nil {
		o.logger.Error("cannot save revocations", "error", err)
	}
	name := o.config.Credentials.Name
	if slices.ContainsFunc(revocations, func(revocation identity.Revocation) bool { return revocation.Name == name }) {
		return fmt.Errorf("%w: %q is revoked", transport.ErrRejected, name)
	}
	return nil
}

// sendRevocation proves to a refused device that it is revoked. If that fails, the device dials again.
func sendRevocation(conn *transport.Conn, revocation identity.Revocation) {
	_ = conn.Send(transport.LaneCredentials, encodeCredentials(credentialMessage{kind: kindRevocations, revocations: [][]byte{revocation.Raw}}))
}

// enforceRevocations applies revocations and floods the new ones to every link but origin.
func (o *Overlay) enforceRevocations(revocations []identity.Revocation, origin *Link) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var buckets uint64
	var lastError error
	for _, revocation := range revocations {
		added, err := o.revocations.Add(revocation)
		if err != nil {
			lastError = err
		}
		if !added {
			continue
		}
		o.logger.Info("device revoked", "device", revocation.Name)
		buckets |= 1 << identity.GetRevocationBucket(revocation.Name)
		if link := o.links[revocation.Name]; link != nil {
			link.closeSocket()
		}
	}
	for _, link := range o.links {
		if link != origin {
			o.enqueueRevocations(link, buckets)
		}
	}
	return lastError
}

func (o *Overlay) enqueueRevocations(link *Link, buckets uint64) {
	if buckets != 0 {
		link.credentials.pendingBuckets |= buckets
		o.enqueueCredentials(link, kindRevocations)
	}
}

func (o *Overlay) saveRevocations() error {
	files := &o.secretFiles
	files.mutex.Lock()
	defer files.mutex.Unlock()
	digest := o.revocations.Digest() // Read first, so that the file holds at least this set.
	if digest == files.savedDigest {
		return nil
	}
	if err := identity.WriteSecret(o.getStatePath(RevocationFileName), identity.EncodeRevocations(o.revocations.List()...)); err != nil {
		return err
	}
	files.savedDigest = digest
	return nil
}

// loadRevocations keeps the valid part of a damaged file. Peers resend the rest.
func (o *Overlay) loadRevocations() error {
	path := o.getStatePath(RevocationFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read revocations: %w", err)
	}
	revocations, err := o.config.Credentials.DecodeRevocations(data)
	if err != nil {
		o.logger.Warn("ignoring invalid revocations", "file", path, "error", err)
	}
	for _, revocation := range revocations {
		if _, err := o.revocations.Add(revocation); err != nil {
			return fmt.Errorf("read revocations from %s: %w", path, err)
		}
	}
	o.secretFiles.savedDigest = o.revocations.Digest()
	return nil
}

func (o *Overlay) runRenewalChecks() {
	for sleep(o.ctx, renewalCheckInterval) {
		o.mutex.Lock()
		for _, link := range o.links {
			if link.PeerRole() != identity.RoleRelay {
				o.enqueueCredentials(link, kindRenewal)
			}
		}
		o.mutex.Unlock()
	}
}

// issueRenewal returns a renewal if the link's tablet is due for one. The
// relay's clock decides, so a tablet's clock cannot prevent a renewal.
func (o *Overlay) issueRenewal(link *Link) []byte {
	renewal, err := o.config.Credentials.IssueRenewal(link.conn.Peer, o.config.now())
	if err != nil {
		o.logger.Error("cannot renew a certificate", "device", link.PeerName(), "error", err)
	}
	return renewal
}

// receiveRenewal saves a renewal twice: the credentials file may be read-only,
// and the state directory may be wiped.
func (o *Overlay) receiveRenewal(link *Link, renewal []byte) {
	o.secretFiles.mutex.Lock()
	defer o.secretFiles.mutex.Unlock()
	applied, err := o.config.Credentials.ApplyRenewal(renewal)
	if err != nil {
		o.logger.Warn("ignoring a certificate renewal", "peer", link.PeerName(), "error", err)
	}
	if !applied {
		return
	}
	o.endpoint.ClearSessions()
	o.logger.Info("certificate renewed", "relay", link.PeerName(), "expires", o.config.Credentials.ExpiryTime())
	if err := errors.Join(identity.WriteSecret(o.getStatePath(renewalFileName), renewal), o.renewCredentialsFile(renewal)); err != nil {
		o.logger.Warn("cannot save a copy of the renewed certificate", "error", err)
	}
}

// renewCredentialsFile rereads the file, so that it never overwrites a newer enrolment.
func (o *Overlay) renewCredentialsFile(renewal []byte) error {
	if o.config.CredentialsFile == "" {
		return nil
	}
	credentials, err := identity.LoadCredentials(o.config.CredentialsFile)
	if err != nil {
		return err
	}
	if applied, err := credentials.ApplyRenewal(renewal); !applied {
		return err
	}
	data, err := credentials.Encode()
	if err != nil {
		return err
	}
	return identity.WriteSecret(o.config.CredentialsFile, data)
}

// loadRenewal skips the renewal of another enrolment, which a copied directory may hold.
func (o *Overlay) loadRenewal() {
	renewal, err := os.ReadFile(o.getStatePath(renewalFileName))
	if err == nil {
		_, err = o.config.Credentials.ApplyRenewal(renewal)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.logger.Info("ignoring the saved certificate renewal", "error", err)
	}
}
