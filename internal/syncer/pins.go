package syncer

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// Each pinned view holds up to two memtables, and index files that compaction has replaced.
	maxRelayPins, maxTabletPins = 4, 2
	// The idle timeouts are how long a receiver can be away and still resume with the same view.
	relayPinIdleTimeout, tabletPinIdleTimeout = 15 * time.Minute, 2 * time.Minute
	// maxSharedPinLag is how many blocks a view may be behind and still serve a new download.
	maxSharedPinLag = 32 << 10
	// maxVerificationPinAge is how old a view that is behind may be and still serve a new verification, which may concern a later write.
	maxVerificationPinAge = 10 * time.Second
)

var (
	errNoPin      = errors.New("every pinned view is in use, and none suits the request")
	errPinEvicted = errors.New("the pinned view was evicted for a newer one")
)

// pinnedView is a snapshot that this node offers.
type pinnedView struct {
	*store.Pin
	// digest is that of its target.
	digest    block.ID
	createdAt time.Time
	// isEvicted says that a newer view has replaced this one. Its users are refused their next chunk, and continue with another view.
	isEvicted atomic.Bool
	// snapshotServer.mutex guards these.
	userCount int
	lastUsed  time.Time
	// isUnreadable says that the view needs a value which the log has pruned since, or has one that is erased. No later request gets it.
	isUnreadable bool
	// isEstimated says that the view was the latest one when it was found to fit a receiver's limit.
	isEstimated bool
}

// snapshotServer has the pinned views, oldest first. Its mutex is held during I/O, and never together with Replica.mutex.
type snapshotServer struct {
	mutex sync.Mutex
	pins  []*pinnedView
}

func (v *pinnedView) containsAll(refs []block.Ref) bool {
	return !slices.ContainsFunc(refs, func(ref block.Ref) bool {
		isContained, _ := v.Contains(ref)
		return !isContained
	})
}

// isUsable reports whether a request may get v.
func (v *pinnedView) isUsable() bool {
	return !v.isUnreadable && !v.isEvicted.Load()
}

// acquirePin returns a view for request. The caller passes it to releasePin.
func (r *Replica) acquirePin(now time.Time, request *wire.SnapshotOpen) (view *pinnedView, err error) {
	r.snapshotServer.mutex.Lock()
	defer r.snapshotServer.mutex.Unlock()
	view, isSuitable := r.findPin(now, request)
	if !isSuitable {
		if added, err := r.addPin(now, request); err == nil {
			view = added
		} else if view == nil || request.MaxBytes > 0 {
			return nil, err
		}
	}
	view.isEstimated = view.isEstimated || request.MaxBytes > 0
	view.userCount++
	return view, nil
}

func (r *Replica) releasePin(now time.Time, view *pinnedView) {
	r.snapshotServer.mutex.Lock()
	defer r.snapshotServer.mutex.Unlock()
	view.userCount, view.lastUsed = view.userCount-1, now
}

func (r *Replica) markPinUnreadable(view *pinnedView) {
	r.snapshotServer.mutex.Lock()
	defer r.snapshotServer.mutex.Unlock()
	view.isUnreadable = true
}

// findPin returns the request's own view, or else the newest, or nil. isSuitable is false if a new one would be better.
func (r *Replica) findPin(now time.Time, request *wire.SnapshotOpen) (found *pinnedView, isSuitable bool) {
	current := r.store.View()
	// A repair changes the state and keeps the digest of the target, so several views may have that.
	for _, view := range slices.Backward(r.snapshotServer.pins) {
		if !view.isUsable() {
			continue
		}
		// The estimate for a limit is of the latest state. An older view may still have the values whose deletion made that fit.
		if request.MaxBytes > 0 && view.View.End < current.End && (!view.isEstimated || view.digest != request.Digest) {
			continue
		}
		if found = cmp.Or(found, view); view.digest == request.Digest {
			return view, true
		}
	}
	if found == nil || found.View.SnapshotCount != current.SnapshotCount || found.View.End == current.End {
		return found, found != nil && found.View.SnapshotCount == current.SnapshotCount
	}
	if request.IsVerification {
		isRecent := current.End-found.View.End <= maxVerificationLag && now.Sub(found.createdAt).Abs() <= maxVerificationPinAge
		return found, isRecent && found.View.IrregularCount == current.IrregularCount && found.containsAll(request.Heads)
	}
	// A shared view must cover every hole, and nearly all that the receiver lacks.
	end, count := found.View.End, found.View.BlockCount
	return found, end >= current.Horizon.End && current.End-end <= min(maxSharedPinLag, (count-min(count, request.End))/32) && found.containsAll(request.Heads)
}

// isPinOutdated reports whether only a new view can serve request: blocks cannot bring a receiver from view to the current state,
// or view lacks heads of the request that are merged here.
func (r *Replica) isPinOutdated(view *pinnedView, request *wire.SnapshotOpen) bool {
	current := r.store.View()
	return !view.isUsable() || view.View.SnapshotCount != current.SnapshotCount || view.View.End < current.Horizon.End ||
		view.View.End < current.End && !view.containsAll(request.Heads) && r.areMerged(request.Heads)
}

// addPin closes the oldest unused view at the limit. If all are in use and the newest is outdated, it evicts the oldest,
// which exceeds the limit by one until its users have released it.
func (r *Replica) addPin(now time.Time, request *wire.SnapshotOpen) (*pinnedView, error) {
	server, maxPins := &r.snapshotServer, maxTabletPins
	if r.config.IsRelay {
		maxPins = maxRelayPins
	}
	for len(server.pins) >= maxPins {
		index := slices.IndexFunc(server.pins, func(view *pinnedView) bool { return view.userCount == 0 })
		if index < 0 {
			break
		}
		server.pins[index].close()
		server.pins = slices.Delete(server.pins, index, index+1)
	}
	if count := len(server.pins); count > maxPins || count == maxPins && !r.isPinOutdated(server.pins[count-1], request) {
		return nil, errNoPin
	}
	pin, err := r.store.NewPin()
	if err != nil {
		return nil, err
	}
	if len(server.pins) == maxPins {
		server.pins[0].isEvicted.Store(true)
	}
	view := &pinnedView{Pin: pin, digest: snapshot.NewTarget(pin.View).Digest, createdAt: now}
	server.pins = append(server.pins, view)
	return view, nil
}

func (v *pinnedView) close() {
	_ = v.Close() // A pin only reads.
}

func (r *Replica) releaseIdlePins(now time.Time) {
	timeout := tabletPinIdleTimeout
	if r.config.IsRelay {
		timeout = relayPinIdleTimeout
	}
	r.closePins(func(view *pinnedView) bool {
		return view.isUnreadable || view.isEvicted.Load() || now.Sub(view.lastUsed) > timeout
	})
}

// closePins closes the unused views that match.
func (r *Replica) closePins(matches func(*pinnedView) bool) {
	r.snapshotServer.mutex.Lock()
	defer r.snapshotServer.mutex.Unlock()
	r.snapshotServer.pins = slices.DeleteFunc(r.snapshotServer.pins, func(view *pinnedView) bool {
		isClosed := view.userCount == 0 && matches(view)
		if isClosed {
			view.close()
		}
		return isClosed
	})
}
