package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

// The root of the spanning tree purges the tombstones that it merged longer ago than Config.TombstoneRetention. A second purger
// is harmless. Every node collects the markers of purges: when it prunes their blocks, and a relay at the latest after one more retention.
const (
	// defaultMarkerRetention is how long a relay without a TombstoneRetention keeps the markers of other relays' purges.
	defaultMarkerRetention = 7 * 24 * time.Hour
	// samplesPerRetention gives the interval between samples of the log's length, and so between scans of the state: 30 minutes for 7 days.
	samplesPerRetention = 336
	// maxAgeStep limits what a jump of the clock, or a pause of the process, adds to the age of the log.
	maxAgeStep = time.Minute
	// maxRootDelay is how long a relay must have been the root. One that has just started or lost its links is the root of nothing.
	maxRootDelay = 10 * time.Minute
	// purgeRestFactor keeps the scans below a fifth of the time, however short the retention is.
	purgeRestFactor = 4

	logAgeSetting = "log-age"
)

// logAge measures how long a relay has served with each prefix of its log. Downtime does not count, since no late edit can arrive then.
type logAge struct {
	// timeline is that of the positions, or 0 before the setting is loaded.
	timeline uint64
	// total is the time of service, which the setting has up to savedTotal. updatedAt is when it last grew.
	total, savedTotal time.Duration
	updatedAt         time.Time
	// samples ascend in both fields.
	samples []logSample
}

// logSample says that the log had end blocks when logAge.total was total.
type logSample struct {
	total time.Duration
	end   uint64
}

// purger belongs to the caller of Maintain.
type purger struct {
	age logAge
	// rootSince is zero unless this relay is the root.
	rootSince time.Time
	// A round purges the tombstones below log position end, which is 0 between rounds. It has passed the keys up to lastKey.
	// It begins once the peers' announcements up to barrier are merged.
	end     uint64
	barrier time.Time
	lastKey []byte
	// scanStartedAt follows the waits for the barrier and for the verification.
	scanStartedAt time.Time
	// keyCount counts the purged keys that no log line has reported.
	keyCount int
	// The last complete round had purgedEnd, and the next one waits until restsUntil.
	purgedEnd  uint64
	restsUntil time.Time
}

// maintainPurges does one step of purging or of collecting markers, and reports whether there is more.
func (r *Replica) maintainPurges(now time.Time) (more bool) {
	if r.State() != StateReady || r.store.HasDamagedIndex() || r.config.TombstoneRetention == 0 && !r.store.View().Purges.Exist() {
		return false
	}
	var matureEnd uint64
	var err error
	if r.config.IsRelay {
		matureEnd, err = r.advanceLogAge(now)
	}
	if err == nil {
		err = r.collectMarkers(max(matureEnd, r.store.View().GetPrunedEnd()))
	}
	if err == nil && r.config.TombstoneRetention > 0 {
		more, err = r.purgeTombstones(now, matureEnd)
	}
	if err != nil {
		r.logger.Debug("cannot purge tombstones or collect markers yet", "error", err)
	}
	return more && err == nil
}

// advanceLogAge returns the length of the log prefix that is older than the retention.
func (r *Replica) advanceLogAge(now time.Time) (matureEnd uint64, err error) {
	age, retention := &r.purger.age, r.config.TombstoneRetention
	if retention == 0 {
		retention = defaultMarkerRetention
	}
	if age.timeline != r.Timeline() {
		saved, err := r.store.GetSetting(logAgeSetting)
		if err != nil {
			return 0, err
		}
		r.purger = purger{age: decodeLogAge(saved, r.Timeline())}
		age.updatedAt = now
	}
	age.total, age.updatedAt = age.total+min(max(now.Sub(age.updatedAt), 0), maxAgeStep), now
	for len(age.samples) > 1 && age.total-age.samples[1].total >= retention {
		age.samples = age.samples[1:]
	}
	if len(age.samples) > 0 && age.total-age.samples[0].total >= retention {
		matureEnd = age.samples[0].end
	}
	end := r.store.View().End
	if age.total-age.savedTotal < retention/samplesPerRetention || matureEnd == end {
		return matureEnd, nil
	}
	if len(age.samples) == 0 || age.samples[len(age.samples)-1].end < end {
		age.samples = append(age.samples, logSample{age.total, end})
	}
	age.savedTotal = age.total
	return matureEnd, r.store.PutSettings(store.Setting{Name: logAgeSetting, Value: age.encode()})
}

func (a *logAge) encode() []byte {
	encoded := codec.AppendUints(nil, a.timeline, uint64(a.total))
	for _, sample := range a.samples {
		encoded = codec.AppendUints(encoded, uint64(sample.total), sample.end)
	}
	return encoded
}

// decodeLogAge starts again from no age if encoded has another timeline, as after a restore or a rebuild.
func decodeLogAge(encoded []byte, timeline uint64) logAge {
	reader := codec.NewReader(encoded)
	age := logAge{timeline: reader.Uint(), total: time.Duration(reader.Uint())}
	for age.savedTotal = age.total; reader.Len() > 0; {
		age.samples = append(age.samples, logSample{time.Duration(reader.Uint()), reader.Uint()})
	}
	if reader.Err() != nil || age.timeline != timeline {
		return logAge{timeline: timeline}
	}
	return age
}

// collectMarkers collects the markers below log position end. forgetSuperseded then removes them.
func (r *Replica) collectMarkers(end uint64) error {
	if purges := r.store.View().Purges; purges.CollectedEnd >= min(end, purges.MergedEnd) {
		return nil
	}
	prefix, err := r.store.ReadPrefix(end)
	if err != nil {
		return err
	}
	return r.store.CollectMarkers(prefix)
}

// purgeTombstones does one step of a round that purges the tombstones below matureEnd.
func (r *Replica) purgeTombstones(now time.Time, matureEnd uint64) (more bool, err error) {
	p := &r.purger
	isRoot, hasPassedBarrier := r.checkPurgeBarrier(p.barrier)
	if !isRoot {
		p.rootSince, p.end = time.Time{}, 0
		return false, nil
	}
	if p.rootSince.IsZero() {
		p.rootSince = now
	}
	isResting := now.Sub(p.rootSince) < min(r.config.TombstoneRetention/4, maxRootDelay) || now.Before(p.restsUntil)
	if isResting || matureEnd <= p.purgedEnd || !r.mayPurge(now) {
		p.end = 0 // An interrupted round needs a new barrier.
		return false, nil
	}
	if p.end == 0 {
		// A peer announces its heads at most announceInterval after they change.
		p.end, p.barrier, p.lastKey = matureEnd, now.Add(announceInterval), nil
		return false, nil
	}
	if !hasPassedBarrier || now.Before(p.barrier) || !r.hasVerifiedRelays(p.end) {
		return false, nil
	}
	if p.lastKey == nil {
		p.scanStartedAt = now
	}
	operations, lastKey, err := r.store.FindPurges(p.lastKey, p.end)
	if err == nil && len(operations) > 0 {
		err = r.store.Write(&store.Write{Author: r.config.Name, Now: now, Operations: operations, PurgeSigner: r.config.Signer})
	}
	if errors.Is(err, store.ErrConditionFailed) {
		return true, nil // A key has been written since the scan.
	} else if err != nil {
		return false, err
	}
	if p.lastKey, p.keyCount = lastKey, p.keyCount+len(operations); lastKey == nil {
		if p.keyCount > 0 {
			r.logger.Info("purged tombstones", "keys", p.keyCount)
		}
		p.keyCount = 0
		p.purgedEnd, p.end = p.end, 0
		p.restsUntil = now.Add(min(purgeRestFactor*now.Sub(p.scanStartedAt), maxRootDelay))
	}
	return lastKey != nil, nil
}

// checkPurgeBarrier reports whether this relay is the root, and has merged all that its peers have announced up to barrier.
// An edit that has lost to a tombstone on one of those peers would otherwise become the value again.
func (r *Replica) checkPurgeBarrier(barrier time.Time) (isRoot, hasPassed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view := r.store.View()
	return r.upstream == nil, !slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return !s.hasMergedLatest(view) && !s.lag.unmerged[0].receivedAt.After(barrier)
	})
}

// hasVerifiedRelays reports whether this relay has compared its state with each connected relay since its log reached end, and otherwise
// schedules that. A purge removes each older version that a node counts and the purger lacks, as it may after a clone.
func (r *Replica) hasVerifiedRelays(end uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasVerifiedAll := true
	for _, s := range r.sessions {
		if s.peer.IsRelay && !r.hasVerified(s.peer.Name, end) {
			hasVerifiedAll = false
		}
	}
	return hasVerifiedAll
}

// mayPurge reports whether this relay is current.
func (r *Replica) mayPurge(now time.Time) bool {
	if r.config.IsPurgerPaused != nil && r.config.IsPurgerPaused() {
		return false
	}
	download, _ := r.GetBacklogs(now)
	view := r.store.View()
	return download.IsInFlight() && !view.IsSweeping && r.store.GetSpace().GetLevel() < store.SpaceFull
}
