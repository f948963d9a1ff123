package syncer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A tablet records each session in its row, and saves and sends its rows ahead of any block. So whoever
// has received a block also knows which tablets may hold it. Package readiness has the rules.

// rowDriver is guarded by Replica.mutex.
type rowDriver struct {
	remover readiness.Remover
	// endingCounts counts the ended sessions with each incarnation whose last blocks are not yet durable.
	endingCounts map[uint64]int
	// lateSessions are ended sessions that count as open in endingCounts, by incarnation.
	lateSessions map[uint64]lateDelivery
	// commits runs the work that needs durable blocks or rows.
	commits commitQueue
	// lastEndAt is when a session last ended.
	lastEndAt time.Time
	// hasUploadedJournal says that this run has sent blocks that it had not merged.
	hasUploadedJournal bool
}

// hasIncompleteHeads reports whether a session may have shared a block that the heads from its end lack. The heads at readiness replace those.
func (r *Replica) hasIncompleteHeads() bool {
	return r.rows.hasUploadedJournal && r.State() != StateReady
}

type rowSession struct {
	// maySendBlocks holds once a tablet has sent its entry for this session, and has the one of a peer that is a tablet too.
	maySendBlocks atomic.Bool
	// hasUnsavedRows says that a relay has yet to commit rows from the peer. Handle owns it.
	hasUnsavedRows bool
	// hasStaged says that the peer has delivered a block that was staged.
	hasStaged atomic.Bool

	// Replica.mutex guards the rest. exchange.Peer is set from the peer's hello on.
	exchange readiness.RowExchange
	// needsEntry says that either end has an incarnation for which the session has not been recorded.
	needsEntry bool
	// isStarted and hasReceived say that the first rows have been sent, and received.
	isStarted, hasReceived bool
	// sentIncarnationID is the one of this node that the peer knows.
	sentIncarnationID uint64
}

// exchangesRows is false between relays, which share rows with the device table.
func (s *Session) exchangesRows() bool { return !s.replica.config.IsRelay || !s.peer.IsRelay }

func (s *Session) getRowPeer() readiness.Peer {
	if s.peer.IsRelay {
		return readiness.Peer{Incarnation: s.rows.exchange.Peer, Role: readiness.RoleRelay}
	}
	return readiness.Peer{Incarnation: s.rows.exchange.Peer, Role: readiness.RoleHolder}
}

// recordIncarnation takes the peer's first incarnation on this session, or the one after a rollback. saveRecord must follow.
func (s *Session) recordIncarnation(incarnationID uint64) {
	previous := s.rows.exchange.Peer
	s.rows.exchange.Peer, s.rows.needsEntry = readiness.Incarnation{Name: s.peer.Name, ID: incarnationID}, s.exchangesRows()
	s.recordSessionEnd(previous)
}

// loadRows precedes the first saveRecord. A ready tablet without a valid record, as after an upgrade, may have shared blocks with any peer that it knows.
func (r *Replica) loadRows() {
	record, table, heads := &r.record.current, r.devices.table, store.ListRefs(r.store.View().Heads)
	r.record.isUrgent, record.RunID = true, uint64(uint32(r.config.RunID^r.config.RunID>>32))
	r.rows.endingCounts, r.rows.lateSessions = map[uint64]int{}, map[uint64]lateDelivery{}
	if late := r.findPendingDelivery(); r.config.IsRelay {
		record.SavedHeads = readiness.SavedHeads{}
		// A relay saves no sessions, so any peer with an entry may have delivered what is pending.
		for _, peerID := range table.GetRowSet().ListPeerIDs() {
			r.delaySessionEnd(peerID, late)
		}
	} else if late == 0 {
		record.SavedHeads.EndAllSessions(heads)
	} else {
		for _, peerID := range record.SavedHeads.ListOpenSessions() {
			r.delaySessionEnd(peerID, late)
		}
	}
	if r.adoptIncarnation() && !r.config.IsRelay && r.State() == StateReady {
		record.IsReady = true
		record.SavedHeads.SetDefault(heads)
		table.GetRowSet().Join(record.AddEntries(table.GetRowSet(), table.ListMetPeers()))
	}
}

// adoptIncarnation reports whether the machine has drawn a new one.
func (r *Replica) adoptIncarnation() bool {
	record, incarnationID := &r.record.current, r.readiness.machine.GetIncarnationID()
	if record.IncarnationID == incarnationID {
		return false
	}
	record.IncarnationID, record.SavedHeads, r.record.isUrgent = incarnationID, readiness.SavedHeads{}, true
	r.renewEntries()
	return true
}

// renewEntries makes the next saveRecord start each session anew.
func (r *Replica) renewEntries() {
	for _, s := range r.sessions {
		s.rows.needsEntry = s.rows.exchange.Peer.Name != "" && s.exchangesRows()
	}
}

// addEntries returns the sessions that need an entry, and the rows with those entries, for startExchanges.
func (r *Replica) addEntries() (sessions []*Session, ownRows readiness.DeviceRows) {
	var peers []readiness.Peer
	for _, s := range r.sessions {
		if s.rows.needsEntry {
			if s.rows.needsEntry, sessions = false, append(sessions, s); !s.isHolderReadOnly() {
				peers = append(peers, s.getRowPeer())
			}
		}
	}
	if len(sessions) == 0 || r.config.IsRelay {
		return sessions, ownRows
	}
	for _, peer := range peers {
		r.record.current.SavedHeads.OpenSession(peer.ID)
	}
	r.record.isUrgent = true
	return sessions, r.record.current.AddEntries(r.devices.table.GetRowSet(), peers)
}

// startExchanges follows the save of ownRows.
func (r *Replica) startExchanges(sessions []*Session, ownRows readiness.DeviceRows) {
	set := r.devices.table.GetRowSet()
	if len(ownRows.Rows) > 0 {
		set.Join(ownRows)
		r.renewRemovedEntries()
	}
	for _, s := range sessions {
		s.sendRows(s.rows.exchange.TakeAll(set), !r.config.IsRelay)
		s.rows.isStarted = true
	}
	if !r.config.IsRelay {
		r.sendChangedRows()
	}
	for _, s := range sessions {
		s.updateBlockGate()
	}
}

func (s *Session) updateBlockGate() {
	if s.rows.isStarted && !s.rows.needsEntry && (s.peer.IsRelay || s.rows.hasReceived) && !s.rows.maySendBlocks.Swap(true) {
		s.driver.Wake()
	}
}

// sendRows also tells the peer of a new incarnation. Without that, it sends an empty list only if isRequired.
func (s *Session) sendRows(list []readiness.DeviceRows, isRequired bool) {
	messages := wire.SplitRows(list)
	incarnationID := s.replica.record.current.IncarnationID
	if isNew := incarnationID != s.rows.sentIncarnationID; len(messages) == 0 && (isNew || isRequired) {
		messages = []*wire.Rows{{}}
	}
	for _, m := range messages {
		if incarnationID != s.rows.sentIncarnationID {
			m.IncarnationID, s.rows.sentIncarnationID = incarnationID, incarnationID
		}
		s.queue(m)
	}
}

// sendChangedRows must run on a tablet before it merges a block that has followed those rows.
func (r *Replica) sendChangedRows() {
	set := r.devices.table.GetRowSet()
	owners := set.TakeChanges()
	if len(owners) == 0 {
		return
	}
	for _, s := range r.sessions {
		if s.rows.isStarted && !s.hasFailed {
			if list := s.rows.exchange.TakeChanged(set, owners); len(list) > 0 {
				s.sendRows(list, false)
			}
		}
	}
	if !r.config.IsRelay && r.State() == StateReady {
		set.DropStored()
	}
}

// handleRows is followed by saveRecord on a tablet, and by saveReceivedRows on a relay.
func (s *Session) handleRows(m *wire.Rows) error {
	r := s.replica
	if m.IncarnationID != 0 {
		s.recordIncarnation(m.IncarnationID)
	}
	for _, rows := range m.Devices {
		if err := r.joinRows(rows); err != nil {
			return err
		}
		if !s.exchangesRows() {
			continue
		}
		s.rows.exchange.RecordReceived(rows)
		// The peer gets the joined rows if they are newer than its own.
		r.devices.table.GetRowSet().MarkChanged(rows.Owner)
		if r.config.IsRelay {
			s.rows.hasUnsavedRows = true
			r.devices.table.PublishRows(rows.Owner)
		} else if rows.Owner == s.peer.Name {
			r.addRelaysOfRows(rows)
		}
	}
	s.rows.hasReceived = true
	if !r.config.IsRelay {
		r.sendChangedRows()
		s.updateBlockGate()
	}
	if r.State() != StateReady {
		sendSignal(r.tickRequests)
	}
	return nil
}

func (r *Replica) joinRows(rows readiness.DeviceRows) error {
	set := r.devices.table.GetRowSet()
	if err := set.CheckCapacity(rows.Owner); err != nil {
		return err
	}
	if hasNewEntry := set.Join(rows); hasNewEntry && !rows.IsStored && !r.config.IsRelay {
		r.record.isUrgent = true
	}
	if rows.Owner != r.config.Name || r.config.IsRelay {
		return nil
	}
	if r.State() != StateReady {
		r.addRelaysOfRows(rows)
	}
	r.renewRemovedEntries()
	return nil
}

// renewRemovedEntries follows a change of this tablet's rows. An overflow, or the numbers of a clone of this process, may have removed the entry of an open session.
func (r *Replica) renewRemovedEntries() {
	record, rows := &r.record.current, r.devices.table.GetRowSet().GetRows(r.config.Name)
	if record.HasForeignNumbers(rows) || rows.HasOverflow() {
		for _, s := range r.sessions {
			s.rows.needsEntry = s.rows.needsEntry || s.rows.isStarted && !s.isHolderReadOnly() && !rows.HasEntry(record.IncarnationID, s.getRowPeer())
		}
	}
}

func (r *Replica) addRelaysOfRows(rows readiness.DeviceRows) {
	for _, name := range rows.ListRelays() {
		if !r.devices.revoked.forgotten[name] {
			r.devices.table.AddRelay(name)
		}
	}
}

// saveReceivedRows makes a relay commit the peer's rows, and send them to the other relays, before the blocks that follow them. It takes the mutex itself.
func (s *Session) saveReceivedRows() {
	if r := s.replica; s.rows.hasUnsavedRows {
		s.rows.hasUnsavedRows = r.saveDevices(r.store) != nil
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.publishRows()
	}
}

// endExchange runs once the session is removed.
func (s *Session) endExchange(now time.Time) {
	r := s.replica
	r.rows.lastEndAt = now
	s.recordSessionEnd(s.rows.exchange.Peer)
	r.rows.remover.ResetBackoff(now)
}

// recordSessionEnd takes the incarnation of a session that has delivered its last block, or the zero value.
// The session counts as open until the durable heads include all that it has delivered.
func (s *Session) recordSessionEnd(peer readiness.Incarnation) {
	if r := s.replica; peer.Name != "" {
		r.rows.endingCounts[peer.ID]++
		r.delaySessionEnd(peer.ID, s.findLateDelivery())
		r.finishSessionEnd(peer.ID)
	}
}

// finishSessionEnd takes back one of endingCounts once the blocks that are committed now are durable.
func (r *Replica) finishSessionEnd(peerID uint64) {
	r.rows.commits.add(r.store, func(view *store.View) {
		if r.rows.endingCounts[peerID]--; r.rows.endingCounts[peerID] > 0 {
			return
		}
		delete(r.rows.endingCounts, peerID)
		if !r.config.IsRelay && !slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.rows.exchange.Peer.Name != "" && s.rows.exchange.Peer.ID == peerID }) {
			r.record.current.SavedHeads.EndSession(peerID, store.ListRefs(view.Heads))
		}
	})
}

// checkRows is the periodic work.
func (r *Replica) checkRows(now time.Time) {
	r.endLateSessions()
	if r.sendChangedRows(); r.rows.remover.IsDue(now) && !r.hasIncompleteHeads() {
		r.requestRemovals(now, r.store.View())
	}
}

// listWitnesses returns the connected relays, the relay behind the upstream tablet, and the connected tablets.
func (r *Replica) listWitnesses() (sessions []*Session, witnesses []readiness.Witness) {
	add := func(s *Session, witness readiness.Witness) {
		if s.offer.hasAnnouncement && !s.hasFailed && !r.isRevoked(s.peer.Name) && len(s.queries.open) < maxOpenQueries/2 {
			sessions, witnesses = append(sessions, s), append(witnesses, witness)
		}
	}
	for _, s := range r.sessions {
		if s.peer.IsRelay {
			add(s, readiness.Witness{Name: s.peer.Name, IsRelay: true})
		}
	}
	if r.config.IsRelay {
		return sessions, witnesses
	}
	if r.upstream != nil && !r.upstream.peer.IsRelay && r.tree.ReachesRelay() {
		add(r.upstream, readiness.Witness{IsRelay: true})
	}
	for _, s := range r.sessions {
		if !s.peer.IsRelay && s.rows.maySendBlocks.Load() && !s.rows.needsEntry {
			add(s, readiness.Witness{Name: s.peer.Name})
		}
	}
	return sessions, witnesses
}

// requestRemovals asks one witness whether it has merged the heads of this node's ended sessions.
func (r *Replica) requestRemovals(now time.Time, view *store.View) {
	sessions, witnesses := r.listWitnesses()
	// A session counts for every incarnation of its peer until its hello.
	isOpen, isUnidentified := make(map[readiness.Incarnation]bool, len(r.sessions)), make(map[string]bool)
	for _, s := range r.sessions {
		if isOpen[s.rows.exchange.Peer] = true; !s.hasHello {
			isUnidentified[s.peer.Name] = true
		}
	}
	incarnationID, runID := r.record.current.IncarnationID, r.record.current.RunID
	index, removals := r.rows.remover.ChooseRemovals(r.devices.table.GetRowSet(), readiness.RemovalInput{
		Now: now, RowID: readiness.RowID{IncarnationID: incarnationID, RunID: runID}, IsReady: r.State() == StateReady, Witnesses: witnesses,
		SavedHeads: &r.record.current.SavedHeads, CurrentHeads: store.ListRefs(view.Heads),
		IsConnected: func(peer readiness.Incarnation) bool {
			return isOpen[peer] || isUnidentified[peer.Name] || r.rows.endingCounts[peer.ID] > 0
		},
	})
	if len(removals) == 0 {
		return
	}
	s, check := sessions[index], readiness.NewWitnessCheck(removals)
	recordMerged := func(now time.Time, heads []block.Ref) {
		entries := check.RecordMerged(heads)
		if len(entries) == 0 || incarnationID != r.record.current.IncarnationID {
			return
		}
		r.devices.table.GetRowSet().RemoveEntries(entries)
		for _, id := range entries {
			r.devices.table.PublishRows(id.Owner)
		}
		r.rows.remover.ResetBackoff(now)
	}
	// A long list must not use up a short connection. An equal digest says as much, and otherwise the list follows both catch-ups.
	if status := s.sender.Status(); len(check.ListHeads()) > maxQueriedHeads {
		if witnesses[index].Name != "" && s.offer.latest.Digest == view.Digest() && !s.offer.receivedAt.Before(r.rows.lastEndAt) {
			recordMerged(now, check.ListHeads())
			return
		}
		if phase := s.fetch.Phase(); status.IsActive && !status.IsFollowing || phase != schedule.PhaseIdle && phase != schedule.PhaseFollowing {
			return
		}
	}
	// The current heads descend from the saved ones, so they can replace a list that the connection would not carry.
	asked, maxCount := check.ListHeads(), s.sender.Size.GetRefLimit()
	isReplaced := len(asked) > maxCount
	if isReplaced {
		if asked = store.ListRefs(view.Heads); len(asked) > min(maxCount, wire.MaxQueryCount) || r.State() != StateReady {
			return
		}
	}
	for heads := range slices.Chunk(asked, wire.MaxQueryCount) {
		query := &wire.Query{Predicate: wire.PredicateMerged, Refs: heads}
		if witnesses[index].Name == "" {
			query.Predicate, query.HopLimit = wire.PredicateOnRelay, wire.MaxRouteLength
		}
		s.sendQuery(query, r.makeLockedHandler(func(now time.Time, answer *wire.Answer) {
			if isReplaced && answer.HoldsForAll() {
				recordMerged(now, check.ListHeads())
			} else {
				recordMerged(now, wire.SelectRefs(heads, answer.Bits))
			}
		}))
	}
}
