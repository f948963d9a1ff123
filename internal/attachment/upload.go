package attachment

import (
	"context"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/files"
)

const (
	// uploadBatchCount files are offered at a time. Their query is small enough for a connection that is cut early.
	uploadBatchCount = 16
	// relayReturnTimeout is how long a tablet waits for the relay that has the beginning of its files, before it starts again with another.
	relayReturnTimeout = 3 * time.Second
	// stallTimeout is how long a relay may fetch nothing before the tablet tries the next one.
	stallTimeout = backoff.MaxConvergenceDelay
	// recheckInterval spaces the queries for files that only await their second relay.
	recheckInterval = 5 * time.Minute
)

// uploader is the state of a tablet's upload, which uses one relay at a time.
type uploader struct {
	*Service
	relayName string
	// lostAt is zero while the relay is connected. It has last fetched or confirmed something at progressAt, when the exchange had sent sentBytes.
	lostAt, progressAt time.Time
	sentBytes          uint64
	// awaitedCount, unless it is 0, is the number of confirmed blocks at which another file can be offered.
	awaitedCount uint64
	// needsSecondRelay says that the relay regards itself as the only one, and this tablet does not. A revocation can change that unannounced.
	needsSecondRelay bool
}

// uploadPins returns once there is no pin.
func (s *Service) uploadPins() {
	u := &uploader{Service: s}
	for {
		s.mutex.Lock()
		changed, hasPins := s.changed, len(s.pins) > 0
		s.mutex.Unlock()
		if u.awaitedCount = 0; !hasPins || u.waitForStep(u.step(), changed) != nil {
			return
		}
	}
}

func (u *uploader) waitForStep(delay time.Duration, changed <-chan struct{}) error {
	ctx, cancel := context.WithCancel(u.ctx)
	defer cancel()
	if awaitedCount := u.awaitedCount; awaitedCount > 0 {
		u.tasks.Go(func() {
			u.host.WaitForConfirmation(ctx, awaitedCount)
			cancel()
		})
	}
	_ = sleep(ctx, delay, changed) // Only the end of the service is an error.
	return u.ctx.Err()
}

// step returns how long the next one can wait for a change.
func (u *uploader) step() time.Duration {
	relays := u.listHolders()
	index := slices.IndexFunc(relays, func(p *Peer) bool { return p.config.Name == u.relayName })
	if index < 0 {
		if u.relayName != "" && u.lostAt.IsZero() {
			u.lostAt = time.Now()
		}
		if delay := time.Until(u.lostAt.Add(relayReturnTimeout)); len(relays) == 0 {
			return recheckInterval
		} else if delay > 0 {
			return delay
		}
		upstreamName := u.config.Exchange.GetUpstream()
		index = max(0, slices.IndexFunc(relays, func(p *Peer) bool { return p.config.Name == upstreamName }))
		u.relayName, u.progressAt = relays[index].config.Name, time.Now()
	}
	relay := relays[index]
	u.lostAt = time.Time{}
	u.mutex.Lock()
	u.uploadRelayName = u.relayName
	u.mutex.Unlock()
	unconfirmed, confirmed := u.splitPins(relay)
	for _, ref := range unconfirmed[:min(len(unconfirmed), uploadBatchCount)] {
		u.checkPin(ref)
	}
	ctx, cancel := context.WithTimeout(u.ctx, stallTimeout)
	defer cancel()
	_, isAccepted := u.askRelay(ctx, relay, unconfirmed[:min(len(unconfirmed), uploadBatchCount)], queryOffer)
	// The relays copy the files in this order, so a batch without news is not followed by one with news.
	for batch := range slices.Chunk(confirmed, uploadBatchCount) {
		if unpinnedCount, _ := u.askRelay(ctx, relay, batch, queryQuestion); unpinnedCount == 0 {
			break
		}
	}
	now := time.Now()
	if sentBytes := u.config.Exchange.CountSentBytes(); sentBytes != u.sentBytes || len(unconfirmed) == 0 {
		u.sentBytes, u.progressAt = sentBytes, now
	}
	isStalled := now.Sub(u.progressAt) >= stallTimeout
	if relay.ctx.Err() == nil && (isStalled || !isAccepted) && len(relays) > 1 {
		u.relayName, u.progressAt = relays[(index+1)%len(relays)].config.Name, now
		return relayReturnTimeout
	}
	if len(unconfirmed) > 0 || u.needsSecondRelay {
		return stallTimeout
	}
	return recheckInterval
}

// splitPins returns the files whose references a relay has, oldest first, by whether relay has confirmed their content too.
// So blocks upload first, and no relay takes a new file for unreferenced. A damaged file cannot be offered, but a relay may have it.
func (u *uploader) splitPins(relay *Peer) (unconfirmed, confirmed []files.Ref) {
	var damaged []files.Ref
	_, confirmedCount := u.host.CountOwnBlocks()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, ref := range u.listPins() {
		switch p := u.pins[ref]; {
		case p.writeCount > 0:
		case confirmedCount < p.blockCount:
			if u.awaitedCount == 0 || p.blockCount < u.awaitedCount {
				u.awaitedCount = p.blockCount
			}
		case u.pinned.IsDamaged(ref):
			damaged = append(damaged, ref)
		case p.holder == relay:
			confirmed = append(confirmed, ref)
		default:
			unconfirmed = append(unconfirmed, ref)
		}
	}
	return unconfirmed, append(confirmed, damaged...)
}

// askRelay records the relay's answer. isAccepted is false if there is none, or the relay has no room.
func (u *uploader) askRelay(ctx context.Context, relay *Peer, refs []files.Ref, kind queryKind) (unpinnedCount int, isAccepted bool) {
	if len(refs) == 0 {
		return 0, true
	}
	answer, err := relay.query(ctx, refs, kind)
	if err != nil {
		return 0, false
	}
	u.needsSecondRelay = answer.IsSoleRelay && slices.ContainsFunc(u.host.ListRelays(), func(name string) bool { return name != relay.config.Name })
	var replicated []files.Ref
	u.mutex.Lock()
	for i, ref := range refs {
		if !answer.StoredBits[i] {
			u.setHolder(ref, nil)
			continue
		}
		if u.setHolder(ref, relay); answer.ReplicatedBits[i] && !u.needsSecondRelay {
			replicated = append(replicated, ref)
		}
		if kind == queryOffer {
			u.progressAt = time.Now()
		}
	}
	u.mutex.Unlock()
	u.host.AnnounceStatus()
	return u.unpin(replicated...), !answer.IsDiskFull
}
