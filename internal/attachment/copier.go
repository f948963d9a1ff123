package attachment

import (
	"cmp"
	"context"
	"time"

	"github.com/norvane/dagkv/internal/files"
)

const (
	// A relay fetches this many files at a time from one peer.
	tabletDownloadCount, relayDownloadCount = 4, 16
	// maxQueuedFiles limits what a tablet's offers can queue, and what it is asked about at a time.
	maxQueuedFiles = 4096
	// holderReturnTimeout is how long a download keeps its slot without a sender, so that it continues after a cut without reading the file again.
	holderReturnTimeout = 5 * time.Second
	// tabletQueryDelay gives the other relays the first chance to supply a missing file.
	tabletQueryDelay = 3 * time.Second
	// maxTabletQueryDelay replaces tabletQueryDelay while files are arriving from a relay, and none waits for its turn.
	maxTabletQueryDelay = 30 * time.Second
	// tabletQueryInterval spaces the queries to tablets for new references, whose files are usually on their way.
	tabletQueryInterval = time.Minute
	// tabletRetryDelay is how long a tablet that stays connected is not asked again for a file whose download has failed.
	tabletRetryDelay = 10 * time.Minute
	// maxAskedTablets limits copier.askedNumbers.
	maxAskedTablets = 8192
	// pollInterval paces the waits that repeat a query.
	pollInterval = 500 * time.Millisecond
)

// copier makes a relay fetch each file that it is offered, or that a value refers to. Service.mutex guards it.
//
// A relay offers each new file to the relays that are connected. The others find it in their missing files, and ask about those on each new connection.
type copier struct {
	// The tablets are asked about the entries of the record up to tabletNumber. It rises to nextNumber after the relays' turn, which began at startedAt.
	tabletNumber, nextNumber uint64
	startedAt                time.Time
	// isUrgent says that the record has a new entry that no upload explains.
	isUrgent bool
	// renewedAt is when all peers were last due to be asked about all entries.
	renewedAt time.Time
	// askedNumbers has copierPeer.askedNumber of each tablet, since those reconnect often.
	askedNumbers map[string]uint64
}

// copierPeer is the part of copier for one connection.
type copierPeer struct {
	// offers are to be sent to a relay, and available is to be fetched from the peer.
	offers, available fileQueue
	workerCount       int
	// The peer has been asked about the missing files up to askedNumber, and is to be asked up to dueNumber.
	askedNumber, dueNumber uint64
	// failedAt, unless it is zero, is when a download from a tablet has failed. copier.askedNumbers does not advance meanwhile.
	failedAt time.Time
	// A relay has been told of the unreferenced files that were marked up to lastMarkTime. hasNewMarks says that there may be later ones.
	lastMarkTime time.Time
	hasNewMarks  bool
}

// fileQueue is a FIFO queue without duplicates. A taken file stays a member until it is finished. The zero value is empty.
type fileQueue struct {
	waiting []files.Ref
	members map[files.Ref]bool
}

func (q *fileQueue) add(refs ...files.Ref) {
	for _, ref := range refs {
		if q.members == nil {
			q.members = make(map[files.Ref]bool)
		}
		if !q.members[ref] {
			q.waiting, q.members[ref] = append(q.waiting, ref), true
		}
	}
}

func makeCopier() copier { return copier{askedNumbers: make(map[string]uint64)} }

// askPeers needs the mutex. A tablet has only its own and its cached files, and a metered link,
// so it is asked once a day about each file, and only about what no relay is sending.
func (s *Service) askPeers(now time.Time) {
	c, lastNumber := &s.copier, s.record.lastNumber
	if !s.config.IsRelay || len(s.record.entries) == 0 {
		return
	}
	if c.tabletNumber == c.nextNumber && c.nextNumber < lastNumber && (c.isUrgent || now.Sub(c.startedAt) >= tabletQueryInterval) {
		c.nextNumber, c.startedAt, c.isUrgent = lastNumber, now, false
	}
	elapsed := now.Sub(c.startedAt)
	isSettled := elapsed >= tabletQueryDelay
	for _, p := range s.peers {
		if !p.config.IsRelay {
			continue
		}
		if p.dueNumber < lastNumber {
			p.dueNumber = lastNumber
			p.startQueries()
		}
		isSettled = isSettled && p.askedNumber >= c.nextNumber && (p.workerCount == 0 || elapsed >= maxTabletQueryDelay && len(p.available.waiting) == 0)
	}
	if isSettled {
		c.tabletNumber = c.nextNumber
	}
	for _, p := range s.peers {
		if !p.config.IsRelay && p.hasFiles && now.Sub(p.connectedAt) >= tabletQueryDelay && p.workerCount == 0 && p.askedNumber >= p.dueNumber {
			p.askTablet(now)
		}
	}
}

// askTablet needs the mutex. It follows the end of the downloads that the previous query has started.
func (p *Peer) askTablet(now time.Time) {
	c, name := &p.service.copier, p.config.Name
	switch {
	case p.failedAt.IsZero() && p.askedNumber > c.askedNumbers[name]:
		if len(c.askedNumbers) >= maxAskedTablets {
			clear(c.askedNumbers)
		}
		c.askedNumbers[name] = p.askedNumber
	case p.failedAt.IsZero(), now.Sub(p.failedAt) >= tabletRetryDelay:
		p.askedNumber, p.failedAt = c.askedNumbers[name], time.Time{}
	}
	if p.dueNumber = max(p.askedNumber, c.tabletNumber); p.askedNumber < p.dueNumber {
		p.startQueries()
	}
}

// startQueries needs the mutex.
func (p *Peer) startQueries() { p.service.startTask(&p.queryTask, p.sendQueries) }

// sendQueries sends what is due. An error means the end of the connection, and the next one repeats it all.
func (p *Peer) sendQueries() {
	s := p.service
	s.mutex.Lock()
	offers, dueNumber, isNews := p.offers.waiting, p.dueNumber, p.config.IsRelay && s.hasFiles && !p.isToldOfFiles
	var missing []files.Ref
	isAsking := p.askedNumber < dueNumber
	if p.offers = (fileQueue{}); isAsking {
		missing = s.record.listRefs(p.askedNumber, dueNumber)
	}
	if !p.config.IsRelay && len(missing) > maxQueuedFiles {
		missing = missing[:maxQueuedFiles]
		dueNumber = s.record.entries[missing[maxQueuedFiles-1]].number
		p.dueNumber = dueNumber
	}
	marked := p.takeNewMarks()
	s.mutex.Unlock()
	if isNews {
		_, _ = p.query(p.ctx, nil, queryQuestion) // The query itself says that this node has files.
	}
	if stored, _, _ := p.splitStored(p.ctx, offers, queryOffer); len(stored) > 0 && p.isHolder() {
		s.unpin(stored...)
	}
	stored, _, err := p.splitStored(p.ctx, missing, queryQuestion)
	if err != nil {
		return
	}
	s.mutex.Lock()
	if p.startDownloads(stored); isAsking {
		p.askedNumber = dueNumber
	}
	s.mutex.Unlock()
	_, _, _ = p.splitStored(p.ctx, marked, queryQuestion) // The ages in the query make a relay fetch those that it lacks.
}

// takeNewMarks needs the mutex. It returns the files that this relay keeps for a revert, and has not yet named to the relay p.
// So a new or wiped relay gets those too.
func (p *Peer) takeNewMarks() (refs []files.Ref) {
	if !p.hasNewMarks {
		return nil
	}
	s, previous := p.service, p.lastMarkTime
	p.hasNewMarks = false
	for ref, m := range s.collector.marks {
		if m.startedAt.After(previous) && s.getAge(m) < s.getRetention() {
			if refs = append(refs, ref); m.startedAt.After(p.lastMarkTime) {
				p.lastMarkTime = m.startedAt
			}
		}
	}
	return refs
}

// acceptOffer needs the mutex. It takes files that this relay lacks.
func (p *Peer) acceptOffer(refs []files.Ref) {
	if !p.config.IsRelay && len(p.available.members) >= maxQueuedFiles {
		return
	}
	p.startDownloads(refs)
}

// startDownloads needs the mutex.
func (p *Peer) startDownloads(refs []files.Ref) {
	limit := tabletDownloadCount
	if p.available.add(refs...); p.config.IsRelay {
		limit = relayDownloadCount
	}
	for ; p.workerCount < min(limit, len(p.available.members)); p.workerCount++ {
		p.service.startGoroutine(p.downloadFiles)
	}
}

func (p *Peer) downloadFiles() {
	s := p.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for queue := &p.available; len(queue.waiting) > 0 && p.ctx.Err() == nil; {
		ref := queue.waiting[0]
		queue.waiting = queue.waiting[1:]
		s.mutex.Unlock()
		err := s.copyFile(ref, files.Options{Holders: []string{p.config.Name}})
		if err != nil {
			s.config.Logger.Debug("cannot fetch an attachment yet", "attachment", ref, "peer", p.config.Name, "error", err)
		}
		s.mutex.Lock()
		// A tablet repeats its offer, and a relay is asked again.
		if delete(queue.members, ref); err != nil && p.config.IsRelay {
			s.record.renewNumber(ref)
		} else if err != nil && p.failedAt.IsZero() {
			p.failedAt = time.Now()
		}
	}
	p.workerCount--
}

func (s *Service) copyFile(ref files.Ref, options files.Options) error {
	download, err := s.fetch(ref, options)
	if err != nil {
		return err
	}
	defer s.closeDownload(ref, download)
	return download.Wait(s.ctx, holderReturnTimeout)
}

// recordCopy takes a file that is complete on this relay, and pins it if it is new.
func (s *Service) recordCopy(ref files.Ref) {
	s.placement.RLock()
	isInPinned := s.pinned.Has(ref)
	s.mutex.Lock()
	isNew := isInPinned && s.pins[ref] == nil
	if isNew {
		s.addPin(ref).isNeeded = true
		if s.isRefill(ref) {
			s.growthBytes -= ref.Size
		}
	}
	if isNew || s.record.contains(ref) {
		s.recordStored(ref)
	}
	s.mutex.Unlock()
	if s.placement.RUnlock(); isNew {
		s.replicate(ref)
	}
}

// isRefill needs the mutex. It reports whether a file that has just arrived is older than this run, or was lost.
func (s *Service) isRefill(ref files.Ref) bool {
	entry := s.record.entries[ref]
	return s.collector.isMarked(ref) || entry.State > StateAbsent || entry.State == StateAbsent && !entry.Since.After(cmp.Or(s.collector.firstScannedAt, entry.Since))
}

// WaitUntilCopied returns once this relay has each referenced file that a connected relay has now. On a tablet it returns at once.
func (s *Service) WaitUntilCopied(ctx context.Context) error {
	for s.config.IsRelay {
		awaited, err := s.listCopies(ctx)
		if err == nil {
			return s.waitUntilStored(ctx, awaited)
		}
		if err := sleep(ctx, pollInterval, nil); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilStored returns once the record has none of refs.
func (s *Service) waitUntilStored(ctx context.Context, refs []files.Ref) error {
	return s.waitUntil(ctx, func() bool {
		for len(refs) > 0 && !s.record.contains(refs[0]) {
			refs = refs[1:]
		}
		return len(refs) == 0
	})
}

// listCopies returns the missing files that a connected relay has.
func (s *Service) listCopies(ctx context.Context) (available []files.Ref, err error) {
	relays := s.listRelays()
	s.mutex.Lock()
	isInUse := s.isInUse
	s.mutex.Unlock()
	// A relay with files says so at the start of a connection. This only awaits that message, so a paused relay need not answer.
	probeContext, cancel := context.WithTimeout(ctx, holderReturnTimeout)
	defer cancel()
	for i := 0; i < len(relays) && !isInUse; i++ {
		answer, err := relays[i].query(probeContext, nil, queryQuestion)
		isInUse = err == nil && answer.HasAttachments
	}
	if !isInUse {
		return nil, context.Cause(ctx)
	}
	if err := s.waitForPass(ctx); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	missing := s.record.listRefs(0, s.record.lastNumber)
	s.mutex.Unlock()
	for _, p := range relays {
		var stored []files.Ref
		if stored, missing, err = p.splitStored(ctx, missing, queryQuestion); err != nil {
			return nil, err
		}
		available = append(available, stored...)
	}
	return available, nil
}
