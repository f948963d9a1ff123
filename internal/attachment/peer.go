package attachment

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// maxOpenQueries limits the unanswered queries of a connection, in each direction.
	maxOpenQueries = 4
	// maxWatchedFiles limits Peer.watched. A tablet also repeats its queries unasked.
	maxWatchedFiles = 1024
)

// queryKind selects the flags of a wire.AttachmentQuery.
type queryKind int

const (
	queryQuestion queryKind = iota
	queryOffer
	queryCacheOffer
	queryOnTwoRelays
)

var errDisconnected = errors.New("the peer has disconnected")

// PeerConfig describes a connection whose hello has been accepted.
type PeerConfig struct {
	Name                string
	IsRelay, IsReadOnly bool
	// Send queues a message. The service holds no lock while it calls it.
	Send func(wire.Message)
}

// Peer is the attachment protocol on one connection. Its methods do not block.
type Peer struct {
	service     *Service
	config      PeerConfig
	connectedAt time.Time
	// ctx ends with the connection.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	querySlots chan struct{}

	// Service.mutex guards the rest.
	// answers has this node's open queries, and pending those of the peer.
	queryCount uint64
	answers    map[uint64]chan *wire.AttachmentAnswer
	pending    []*wire.AttachmentQuery
	// hasFiles is what the peer has said, and isToldOfFiles what it has been told.
	hasFiles, isToldOfFiles bool
	// watched has the files of whose next change a tablet is told.
	watched map[files.Ref]bool
	// awaitsReadiness says that a tablet has had an answer from before this node was ready.
	awaitsReadiness bool
	copierPeer

	answerTask, queryTask, changeTask task
}

// AddPeer adds a connection. It does not block.
func (s *Service) AddPeer(config PeerConfig) *Peer {
	p := &Peer{service: s, config: config, connectedAt: time.Now(), querySlots: make(chan struct{}, maxOpenQueries)}
	p.ctx, p.cancel = context.WithCancelCause(s.ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers = append(s.peers, p)
	if s.notify(); !s.isInUse || !config.IsRelay {
		return p
	}
	if p.startQueries(); s.config.IsRelay {
		p.offers.add(s.listPins()...)
		p.hasNewMarks = true
	} else {
		s.startTask(&s.uploadTask, s.uploadPins)
	}
	return p
}

// Close ends the queries of the connection.
func (p *Peer) Close() {
	p.cancel(errDisconnected)
	s := p.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers = slices.DeleteFunc(s.peers, func(other *Peer) bool { return other == p })
	s.notify()
}

// isHolder reports whether the peer's copy of a file counts. It calls the host.
func (p *Peer) isHolder() bool {
	return p.config.IsRelay && !p.config.IsReadOnly && p.service.host.IsStayingRelay(p.config.Name)
}

// listRelays returns the connected relays. It takes the mutex itself.
func (s *Service) listRelays() []*Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.peers), func(p *Peer) bool { return !p.config.IsRelay })
}

func (s *Service) listHolders() []*Peer {
	return slices.DeleteFunc(s.listRelays(), func(p *Peer) bool { return !p.isHolder() })
}

// Handle acts on a wire.AttachmentQuery, wire.AttachmentAnswer or wire.AttachmentChange. An error ends the connection.
func (p *Peer) Handle(message wire.Message) error {
	s := p.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch m := message.(type) {
	case *wire.AttachmentQuery:
		if len(p.pending) >= maxOpenQueries {
			return fmt.Errorf("peer has over %d open queries for attachments", maxOpenQueries)
		}
		if slices.ContainsFunc(m.Files, func(file wire.FileRef) bool { return file.Size > MaxBytes }) {
			return fmt.Errorf("peer names an attachment of over %d bytes", MaxBytes)
		}
		if count := len(m.UnreferencedMilliseconds); count > 0 && count != len(m.Files) {
			return fmt.Errorf("peer gives %d ages for %d attachments", count, len(m.Files))
		}
		p.recordFiles(m.HasAttachments)
		p.pending = append(p.pending, m)
		s.startTask(&p.answerTask, p.answerQueries)
	case *wire.AttachmentAnswer:
		answers := p.answers[m.Number]
		if answers == nil {
			return fmt.Errorf("peer has answered the query %d for attachments, which is not open", m.Number)
		}
		p.recordFiles(m.HasAttachments)
		delete(p.answers, m.Number)
		answers <- m
		<-p.querySlots
	default:
		s.notify()
	}
	return nil
}

func (p *Peer) recordFiles(hasFiles bool) {
	if p.hasFiles = p.hasFiles || hasFiles; hasFiles && p.service.config.IsRelay {
		p.service.recordUse()
	}
}

// query takes at most wire.MaxAttachmentCount files.
func (p *Peer) query(ctx context.Context, refs []files.Ref, kind queryKind) (*wire.AttachmentAnswer, error) {
	select {
	case p.querySlots <- struct{}{}:
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	s, answers := p.service, make(chan *wire.AttachmentAnswer, 1)
	query := &wire.AttachmentQuery{IsOffer: kind == queryOffer || kind == queryCacheOffer, IsOfCache: kind == queryCacheOffer, AsksForSecondRelay: kind == queryOnTwoRelays}
	for _, ref := range refs {
		query.Files = append(query.Files, wire.FileRef{ID: ref.ID, Size: uint64(ref.Size)})
	}
	if s.config.IsRelay && p.config.IsRelay {
		query.UnreferencedMilliseconds = s.listMarkAges(refs, kind == queryOffer)
	}
	s.mutex.Lock()
	if p.queryCount++; p.answers == nil {
		p.answers = make(map[uint64]chan *wire.AttachmentAnswer)
	}
	query.Number, query.HasAttachments, p.isToldOfFiles, p.answers[p.queryCount] = p.queryCount, s.hasFiles, s.hasFiles, answers
	s.mutex.Unlock()
	p.config.Send(query)
	select {
	case answer := <-answers:
		if len(answer.StoredBits) != len(refs) || len(answer.ReplicatedBits) != len(refs) {
			return nil, fmt.Errorf("peer has answered for %d of %d attachments", len(answer.StoredBits), len(refs))
		}
		return answer, nil
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// splitStored asks the peer about any number of files. With queryOnTwoRelays, a file is absent unless a second relay has it too.
func (p *Peer) splitStored(ctx context.Context, refs []files.Ref, kind queryKind) (stored, absent []files.Ref, err error) {
	for batch := range slices.Chunk(refs, wire.MaxAttachmentCount) {
		answer, err := p.query(ctx, batch, kind)
		if err != nil {
			return nil, nil, err
		}
		for i, ref := range batch {
			if answer.StoredBits[i] && (kind != queryOnTwoRelays || i < len(answer.SecondRelayBits) && answer.SecondRelayBits[i]) {
				stored = append(stored, ref)
			} else {
				absent = append(absent, ref)
			}
		}
	}
	return stored, absent, nil
}

func (p *Peer) answerQueries() {
	s := p.service
	s.mutex.Lock()
	pending := p.pending
	p.pending = nil
	s.mutex.Unlock()
	for _, query := range pending {
		p.config.Send(p.makeAnswer(query))
	}
}

func (p *Peer) makeAnswer(query *wire.AttachmentQuery) *wire.AttachmentAnswer {
	s := p.service
	answer := &wire.AttachmentAnswer{Number: query.Number, IsSoleRelay: s.config.IsRelay && s.isSoleRelay()}
	takesFiles, isReady := s.config.IsRelay && !p.config.IsReadOnly, s.host.IsReady()
	takesOffer := takesFiles && query.IsOffer
	markAges := make([]time.Duration, len(query.Files))
	for i := 0; i < len(query.UnreferencedMilliseconds) && takesFiles && p.config.IsRelay; i++ {
		markAges[i] = s.convertMarkAge(files.Ref{ID: query.Files[i].ID}, query.UnreferencedMilliseconds[i])
	}
	isExpired := func(markAge time.Duration) bool { return markAge >= s.getRetention() }
	// The missing files then include those of the blocks that the peer has just uploaded.
	// A reader gets that answer too: one that is leaving downloads nothing, and so cannot learn of a deletion by itself.
	knowsMissing := query.HasAttachments && (s.config.IsRelay && query.IsOfCache && s.waitForPass(p.ctx) == nil ||
		isReady && slices.ContainsFunc(markAges, isExpired) && s.waitForPassBriefly(p.ctx))
	var stored, absent []files.Ref
	for i, file := range query.Files {
		ref, markAge := files.Ref{ID: file.ID, Size: int64(file.Size)}, markAges[i]
		// The lock keeps a collection from removing an offered file after this answer.
		s.placement.RLock()
		s.mutex.Lock()
		if p.watch(ref); takesOffer && !query.IsOfCache && markAge == 0 {
			s.collector.unmark(ref)
		}
		pin := s.pins[ref]
		if pin != nil && s.config.IsRelay {
			pin.isNeeded = true // The peer relies on the answer, also if a local write of the same content then fails.
		}
		// A tablet uploads a pinned file to one relay, from which the others get it.
		isWithheld := pin != nil && !s.config.IsRelay && p.config.IsRelay && s.uploadRelayName != "" && s.uploadRelayName != p.config.Name
		isMissing := s.record.contains(ref)
		isUnneeded := knowsMissing && !isMissing && (query.IsOfCache || isExpired(markAge))
		s.mutex.Unlock()
		store := s.findStore(ref)
		s.placement.RUnlock()
		isStored := store != nil && !isWithheld || isUnneeded && !s.isDamaged(ref)
		// A restored relay may have unpinned the file for a relay that is gone.
		answer.StoredBits, answer.ReplicatedBits = append(answer.StoredBits, isStored), append(answer.ReplicatedBits, store == s.unpinned && isReady)
		switch {
		case store != nil:
			stored = append(stored, ref)
		case isStored:
		case markAge > 0 && !isMissing && !isExpired(markAge):
			s.adoptMark(ref, markAge)
			absent = append(absent, ref)
		case takesOffer:
			absent = append(absent, ref)
		}
	}
	if takesOffer && p.isHolder() {
		s.unpin(stored...)
	}
	if query.AsksForSecondRelay && s.config.IsRelay {
		others := slices.DeleteFunc(s.listHolders(), func(other *Peer) bool { return other.config.Name == p.config.Name })
		// A stalled relay outlasts the timeout of the peer, so the next query must not begin with the same one.
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		unconfirmed := listAbsentOn(p.ctx, others, slices.Clone(stored), 1, queryOffer)
		for i, file := range query.Files {
			isConfirmed := answer.StoredBits[i] && !slices.Contains(unconfirmed, files.Ref{ID: file.ID, Size: int64(file.Size)})
			answer.SecondRelayBits = append(answer.SecondRelayBits, isConfirmed)
		}
	}
	if takesOffer && len(absent) > 0 {
		answer.IsDiskFull = s.admitDownload(absent[0].Size) != nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.awaitsReadiness = p.awaitsReadiness || !isReady && len(stored) > 0 && !p.config.IsRelay
	answer.HasAttachments = s.hasFiles
	p.acceptOffer(absent)
	return answer
}

// watch needs the mutex.
func (p *Peer) watch(ref files.Ref) {
	if p.config.IsRelay {
		return
	}
	if p.watched == nil || len(p.watched) >= maxWatchedFiles {
		p.watched = make(map[files.Ref]bool)
	}
	p.watched[ref] = true
}

// reportChange needs the mutex.
func (s *Service) reportChange(ref files.Ref) {
	for _, p := range s.peers {
		if p.watched[ref] {
			delete(p.watched, ref)
			p.sendChange()
		}
	}
}

// reportReadiness runs on a node that is ready.
func (s *Service) reportReadiness() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.peers {
		if p.awaitsReadiness {
			p.awaitsReadiness = false
			p.sendChange()
		}
	}
}

// sendChange needs the mutex.
func (p *Peer) sendChange() {
	p.service.startTask(&p.changeTask, func() { p.config.Send(&wire.AttachmentChange{}) })
}
