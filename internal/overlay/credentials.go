package overlay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/transport"
)

const (
	renewalFileName = "renewal.pem"
	// renewalCheckInterval applies to links that stay open; each new link is checked too.
	renewalCheckInterval = 24 * time.Hour
)

// ErrInvalidRevocation reports data that is not a revocation of this fleet's CA.
var ErrInvalidRevocation = errors.New("invalid revocation")

// AddRevocation takes one or more PEM revocations. It closes the revoked
// devices' connections, passes the revocations to all peers, and returns once
// they are on stable storage. Repeating a revocation is no error.
func (o *Overlay) AddRevocation(data []byte) error {
	revocations, err := o.config.Credentials.DecodeRevocations(data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRevocation, err)
	}
	err = o.enforceRevocations(revocations, nil)
	o.requestConfirmations(revocations)
	return errors.Join(err, o.saveSecrets())
}

// IsRevoked reports whether a revocation of the device name is known. It does not take Overlay.mutex.
func (o *Overlay) IsRevoked(name string) bool {
	_, isRevoked := o.revocations.Get(name)
	return isRevoked
}

// ListRevocations returns the known revocations, newest first.
func (o *Overlay) ListRevocations() []identity.Revocation { return o.revocations.List() }

func (o *Overlay) receiveRevocations(link *Link, m credentialMessage) error {
	revocations := make([]identity.Revocation, len(m.revocations))
	for index, raw := range m.revocations {
		var isKnown bool
		if revocations[index], isKnown = o.revocations.Find(raw); isKnown {
			continue
		}
		var err error
		if revocations[index], err = o.config.Credentials.VerifyRevocation(raw); err != nil {
			return fmt.Errorf("%w from the peer: %w", ErrInvalidRevocation, err)
		}
	}
	if err := o.enforceRevocations(revocations, link); err != nil {
		o.logger.Error("cannot add revocations", "error", err)
	}
	if !m.isUnsaved {
		o.recordConfirmations(revocations)
	}
	saved := o.queueSave()
	if link != nil && o.IsRevoked(link.PeerName()) {
		// A peer that has sent its own revocation takes the refusal as the confirmation, so that follows the save.
		<-saved
		o.mutex.Lock()
		o.refuseIfRevoked(link)
		o.mutex.Unlock()
	}
	name := o.config.Credentials.Name
	if slices.ContainsFunc(revocations, func(revocation identity.Revocation) bool { return revocation.Name == name }) {
		return fmt.Errorf("%w: %q is revoked", transport.ErrRejected, name)
	}
	return nil
}

// receiveRefusal takes the only frame of a node that has dialled this one and found it revoked.
func (o *Overlay) receiveRefusal(frame []byte) {
	if m, err := decodeCredentials(frame); err == nil && m.kind == kindRevocations {
		o.logger.Debug("a peer has refused this device", "error", o.receiveRevocations(nil, m))
	}
}

func (o *Overlay) encodeRevocation(revocation identity.Revocation) []byte {
	return o.encodeRevocationFrame(1<<identity.GetRevocationBucket(revocation.Name), [][]byte{revocation.Raw})
}

// refuseIfRevoked ends an open link to a revoked device. It needs Overlay.mutex.
func (o *Overlay) refuseIfRevoked(link *Link) {
	if revocation, isRevoked := o.revocations.Get(link.PeerName()); isRevoked && link.ctx.Err() == nil {
		link.conn.Refuse(revocation)
		link.cancel()
	}
}

// enforceRevocations applies revocations and floods the new ones. It leaves the link origin to the caller.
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
		for _, link := range o.links[revocation.Name] {
			if link != origin {
				o.refuseIfRevoked(link)
			}
		}
	}
	for link := range o.allLinks {
		if link != origin {
			o.enqueueRevocations(link, buckets)
		}
		o.checkRevocationsComplete(link)
	}
	return lastError
}

// checkRevocationsComplete ends the refusal of tablets once this node has the revocations that a relay has announced on link. It needs Overlay.mutex.
func (o *Overlay) checkRevocationsComplete(link *Link) {
	store, digest := o.config.Revocations, link.credentials.peerDigest
	if store.IsIncomplete() && link.PeerRole() == identity.RoleRelay && !o.IsRevoked(link.PeerName()) && digest != nil && *digest == o.revocations.Digest() {
		store.MarkComplete()
		o.queueSave()
	}
}

func (o *Overlay) enqueueRevocations(link *Link, buckets uint64) {
	if buckets != 0 {
		link.credentials.pendingBuckets |= buckets
		o.enqueueCredentials(link, kindRevocations)
	}
	if name := o.config.Credentials.Name; o.IsRevoked(name) && buckets>>identity.GetRevocationBucket(name)&1 != 0 {
		o.enqueueCredentials(link, kindOwnRevocation)
	}
}

func (o *Overlay) runRenewalChecks() {
	for sleep(o.ctx, renewalCheckInterval) {
		o.mutex.Lock()
		for link := range o.allLinks {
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

func (o *Overlay) receiveRenewal(link *Link, renewal []byte) {
	queue := &o.secretFiles.queue
	queue.mutex.Lock()
	applied, err := o.config.Credentials.ApplyRenewal(renewal)
	if applied {
		queue.renewal = renewal
	}
	queue.mutex.Unlock()
	if err != nil {
		o.logger.Warn("ignoring a certificate renewal", "peer", link.PeerName(), "error", err)
	}
	if applied {
		o.endpoint.ClearSessions()
		o.logger.Info("certificate renewed", "relay", link.PeerName(), "expires", o.config.Credentials.ExpiryTime())
		o.queueSave()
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
	credentials.SetRevocations(o.revocations)
	if applied, err := credentials.ApplyRenewal(renewal); !applied {
		return err
	}
	data, err := credentials.Encode()
	if err != nil {
		return err
	}
	if err = identity.WriteSecret(o.config.CredentialsFile, data); err == nil {
		_, _ = identity.SyncCredentialsCopy(o.config.CredentialsFile) // The earlier copy stays valid, and the next start tries again.
	}
	return err
}

// loadRenewal applies the later of the two saved renewals, and marks the other copy as unsaved.
// It neither applies nor replaces the renewal of another enrolment, which a copied directory may hold.
func (o *Overlay) loadRenewal() {
	renewal, err := fileutil.ReadFile(cmp.Or(o.config.StateFS, fileutil.Disk), o.getStatePath(renewalFileName))
	if err == nil {
		var applied bool
		if applied, err = o.config.Credentials.ApplyRenewal(renewal); applied {
			o.secretFiles.unsavedCredentials = renewal
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.logger.Info("ignoring the saved certificate renewal", "error", err)
	}
	if fileutil.IsInconclusive(err) || errors.Is(err, identity.ErrOtherEnrolment) {
		return
	}
	if current := o.config.Credentials.EncodeRenewal(); !bytes.Equal(current, renewal) {
		o.secretFiles.unsavedRenewal = current
	}
}
