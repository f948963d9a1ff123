package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/tree"
)

// quietPeriod is how long the state must be unchanged before its digest is computed. Under constant writes no two nodes have equal heads anyway.
const quietPeriod = 2 * time.Second

// stateID changes whenever the live versions may have.
type stateID struct{ end, snapshotCount, generation uint64 }

func makeStateID(view *store.View) stateID {
	return stateID{view.End, view.SnapshotCount, view.Generation}
}

// stateDigester computes the digest that a node announces on its tree edges.
type stateDigester struct {
	// These belong to Maintain. The state has been observed since observedAt, and pin is set during a scan.
	observed   stateID
	observedAt time.Time
	pin        *store.Pin

	// Replica.mutex guards digest, which is that of the state digested. It is 0 before the first scan.
	digested stateID
	digest   uint64
}

// getDigest returns 0 if the digest of view is unknown.
func (d *stateDigester) getDigest(view *store.View) uint64 {
	if d.digested != makeStateID(view) {
		return 0
	}
	return d.digest
}

func (d *stateDigester) closePin() (err error) {
	if d.pin != nil {
		err, d.pin = d.pin.Close(), nil
	}
	return err
}

func (s *Session) isTreeEdge() bool { return s.fetch.Relation != RelationStandby && !s.hasFailed }

// getAnnouncedStateDigest returns wire.Announce.StateDigest.
func (s *Session) getAnnouncedStateDigest(view *store.View) uint64 {
	if !s.isTreeEdge() {
		return 0
	}
	return s.replica.digester.getDigest(view)
}

// maintainStateDigest does one step of the scan, and reports whether there is more.
func (r *Replica) maintainStateDigest(now time.Time) (more bool) {
	if r.store.GetMigrationError() != nil {
		return false
	}
	// The catch-up makes the digest of this state useless.
	if r.store.IsMaintenancePostponed() {
		_ = r.digester.closePin() // The pin was only read.
		return false
	}
	more, err := r.advanceStateDigest(now)
	if err != nil {
		r.digester.observedAt = now.Add(time.Minute)
		r.logger.Debug("cannot compute the state digest yet", "error", errors.Join(err, r.digester.closePin()))
	}
	return more && err == nil
}

func (r *Replica) advanceStateDigest(now time.Time) (more bool, err error) {
	d, view := &r.digester, r.store.View()
	if id := makeStateID(view); id != d.observed {
		d.observed, d.observedAt = id, now
	}
	if d.pin == nil {
		r.mutex.Lock()
		isNeeded := d.getDigest(view) == 0 && !r.isDownloading() && slices.ContainsFunc(r.sessions, (*Session).isTreeEdge)
		// A pause between two batches is no end of the writes.
		isNeeded = isNeeded && (!r.isMetered || now.Sub(d.observedAt) >= quietPeriod+tree.MeteredInterval)
		r.mutex.Unlock()
		if !isNeeded || now.Sub(d.observedAt) < quietPeriod || r.store.HasDamagedIndex() || defect.IsEnabled(defect.NoStateDigest) {
			return false, nil
		}
		if d.pin, err = r.store.NewPin(); err != nil {
			return false, err
		}
	}
	digest, isComplete, err := d.pin.ComputeStateDigest()
	if !isComplete || err != nil {
		return true, err
	}
	id := makeStateID(d.pin.View)
	if err := d.closePin(); err != nil {
		return false, err
	}
	if len(digest.Named) > 0 {
		return false, r.store.RemoveNamedVersions(digest.Named)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	d.digested, d.digest = id, max(1, digest.Sum)
	return false, nil
}
