package attachment

import (
	"cmp"
	"context"
	"maps"
	"slices"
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
	// maxAskedTablets limits copier.askedNumbers.
	maxAskedTablets = 8192
	// pollInterval paces the waits that repeat a query.
	pollInterval = 500 * time.Millisecond
)

// copier makes a relay fetch each file that it is offered, or that a value refers to. Service.mutex guards it.
//
// A relay offers each new file to the relays that are connected. The others find it in their missing files, and ask about those on each new connection.
type copier struct {
	// missing has a number for each file, which is renewed when peers are to be asked again. lastNumber is the highest.
	missing    map[files.Ref]uint64
	lastNumber uint64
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
	// askedScanCount is collector.scanCount when a tablet was last asked.
	askedScanCount uint64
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

func makeCopier() copier {
	return copier{missing: make(map[files.Ref]uint64), askedNumbers: make(map[string]uint64)}
}

func (c *copier) addMissing(ref files.Ref) {
	c.lastNumber++
	c.missing[ref] = c.lastNumber
}

// listMissing returns the files whose numbers exceed number, oldest first.
func (c *copier) listMissing(number uint64) []files.Ref {
	refs := slices.DeleteFunc(slices.Collect(maps.Keys(c.missing)), func(ref files.Ref) bool { return c.missing[ref] <= number })
	slices.SortFunc(refs, func(a, b files.Ref) int { return cmp.Compare(c.missing[a], c.missing[b]) })
	return refs
}

// askPeers needs the mutex. A tablet has only its own and its cached files, and a metered link,
// so it is asked once per connection and scan, and only about what no relay is sending.
func (s *Service) askPeers(now time.Time) {
	c := &s.copier
	if len(c.missing) == 0 {
		return
	}
	isSettled := now.Sub(s.collector.scannedAt) >= tabletQueryDelay
	for _, p := range s.peers {
		if p.config.IsRelay && p.dueNumber < c.lastNumber {
			p.dueNumber = c.lastNumber
			p.startQueries()
		}
		isSettled = isSettled && (!p.config.IsRelay || p.workerCount == 0 && p.askedNumber == p.dueNumber)
	}
	for _, p := range s.peers {
		if isSettled && !p.config.IsRelay && p.hasFiles && p.askedScanCount < s.collector.scanCount && now.Sub(p.connectedAt) >= tabletQueryDelay {
			p.askedNumber, p.dueNumber, p.askedScanCount = c.askedNumbers[p.config.Name], c.lastNumber, s.collector.scanCount
			p.startQueries()
		}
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
	if p.offers = (fileQueue{}); p.askedNumber < dueNumber {
		missing = s.copier.listMissing(p.askedNumber)
	}
	s.mutex.Unlock()
	if isNews {
		_, _ = p.query(p.ctx, nil, queryQuestion) // The query itself says that this node has files.
	}
	if stored, _, _ := p.splitStored(p.ctx, offers, queryOffer); len(stored) > 0 && p.isHolder() {
		s.unpin(stored...)
	}
	if !p.config.IsRelay {
		missing = missing[:min(len(missing), maxQueuedFiles)]
	}
	stored, _, err := p.splitStored(p.ctx, missing, queryQuestion)
	if err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.askedNumber = dueNumber
	p.startDownloads(stored)
	if c := &s.copier; !p.config.IsRelay && len(stored) == 0 {
		if len(c.askedNumbers) >= maxAskedTablets {
			clear(c.askedNumbers)
		}
		c.askedNumbers[p.config.Name] = dueNumber
	}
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
			s.copier.addMissing(ref)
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
		s.collector.unmark(ref)
	}
	if _, isMissing := s.copier.missing[ref]; isMissing {
		delete(s.copier.missing, ref)
		s.notify()
	}
	s.mutex.Unlock()
	if s.placement.RUnlock(); isNew {
		s.replicate(ref)
	}
}

// WaitUntilCopied returns once this relay has each referenced file that a connected relay has now. On a tablet it returns at once.
func (s *Service) WaitUntilCopied(ctx context.Context) error {
	for s.config.IsRelay {
		awaited, err := s.listCopies(ctx)
		if err == nil {
			return s.waitUntil(ctx, func() bool {
				for len(awaited) > 0 && s.copier.missing[awaited[0]] == 0 {
					awaited = awaited[1:]
				}
				return len(awaited) == 0
			})
		}
		if err := sleep(ctx, pollInterval, nil); err != nil {
			return err
		}
	}
	return nil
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
	missing := s.copier.listMissing(0)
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
