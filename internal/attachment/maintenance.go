package attachment

import (
	"context"
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/files"
)

const (
	// A relay looks for new references once per relayPassInterval. A tablet only collects, repairs and yields its cache to a filling disk.
	relayPassInterval, tabletPassInterval = time.Second, 5 * time.Second
	// A relay offers its pinned files again once in reofferPassCount passes, since an unpinning may have failed, or a copy may count by now.
	reofferPassCount = 15
	// dutyDivisor limits the scans and the scrub to that fraction of the time.
	dutyDivisor = 20
	// scrubInterval spaces the steps of a relay's scrub, each of which verifies the files with one first byte of the ID. A round takes a month.
	scrubInterval = 3 * time.Hour
)

var repairPolicy = backoff.Policy{Min: time.Second, Max: 10 * time.Minute}

// runMaintenance runs from the first use of attachments until the service ends.
func (s *Service) runMaintenance() {
	interval := tabletPassInterval
	if s.config.IsRelay {
		interval = relayPassInterval
		s.tasks.Go(s.runScrub)
	}
	if age := s.config.RetentionAge; age > 0 {
		interval = min(interval, max(relayPassInterval, age/scansPerRetention))
	}
	var repair backoff.Backoff
	for {
		s.runPass()
		if len(s.pinned.ListDamaged())+len(s.unpinned.ListDamaged()) == 0 {
			repair.Reset()
		} else if repair.IsDue(time.Now()) {
			repair.RecordFailure(time.Now(), repairPolicy)
			s.mutex.Lock()
			s.startTask(&s.repairTask, s.repairFiles)
			s.mutex.Unlock()
		}
		ctx, cancel := context.WithTimeout(s.ctx, interval)
		_ = s.waitUntil(ctx, func() bool { return s.collector.isPassRequested }) // The timeout is the usual end.
		if cancel(); s.ctx.Err() != nil {
			return
		}
	}
}

func (s *Service) runPass() {
	c := &s.collector
	s.mutex.Lock()
	isRequested, isScanRequested := c.isPassRequested, c.isScanRequested
	c.startedPassCount, c.isPassRequested, c.isScanRequested = c.startedPassCount+1, false, false
	var pins []files.Ref
	if s.config.IsRelay {
		pins = s.listPins()
	}
	s.mutex.Unlock()
	s.repairDuplicates()
	switch {
	case !s.config.IsRelay:
		s.trimCache(s.config.CacheBytes)
		_ = s.makeRoom(0, false) // An empty cache can yield nothing more.
	case len(pins) == 0:
	case s.isSoleRelay():
		s.unpin(pins...)
	case c.startedPassCount%reofferPassCount == 0:
		s.mutex.Lock()
		s.offerToRelays(pins...)
		s.mutex.Unlock()
	}
	s.recordDamage()
	isReady := s.host.IsReady()
	var err error
	if isReady {
		s.reportReadiness()
		if err = s.updateReferences(isScanRequested); err != nil && s.ctx.Err() == nil {
			s.config.Logger.Debug("cannot read the references of attachments yet", "error", err)
		}
	}
	s.saveChanges(marksSaveInterval)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if c.endedPassCount, s.record.overdueCount = c.startedPassCount, s.record.countOverdue(now); isReady {
		if s.askPeers(now); err == nil {
			c.completePassCount = c.startedPassCount
		}
	}
	if s.config.IsRelay || isRequested {
		s.notify()
	}
}

// saveChanges makes the changes of the record and the marks durable. It saves the running times of the marks if that was last done interval ago.
func (s *Service) saveChanges(interval time.Duration) {
	c := &s.collector
	s.mutex.Lock()
	areMarksDue := c.hasUnsavedMarks || len(c.marks) > 0 && time.Since(c.marksSavedAt) >= interval
	s.mutex.Unlock()
	err := s.appendInventory()
	if areMarksDue {
		err = errors.Join(err, s.saveMarks())
	}
	if err != nil {
		s.config.Logger.Debug("cannot save the inventory of attachments yet", "error", err)
	}
}

// refreshRecord returns after the next pass, complete or not. With needsScan, a relay that is ready compares the record with the state and the disk in it.
func (s *Service) refreshRecord(ctx context.Context, needsScan bool) error {
	c := &s.collector
	s.mutex.Lock()
	startedCount, isInUse := c.startedPassCount, s.isInUse
	c.isPassRequested, c.isScanRequested = true, c.isScanRequested || needsScan
	s.notify()
	s.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(context.Cause(s.ctx)) })()
	return s.waitUntil(ctx, func() bool { return !isInUse || c.endedPassCount > startedCount })
}

// waitForPassBriefly reports whether waitForPass has succeeded within holderReturnTimeout.
func (s *Service) waitForPassBriefly(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, holderReturnTimeout)
	defer cancel()
	return s.waitForPass(ctx) == nil
}

// waitForPass returns once the missing files reflect the present state.
func (s *Service) waitForPass(ctx context.Context) error {
	c := &s.collector
	s.mutex.Lock()
	startedCount := c.startedPassCount
	c.isPassRequested = true
	s.notify()
	s.mutex.Unlock()
	return s.waitUntil(ctx, func() bool { return c.completePassCount > startedCount })
}

// repairFiles asks the relays, each of which may have some of the extents. A relay asks its tablets through the record.
// A tablet fetches a cached file again only when it is read.
func (s *Service) repairFiles() {
	for _, store := range s.listStores() {
		for _, ref := range store.ListDamaged() {
			if !s.config.IsRelay && store == s.unpinned {
				_ = s.removeUnpinned(ref) // A reader may be repairing it.
			} else if s.host.MayDownload() && s.copyFile(ref, files.Options{Scope: files.ScopeRelays}) != nil && s.ctx.Err() == nil {
				s.config.Logger.Warn("an attachment is damaged, and no connected relay has it", "attachment", ref)
			}
		}
	}
}

func (s *Service) runScrub() {
	for sleep(s.ctx, scrubInterval, nil) == nil {
		// The clock selects the files, so that a restart does not begin the round again.
		firstByte := byte(time.Now().Unix() / int64(scrubInterval.Seconds()))
		entries, _ := s.unpinned.List() // The next step tries again.
		for _, entry := range entries {
			if start := time.Now(); entry.ID[0] == firstByte && !entry.IsPartial {
				_ = s.unpinned.Verify(entry.Ref) // It marks a damaged file for the repair.
				if sleep(s.ctx, dutyDivisor*time.Since(start), nil) != nil {
					return
				}
			}
		}
	}
}
