package layersync

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/store"
)

// RepairPeer describes the receiver of a request, as of that request.
type RepairPeer struct {
	Name string
	// IsBlocked says that it is a relay that needs this node's state, which the damage keeps from it. OtherNames are the other peers that could be asked.
	IsBlocked  bool
	OtherNames []string
}

// RecordPeer follows each TakeRequest that has returned a request.
func (f *ContentFetch) RecordPeer(peer RepairPeer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.peers = append(f.peers, peer)
}

// findOnlyPeer returns the last argument of RecordPeer, and whether all of them have its name.
func (f *ContentFetch) findOnlyPeer() (last RepairPeer, isOnly bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.peers) == 0 {
		return RepairPeer{}, false
	}
	last = f.peers[len(f.peers)-1]
	return last, !slices.ContainsFunc(f.peers, func(peer RepairPeer) bool { return peer.Name != last.Name })
}

// repairer fetches the values that a damaged layer file has lost. It is not safe for concurrent use.
type repairer struct {
	// fetch is nil between two attempts. It has last brought bytes at progressAt.
	fetch      *ContentFetch
	progressAt time.Time
	hasFailed  bool
	retry      backoff.Backoff
	// failureCount is that of the consecutive attempts.
	failureCount int
	// requested are the versions of the last attempt. Each peer of refusedNames has answered that it has none of them.
	requested    []store.KeyVersion
	refusedNames []string
	// hasContents says that the attempt has brought a value.
	hasContents bool
}

// advance stores what has arrived, and starts the next attempt once that is due.
func (r *repairer) advance(now time.Time, config *Config) {
	if r.fetch != nil {
		result := r.fetch.takeResult()
		if result.byteCount > 0 {
			r.progressAt = now
		}
		isStalled := now.Sub(r.progressAt) >= stallTimeout
		r.hasFailed = config.Store.RepairValues(result.contents) != nil || r.hasFailed || result.hasUnavailable || isStalled
		r.hasContents = r.hasContents || len(result.contents) > 0
		switch {
		case !result.isDone && !isStalled:
			return
		case r.hasFailed:
			if result.isDone && !r.hasContents && r.recordRefusal() {
				r.abandonValues(config)
			}
			r.retry.RecordFailure(now, retryPolicy)
			r.fetch, r.hasFailed, r.hasContents, r.failureCount = nil, false, false, r.failureCount+1
		default:
			*r = repairer{}
		}
	}
	if damaged := config.Store.ListDamagedValues(); len(damaged) > 0 && r.retry.IsDue(now) {
		if !slices.EqualFunc(damaged, r.requested, func(a, b store.KeyVersion) bool { return a.Compare(b) == 0 }) {
			r.requested, r.refusedNames = damaged, nil
		}
		r.fetch, r.progressAt = &ContentFetch{FailureCount: r.failureCount, wake: config.Wake, pending: slices.Clone(damaged)}, now
	}
}

// recordRefusal follows an attempt in which no value was available. It reports whether a blocked relay has refused, after all other peers.
func (r *repairer) recordRefusal() (isFinal bool) {
	peer, isOnly := r.fetch.findOnlyPeer()
	if isOnly && !slices.Contains(r.refusedNames, peer.Name) {
		r.refusedNames = append(r.refusedNames, peer.Name)
	}
	return isOnly && peer.IsBlocked && !slices.ContainsFunc(peer.OtherNames, func(name string) bool { return !slices.Contains(r.refusedNames, name) })
}

func (r *repairer) abandonValues(config *Config) {
	if err := config.Store.AbandonDamagedValues(r.requested); err != nil {
		config.Logger.Debug("cannot give up the destroyed values of a layer file yet", "error", err)
	} else if len(config.Store.ListDamagedValues()) == 0 {
		r.retry.Reset()
	}
}
