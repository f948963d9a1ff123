package overlay

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/identity"
)

// maxRevocationsPerMessage keeps a frame under 18 KiB.
const maxRevocationsPerMessage = 128

// credentialKind is the first byte of a frame on transport.LaneCredentials. Receivers ignore
// unknown kinds. Pending messages are sent in the order of these values.
type credentialKind uint8

const (
	// kindRevocationDigest follows the hello in each direction.
	kindRevocationDigest credentialKind = iota
	// kindRevocationSummary answers a different digest.
	kindRevocationSummary
	// kindRevocations carries revocations of one bucket.
	kindRevocations
	// kindRenewal carries a renewed certificate from a relay to a tablet.
	kindRenewal

	// The remaining kinds exist only in a credentialOutbox.

	// kindConfirmationRequest is sent as a summary that lacks the requested buckets, which the peer then sends.
	kindConfirmationRequest
	// kindOwnRevocation is sent as kindRevocations. It is last, since the peer reads nothing after it.
	kindOwnRevocation
)

// credentialOutbox records which messages a link owes its peer. Their content is
// built when they are sent, so a stalled peer costs constant memory.
type credentialOutbox struct {
	// pendingKinds has one bit per credentialKind, pendingBuckets one per revocation bucket.
	pendingKinds   uint8
	pendingBuckets uint64
	// requestedBuckets belongs to kindConfirmationRequest.
	requestedBuckets uint64
	// unconfirmedBuckets were unsaved when the peer requested them. They are sent again after the save.
	unconfirmedBuckets uint64
	// peerDigest is the peer's kindRevocationDigest, or nil.
	peerDigest *identity.RevocationDigest
}

// takeMessage removes the next pending message. buckets has one bit for kindRevocations, and several for kindConfirmationRequest.
func (b *credentialOutbox) takeMessage() (kind credentialKind, buckets uint64, isPending bool) {
	if b.pendingKinds == 0 {
		return 0, 0, false
	}
	kind = credentialKind(bits.TrailingZeros8(b.pendingKinds))
	if kind == kindRevocations {
		buckets = b.pendingBuckets & -b.pendingBuckets
		b.pendingBuckets &^= buckets
	}
	if kind == kindConfirmationRequest {
		buckets, b.requestedBuckets = b.requestedBuckets, 0
	}
	if kind != kindRevocations || b.pendingBuckets == 0 {
		b.pendingKinds &^= 1 << kind
	}
	return kind, buckets, true
}

func (o *Overlay) enqueueCredentials(link *Link, kind credentialKind) {
	link.credentials.pendingKinds |= 1 << kind
	link.startFlush()
}

// credentialMessage is a decoded frame. Its kind says which field applies.
type credentialMessage struct {
	kind        credentialKind
	digest      identity.RevocationDigest
	summary     identity.RevocationSummary
	revocations [][]byte
	// isUnsaved says that the sender has not saved the bucket of revocations, so the frame confirms nothing.
	isUnsaved bool
	renewal   []byte
}

// buildCredentialFrames runs without Overlay.mutex. It returns no frame for a renewal that is not due.
func (o *Overlay) buildCredentialFrames(link *Link, kind credentialKind, buckets uint64) (frames [][]byte) {
	m := credentialMessage{kind: kind}
	switch kind {
	case kindRevocationDigest:
		m.digest = o.revocations.Digest()
	case kindRevocationSummary:
		m.summary = o.revocations.Summary()
	case kindConfirmationRequest:
		m.kind, m.summary = kindRevocationSummary, o.revocations.Summary()
		for bucket := range m.summary {
			if buckets>>bucket&1 != 0 {
				m.summary[bucket] = identity.RevocationDigest{}
			}
		}
	case kindOwnRevocation:
		own, _ := o.revocations.Get(o.config.Credentials.Name)
		return [][]byte{o.encodeRevocation(own)}
	case kindRevocations:
		encoded := o.revocations.ListBucket(bits.TrailingZeros64(buckets))
		own, _ := o.revocations.Get(o.config.Credentials.Name)
		encoded = slices.DeleteFunc(encoded, func(raw []byte) bool { return bytes.Equal(raw, own.Raw) })
		for chunk := range slices.Chunk(encoded, maxRevocationsPerMessage) {
			frames = append(frames, o.encodeRevocationFrame(buckets, chunk))
		}
		return frames
	case kindRenewal:
		m.renewal = o.issueRenewal(link)
		if m.renewal == nil {
			return nil
		}
		// Without that revocation the tablet may prefer its current renewal.
		if revocation, isRevoked := link.conn.Peer.FindRenewerRevocation(o.revocations); isRevoked {
			frames = append(frames, o.encodeRevocation(revocation))
		}
	}
	return append(frames, encodeCredentials(m))
}

// handleCredentialFrame runs on the goroutine that calls Link.Receive.
func (o *Overlay) handleCredentialFrame(link *Link, frame []byte) error {
	m, err := decodeCredentials(frame)
	if err != nil {
		return err
	}
	switch m.kind {
	case kindRevocationDigest:
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if m.digest != o.revocations.Digest() {
			o.enqueueCredentials(link, kindRevocationSummary)
		}
		link.credentials.peerDigest = &m.digest
		o.checkRevocationsComplete(link)
	case kindRevocationSummary:
		o.mutex.Lock()
		defer o.mutex.Unlock()
		buckets := o.revocations.Summary().Diff(m.summary)
		link.credentials.unconfirmedBuckets |= buckets & o.getUnsavedBuckets()
		o.enqueueRevocations(link, buckets)
	case kindRevocations:
		return o.receiveRevocations(link, m)
	case kindRenewal:
		o.receiveRenewal(link, m.renewal)
	}
	return nil
}

// encodeRevocationFrame takes at least one revocation of the bucket whose bit is bucketMask.
func (o *Overlay) encodeRevocationFrame(bucketMask uint64, encoded [][]byte) []byte {
	return encodeCredentials(credentialMessage{kind: kindRevocations, revocations: encoded, isUnsaved: o.getUnsavedBuckets()&bucketMask != 0})
}

func encodeCredentials(m credentialMessage) []byte {
	frame := []byte{byte(m.kind)}
	switch m.kind {
	case kindRevocationDigest:
		frame = append(frame, m.digest[:]...)
	case kindRevocationSummary:
		for _, digest := range m.summary {
			frame = append(frame, digest[:]...)
		}
	case kindRevocations:
		frame = codec.AppendBool(frame, m.isUnsaved)
		for _, raw := range m.revocations { // A verified revocation has at most 255 bytes.
			frame = append(append(frame, byte(len(raw))), raw...)
		}
	case kindRenewal:
		frame = append(frame, m.renewal...)
	}
	return frame
}

func decodeCredentials(frame []byte) (m credentialMessage, err error) {
	input := cryptobyte.String(frame)
	isValid := input.ReadUint8((*uint8)(&m.kind))
	switch m.kind {
	case kindRevocationDigest:
		isValid = isValid && input.CopyBytes(m.digest[:])
	case kindRevocationSummary:
		for index := range m.summary {
			isValid = isValid && input.CopyBytes(m.summary[index][:])
		}
	case kindRevocations:
		var flag uint8
		isValid = isValid && input.ReadUint8(&flag) && flag <= 1
		m.isUnsaved = flag == 1
		for isValid && !input.Empty() {
			var raw cryptobyte.String
			isValid = input.ReadUint8LengthPrefixed(&raw) && len(m.revocations) < maxRevocationsPerMessage
			m.revocations = append(m.revocations, raw)
		}
	case kindRenewal:
		m.renewal = input
	}
	if !isValid {
		return credentialMessage{}, fmt.Errorf("credential frame of kind %d and %d bytes is malformed", m.kind, len(frame))
	}
	return m, nil
}
