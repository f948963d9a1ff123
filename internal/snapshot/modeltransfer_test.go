package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	c.download.SetPolicy(Policy{AllowsInexact: m.hasOverrides && m.random.IntN(4) == 0})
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
	before := diskImage{merged: r.merged, delivered: r.delivered}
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
	policy := Policy{AllowsInexact: m.hasOverrides}
	runExclusively := func(chunkCount int) error {
		c := m.connect(r, peer, true)
		c.download.SetPolicy(policy)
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
			m.sync(third, r, policy)
			m.confirmWrites(r, third)
		}
		m.prune(r)
	}
	if runExclusively(math.MaxInt) == nil && third.View().End > 0 {
		m.write(third, 1+m.random.IntN(4))
		_ = m.finishTransfer(r, third, policy) // It has checked the error.
	}
}

// confirmWrites records which writers of r have their last block merged at peer. The search for a base stops at the first unconfirmed write.
func (m *model) confirmWrites(r, peer *member) {
	for _, entry := range r.View().Replication.Outbox {
		isMerged, err := peer.IsMerged(entry.Last)
		if requireNoError(m.t, err); isMerged {
			requireNoError(m.t, errors.Join(r.SaveConfirmation(store.ConfirmEntry(entry, true)), r.Sync()))
		}
	}
}

// finishTransfer returns nil once r has installed the state of peer, or the error of a refusal.
func (m *model) finishTransfer(r, peer *member, policy Policy) error {
	// Each side may know a fork that the other lacks, and their contexts may show another.
	for range 6 {
		c := m.connect(r, peer, false)
		c.download.SetPolicy(policy)
		if err := m.runConnection(r, c); err == nil || isRefusal(err) {
			return err
		}
	}
	m.t.Fatalf("%s cannot finish a download from %s", r.name, peer.name)
	return nil
}

func isRefusal(err error) bool {
	return errors.Is(err, store.ErrInexactMerge) || errors.Is(err, errNoAdoption)
}

func (m *model) connect(r, peer *member, prefersLastSender bool) *connection {
	if r.transfer == nil {
		d, err := Start(r.getFS(), downloadDirectory, r.Store)
		requireNoError(m.t, err)
		r.transfer = &transfer{download: d, received: make(map[string][]store.SnapshotVersion)}
	}
	t := r.transfer
	isReused := prefersLastSender && t.peer != nil && slices.Contains(t.peer.senders, t.sender)
	if isReused {
		peer = t.peer
	}
	if !isReused || !t.sender.pin.View.Forks.Includes(r.View().Forks) {
		requireNoError(m.t, errors.Join(peer.MarkForks(r.View().Forks), peer.Sync()))
		pin, err := peer.NewPin()
		requireNoError(m.t, err)
		t.peer, t.sender = peer, &sender{peer.Store, pin, NewCache(vfs.NewMem(), "cache", testChunkBytes)}
		peer.senders = append(peer.senders, t.sender)
	}
	c := t.sender.connect(t.download)
	c.isExclusive, c.onChunk = m.random.IntN(2) == 0, func(chunk *Chunk) error { return m.checkChunk(t, chunk) }
	if !m.sharesChunks {
		c.chunkBytes--
	}
	if m.hasEdits {
		c.isPlain = m.random.IntN(8) == 0
	}
	m.logf("%s takes state from %s: isReused %v, isExclusive %v", r.name, peer.name, isReused, c.isExclusive)
	return c
}

// runConnection returns nil if it has installed the download.
func (m *model) runConnection(r *member, c *connection) error {
	target := m.findViewHistory(c.pin.View)
	m.hasUsedOverride = m.hasUsedOverride || c.download.policy.AllowsInexact
	maps.DeleteFunc(r.transfer.received, func(_ string, versions []store.SnapshotVersion) bool {
		return slices.ContainsFunc(versions, func(version store.SnapshotVersion) bool {
			return !slices.ContainsFunc(m.blocks, func(b *oracleBlock) bool { return b.Dot == version.Dot && target.contains(b) })
		})
	})
	if !c.download.hasKeys() || r.downloaded == nil {
		r.downloaded = &blockSet{}
	}
	r.downloaded = r.downloaded.unite(target)
	for _, p := range c.download.progress.Passes {
		for _, head := range p.Target.Heads {
			r.downloaded = r.downloaded.unite(m.byHash[head.Hash].history)
		}
	}
	err := c.run()
	if err == nil && m.random.IntN(4) == 0 && c.remainingChunks < 100 {
		err = errDisconnected
	}
	if err == nil {
		c.isExclusive = true
		err = c.runSteps()
	}
	if err == nil {
		r.installing = target
		m.recordHiddenForks(r, r.merged)
		_, err = c.download.Install(context.Background())
	} else if m.random.IntN(4) > 0 {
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
	if errors.Is(err, store.ErrInexactMerge) && (!m.hasLegacy || len(r.View().Holes)+len(c.source.View().Holes) == 0) {
		m.t.Fatalf("%s refuses a merge, and neither side has format 1 blocks in a hole", r.name)
	}
	// The syncer discards such a download. A filter of one branch of a hidden fork has covered a version of the other.
	lacksContent := errors.Is(err, store.ErrMissingContent) && !r.View().Forks.Includes(m.hiddenForks)
	isExpected := isRefusal(err) || lacksContent || errors.Is(err, errDisconnected) || errors.Is(err, errReopen) ||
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
	if m.mayBeMisled(r) {
		target = target.subtract(m.findDoubtfulBlocks())
	}
	if err == nil && !r.merged.includes(target) {
		m.t.Fatalf("%s lacks blocks of the target that it has installed", r.name)
	}
	return err
}

// checkChunk requires that no key arrives twice with the same versions, unless it is listed.
func (m *model) checkChunk(t *transfer, chunk *Chunk) error {
	if m.sharesChunks || m.hasLegacy || m.hasClones || chunk.Target != nil || t.download.request.Keys != nil {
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
		if t.repeatsListing(versions[0].Key) {
			continue
		}
		if slices.EqualFunc(versions, t.received[key], func(a, b store.SnapshotVersion) bool { return a.Version == b.Version }) && !t.isUndescribed(versions) {
			live, _ := t.sender.source.FindVersions([]byte(key))
			return fmt.Errorf("key %q arrived again without a change: the sender has %+v, and the request is %+v", key, live, t.download.request)
		}
	}
	maps.Copy(t.received, keys)
	return nil
}

// repeatsListing reports whether the range of key is listed again, since its target and the current one differ in purges without a marker.
func (t *transfer) repeatsListing(key []byte) bool {
	d := t.download
	index := slices.IndexFunc(d.progress.Ranges, func(r keyRange) bool { return r.contains(key) })
	return d.request.IsListing && d.getPass().RepeatsListing[d.progress.Ranges[index].Pass]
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
