package overlay

import (
	"context"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// confirmationTimeout bounds the wait for a peer to confirm a revocation.
const confirmationTimeout = 10 * time.Second

// confirmations records which revocations have left this node. Overlay.mutex guards it.
type confirmations struct {
	// names has the revocations that a peer has sent as saved since Open.
	names map[string]struct{}
	// changed is closed and replaced when names grows.
	changed chan struct{}
}

func (o *Overlay) recordConfirmations(revocations []identity.Revocation) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	c := &o.confirmations
	previousCount := len(c.names)
	for _, revocation := range revocations {
		if o.IsRevoked(revocation.Name) {
			c.names[revocation.Name] = struct{}{}
		}
	}
	if len(c.names) > previousCount {
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// getUnsavedBuckets returns a bit for each bucket with a revocation that is not yet saved. It takes no mutex of the Overlay.
func (o *Overlay) getUnsavedBuckets() uint64 {
	return o.revocations.Summary().Diff(*o.secretFiles.savedSummary.Load())
}

// confirmSavedRevocations records that the revocations of summary are saved, and resends the buckets that peers have requested too early.
func (o *Overlay) confirmSavedRevocations(summary identity.RevocationSummary) {
	if *o.secretFiles.savedSummary.Swap(&summary) == summary {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	unsavedBuckets := o.getUnsavedBuckets()
	for link := range o.allLinks {
		o.enqueueRevocations(link, link.credentials.unconfirmedBuckets&^unsavedBuckets)
		link.credentials.unconfirmedBuckets &= unsavedBuckets
	}
}

// requestConfirmations sends revocations to all peers, also if they are not new, and asks for them back.
func (o *Overlay) requestConfirmations(revocations []identity.Revocation) {
	var buckets uint64
	for _, revocation := range revocations {
		buckets |= 1 << identity.GetRevocationBucket(revocation.Name)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for link := range o.allLinks {
		o.enqueueRevocations(link, buckets)
		link.credentials.requestedBuckets |= buckets
		o.enqueueCredentials(link, kindConfirmationRequest)
	}
}

// WaitForConfirmation reports whether peers have saved all revocations in data, which AddRevocation
// has taken. It waits for up to confirmationTimeout, unless no peer is connected.
func (o *Overlay) WaitForConfirmation(ctx context.Context, data []byte) bool {
	unconfirmed, err := o.config.Credentials.DecodeRevocations(data)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	for {
		o.mutex.Lock()
		unconfirmed = slices.DeleteFunc(unconfirmed, func(revocation identity.Revocation) bool {
			_, isConfirmed := o.confirmations.names[revocation.Name]
			return isConfirmed
		})
		changed, hasPeer := o.confirmations.changed, false
		for name := range o.links {
			hasPeer = hasPeer || !o.IsRevoked(name)
		}
		o.mutex.Unlock()
		if len(unconfirmed) == 0 || !hasPeer {
			return len(unconfirmed) == 0
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		case <-o.ctx.Done():
			return false
		}
	}
}
