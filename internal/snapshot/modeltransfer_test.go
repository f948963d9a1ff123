package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store"
)

// transfer is a member's download.
type transfer struct {
	download *Download
	// sender, a pin of peer, served the last connection.
	peer   *member
	sender *sender
	// hasFilledDisk lets an installation that began before fail once.
	hasFilledDisk bool
	// received has the versions of each key that every target has contained since they arrived.
	received map[string][]store.SnapshotVersion
}

func (m *model) resumeTransfer(r *member) {
	d, err := Resume(r.getFS(), downloadDirectory, r.Store)
	if !errors.Is(err, fs.ErrNotExist) {
		requireNoError(m.t, err)
		r.transfer = &transfer{download: d, received: make(map[string][]store.SnapshotVersion)}
	}
}

// advanceTransfer runs one short connection, at times with a full disk or a power loss.
func (m *model) advanceTransfer(r, peer *member) {
	if peer.View().End == 0 {
		return
	}
	c := m.connect(r, peer, m.random.IntN(2) == 0)
	if m.hasInflation && m.random.IntN(6) == 0 {
		m.logf("the context is inflated")
		c.inflateContext(1 + m.random.Uint64N(5))
	}
	c.remainingChunks = []int{1, 3, 10, math.MaxInt}[m.random.IntN(4)]
	messageCount := m.random.IntN(40)
	c.onMessage = func(int) error {
		if messageCount--; messageCount < 0 {
			return errDisconnected
		}
		return nil
	}
	switch fault := m.random.IntN(12); fault {
	case 0:
		m.logf("the disk of %s fills up", r.name)
		r.disk.untilFull.Store(1 + m.random.Int64N(80))
	case 1:
		m.logf("%s will lose power", r.name)
		r.disk.untilPowerLoss.Store(1 + m.random.Int64N(80))
	}
	before := diskImage{observation: r.observation}
	_ = m.runConnection(r, c) // It has checked the error.
	if before.fs = r.disk.image.Load(); before.fs != nil {
		r.installing = m.findViewHistory(c.pin.View)
		m.restart(r, &before)
	}
}

// pruneDuringTransfer lets a member write and prune between two connections of one exclusive download, so that its pruned prefix
// can end after the Stamp of the new hole. A third member receives those writes, and may then send its own state.
func (m *model) pruneDuringTransfer() {
	order := m.random.Perm(len(m.members))
	r, peer, third := m.members[order[0]], m.members[order[1]], m.members[order[2]]
	// The search for a base steps back by 256 positions, and so passes over a shorter hole.
	if m.write(peer, []int{1, 4, 300}[m.random.IntN(3)]); peer.View().End == 0 {
		return
	}
	runExclusively := func(chunkCount int) error {
		c := m.connect(r, peer, true)
		c.isExclusive, c.remainingChunks = true, chunkCount
		return m.runConnection(r, c)
	}
	if err := runExclusively(1 + m.random.IntN(2)); !errors.Is(err, errDisconnected) {
		return
	}
	for range 1 + m.random.IntN(2) {
		if m.write(r, 1+m.random.IntN(4)); m.hasPurges && m.random.IntN(4) == 0 {
			m.purge(r)
			m.collectMarkers(r)
		}
		if m.random.IntN(4) > 0 {
			m.sync(third, r)
			m.confirmWrites(r, third)
		}
		m.prune(r)
	}
	if runExclusively(math.MaxInt) == nil && third.View().End > 0 {
		m.write(third, 1+m.random.IntN(4))
		m.finishTransfer(r, third)
	}
}

// confirmWrites records which writers of r have their last block merged at peer. The search for a base stops at the first unconfirmed write.
func (m *model) confirmWrites(r, peer *member) {
	var counts []journal.Count
	for _, run := range r.GetJournal().ListRuns() {
		isMerged, err := peer.IsMerged(run.Last)
		if requireNoError(m.t, err); isMerged {
			counts = append(counts, journal.MakeCount(run.Last))
		}
	}
	_, err := r.Confirm(journal.Peer{Name: "relay", IsRelay: true}, counts)
	requireNoError(m.t, err)
}

// finishTransfer returns once r has installed or verified the state of peer.
func (m *model) finishTransfer(r, peer *member) {
	for range 3 {
		if m.runConnection(r, m.connect(r, peer, false)) == nil {
			return
		}
	}
	m.t.Fatalf("%s cannot finish a download from %s", r.name, peer.name)
}

func (m *model) connect(r, peer *member, prefersLastSender bool) *connection {
	t := r.transfer
	isReused := t != nil && prefersLastSender && t.peer != nil && slices.Contains(t.peer.senders, t.sender)
	var source *sender
	if isReused {
		peer, source = t.peer, t.sender
	} else {
		pin, err := peer.NewPin()
		requireNoError(m.t, err)
		source = &sender{peer.Store, pin, testChunkBytes}
		peer.senders = append(peer.senders, source)
	}
	hasHeads, err := r.AreMerged(store.ListRefs(source.pin.View.Heads))
	if requireNoError(m.t, err); t != nil && hasHeads != t.download.IsVerification() {
		requireNoError(m.t, t.download.Discard())
		t = nil
	}
	if t == nil {
		start := Start
		if hasHeads {
			start = StartVerification
		}
		d, err := start(r.getFS(), downloadDirectory, r.Store)
		requireNoError(m.t, err)
		t = &transfer{download: d, received: make(map[string][]store.SnapshotVersion)}
	}
	r.transfer, t.peer, t.sender = t, peer, source
	c := t.sender.connect(t.download)
	c.isExclusive, c.onChunk = m.random.IntN(2) == 0, func(chunk *Chunk) error { return m.checkChunk(t, chunk) }
	if m.hasJSON {
		c.isPlain = m.random.IntN(8) == 0
	}
	m.logf("%s takes state from %s: isReused %v, isExclusive %v, isVerification %v", r.name, peer.name, isReused, c.isExclusive, hasHeads)
	return c
}

// runConnection returns nil if it has installed the download.
func (m *model) runConnection(r *member, c *connection) error {
	target := m.findViewHistory(c.pin.View)
	maps.DeleteFunc(r.transfer.received, func(_ string, versions []store.SnapshotVersion) bool {
		return slices.ContainsFunc(versions, func(version store.SnapshotVersion) bool {
			return !slices.ContainsFunc(m.blocks, func(b *oracleBlock) bool { return b.Dot == version.Dot && target.contains(b) })
		})
	})
	err := c.run()
	if err == nil && m.random.IntN(4) == 0 && c.remainingChunks < 100 {
		err = errDisconnected
	}
	if err == nil {
		c.isExclusive = true
		err = c.runSteps()
	}
	isVerified := c.download.IsVerified()
	switch {
	case err == nil:
		r.installing = target
		var result store.InstallResult
		if result, err = installWithVerdicts(c.download, r.Store); !m.hasFalseCounts() && (result.HasRepaired || result.PeerDiffers || result.HasSkippedVersion) {
			m.t.Fatalf("Install of %s = %+v, expected no difference without a fault", r.name, result)
		}
	case errors.Is(err, errUnchanged):
		err = nil
	case m.random.IntN(4) > 0:
		err = errors.Join(err, c.download.Save())
	}
	m.logf("the connection ends with: %v", err)
	for _, p := range c.download.progress.Passes {
		m.logf("  pass %d has %d blocks, the base %d, and %d context entries", p.Number, p.Target.BlockCount, p.BaseEnd, p.ContextCount)
	}
	r.disk.untilFull.Store(0)
	r.disk.untilPowerLoss.Store(0)
	wasFull := r.disk.isFull.Swap(false)
	if wasFull {
		r.transfer.hasFilledDisk = true
		_, _ = r.Maintain() // It saves the index only after a sweep that needs that.
	}
	// An old pin fails once a version that it shows is both superseded and pruned.
	if errors.Is(err, store.ErrPruned) && c.pin.View.GetPrunedEnd() < c.source.View().GetPrunedEnd() {
		r.transfer.sender, err = nil, errDisconnected
	}
	// The syncer discards such a download. A filter of one branch of a hidden fork has covered a version of the other.
	lacksContent := errors.Is(err, store.ErrMissingContent) && m.hasFalseCounts()
	isExpected := lacksContent || errors.Is(err, errDisconnected) || errors.Is(err, errReopen) ||
		errors.Is(err, store.ErrSnapshotOutdated)
	if err != nil && !isExpected && (!r.transfer.hasFilledDisk || !errors.Is(err, syscall.ENOSPC)) {
		m.t.Fatal(err)
	}
	if err == nil || lacksContent {
		requireNoError(m.t, c.download.Discard())
		r.transfer = nil
	} else if wasFull {
		clear(r.transfer.received) // The last chunk may not have been stored.
	}
	m.check(r)
	if isVerified && err == nil {
		m.requireWinners(r, readWinners(m.t, c.pin))
	}
	if err == nil && !m.hasFalseCounts() && !r.merged.includes(target) {
		m.t.Fatalf("%s lacks blocks of the target that it has installed", r.name)
	}
	return err
}

// checkChunk requires that no key arrives twice with the same versions, unless it is listed.
func (m *model) checkChunk(t *transfer, chunk *Chunk) error {
	if m.hasFalseCounts() || chunk.Target != nil || t.download.request.Keys != nil || t.download.request.IsListing {
		return nil
	}
	keys := make(map[string][]store.SnapshotVersion)
	for _, version := range chunk.Versions {
		version.Content = nil
		keys[string(version.Key)] = append(keys[string(version.Key)], version)
	}
	// A new target discards the chunks of an unfinished key.
	if chunk.isPartial || t.download.progress.Partial.Size > 0 {
		maps.DeleteFunc(t.received, func(key string, _ []store.SnapshotVersion) bool { return keys[key] != nil })
		return nil
	}
	for key, versions := range keys {
		if slices.EqualFunc(versions, t.received[key], func(a, b store.SnapshotVersion) bool { return a.Version == b.Version }) && !t.isUndescribed(versions) {
			live, _ := t.sender.source.FindVersions([]byte(key))
			return fmt.Errorf("key %q arrived again without a change: the sender has %+v, and the request is %+v", key, live, t.download.request)
		}
	}
	maps.Copy(t.received, keys)
	return nil
}

// isUndescribed reports whether a filter cannot cover one of versions. An earlier target's count
// is unknown for a writer that has new blocks only here, and the sender may have pruned the base.
func (t *transfer) isUndescribed(versions []store.SnapshotVersion) bool {
	d := t.download
	index := slices.IndexFunc(d.progress.Ranges, func(r keyRange) bool { return r.contains(versions[0].Key) })
	return d.getPass().NeedsFilter && d.progress.Ranges[index].Pass != 0 && slices.ContainsFunc(versions, func(version store.SnapshotVersion) bool {
		entry, _ := d.findTargetEntry(d.findPass(d.progress.Ranges[index].Pass), version.Dot.Writer)
		mine, _ := d.destination.FindContextEntry(version.Dot.Writer)
		return entry.Count == 0 && mine.Count >= version.Dot.Sequence
	})
}

// inflateContext makes the sender count excessCount further blocks of each writer that it sends.
func (c *connection) inflateContext(excessCount uint64) {
	c.onChunk = func(chunk *Chunk) error {
		for i := 0; chunk.context != nil && i < len(chunk.context.entries); i++ {
			chunk.context.entries[i].Count += excessCount
		}
		return nil
	}
}
