package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// The outbox names, by dot, the blocks of this device that no relay has confirmed. The frontier holds it, so it changes
// atomically with the log. It must also outlive the index and any one record, so a salvage joins every other trace of it:
// the outbox file of the last checkpoint, the local records since, their headers if they are destroyed, and the later records that name them.

// FindOwnEntry returns the entry of writer if it is one of this device, from the outbox or, after its eviction, from the index.
// A clone's branch may arrive any number of writers later, and only the author can tell it from its own.
func (s *Store) FindOwnEntry(writer block.Writer) (entry OutboxEntry, found bool, err error) {
	return s.findOwnEntryIn(s.View().Replication.Outbox, writer)
}

func (s *Store) findOwnEntryIn(outbox Outbox, writer block.Writer) (entry OutboxEntry, found bool, err error) {
	if entry, found = outbox.Find(writer); found {
		return entry, true, nil
	}
	value, err := s.state.GetLatest(keyspace.MakeEvictedEntryKey(writer))
	if value != nil {
		entry, found = frontier.ReadOutbox(codec.NewReader(value)).Find(writer)
	}
	return entry, found, err
}

// CountSalvagedWrites returns the unconfirmed local writes that replication.CountUnreplicated omits, since they are not merged after a salvage.
func (s *Store) CountSalvagedWrites(replication *Replication) uint64 {
	if !s.HasOrphans() {
		return 0
	}
	return replication.CountUnconfirmed() - replication.CountUnreplicated() + s.dotlessOrphanCount.Load()
}

// isGivenUp reports whether the block with dot was carried or reported as destroyed, also if outbox has evicted its writer.
// It joins the error of a failed lookup with *lookupError.
func (s *Store) isGivenUp(outbox Outbox, dot block.Dot, lookupError *error) bool {
	entry, _, err := s.findOwnEntryIn(outbox, dot.Writer)
	*lookupError = errors.Join(*lookupError, err)
	return Outbox{entry}.IsGivenUp(dot)
}

// commitOutbox joins entries with the outbox. The caller holds commitMutex.
func (s *Store) commitOutbox(entries ...OutboxEntry) error {
	return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{frontier.Outbox(entries).MakeMutation()}}, nil)
}

// repeatLastWrite makes record name the last durable local block, unless an earlier record has done so or record has a later
// block of that writer. It returns the next value of repeatedLast. The caller holds commitMutex.
func (s *Store) repeatLastWrite(record *mergelog.Record) block.Ref {
	outbox := s.View().Replication.Outbox
	if len(outbox) == 0 {
		return s.repeatedLast
	}
	entry := outbox[len(outbox)-1]
	isContinued := record.IsLocal && record.Merged != nil && record.Merged.GetBlockLink(0).Dot.Writer == entry.GetWriter()
	if entry.Last == s.repeatedLast || entry.IsConfirmed(false) || isContinued {
		return s.repeatedLast
	}
	record.Mutations = append(record.Mutations, frontier.Outbox{entry}.MakeMutation())
	return entry.Last
}

// saveOutbox writes the outbox file, before a checkpoint or a salvage removes the records that it stands for.
// The caller holds checkpointMutex.
func (s *Store) saveOutbox() {
	outbox := s.View().Replication.Outbox
	content := encodeOutboxFile(outbox)
	if len(outbox) == 0 || bytes.Equal(content, s.copies.savedOutbox) {
		return
	}
	// A full disk must not fail the checkpoint. A salvage also finds the unreplicated blocks through their copy files.
	if fileutil.WriteFile(s.options.FS, s.directory.Join(layout.OutboxFileName), content) == nil {
		s.copies.savedOutbox = content
	}
}

func encodeOutboxFile(entries Outbox) []byte {
	var outbox Outbox
	for _, entry := range entries {
		outbox = append(outbox, entry.WithoutPositions())
	}
	return appendChecksum(outbox.Append(nil))
}

// decodeOutboxFile returns no entries if content is damaged.
func decodeOutboxFile(content []byte) Outbox {
	return frontier.ReadOutbox(codec.NewReader(stripChecksum(content)))
}

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// stripChecksum reverses appendChecksum, and returns nil if content is damaged.
func stripChecksum(content []byte) []byte {
	end := len(content) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(content[end:]) != crc32.ChecksumIEEE(content[:end]) {
		return nil
	}
	return content[:end]
}

// SaveOutbox names the durable local writes outside the log, so that the next Open notices if their whole segment is gone.
func (s *Store) SaveOutbox() {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.saveOutbox()
}

// readOutboxFile returns no entries if the file is absent or damaged. isUnreadable says that it has a bad sector.
func (s *Store) readOutboxFile() (outbox frontier.Outbox, isUnreadable bool, err error) {
	content, err := fileutil.ReadFile(s.retryFS, s.directory.Join(layout.OutboxFileName))
	if isUnreadable = fileutil.IsUnreadable(err); err != nil && !errors.Is(err, fs.ErrNotExist) && !isUnreadable {
		return nil, false, err
	}
	outbox = decodeOutboxFile(content)
	return outbox, isUnreadable && outbox == nil, nil
}

// restoreOutbox starts the salvage of the outbox with its file and with inheritedOutbox. isUnknown says that neither is available.
func (s *Store) restoreOutbox() (isUnknown bool, err error) {
	saved, isUnreadable, err := s.readOutboxFile()
	if err != nil {
		return false, err
	}
	return isUnreadable && len(s.inheritedOutbox) == 0, s.salvageOutbox(saved.Join(s.inheritedOutbox...))
}

// restoreMissingEntries takes the entries from the outbox file and from lastWriteFile whose unconfirmed blocks the log lacks.
// A log without its last records has no other trace of them. It then counts as salvaged, since those blocks were visible.
func (s *Store) restoreMissingEntries(ctx context.Context) error {
	saved, _, err := s.readOutboxFile()
	last, lastError := s.readLastWrite()
	if err = errors.Join(err, lastError, s.loadRefutations()); err != nil {
		return err
	}
	var missing []OutboxEntry
	for _, entry := range saved.Join(last...) {
		if entry.GetWriter() == 0 || entry.IsConfirmed(false) {
			continue
		}
		known, _, err := s.FindOwnEntry(entry.GetWriter())
		if err != nil {
			return err
		}
		if known.Last.Dot.Sequence < entry.Last.Dot.Sequence && !known.IsTruncated {
			missing = append(missing, entry)
		}
	}
	if len(missing) > 0 && !s.IsRebuilt() {
		if err = s.rebuild.Require(recovery.PhaseIngest); err == nil {
			err = s.ingestSalvage(ctx)
		}
		if err != nil {
			return err
		}
	}
	if err = errors.Join(s.salvageOutbox(missing), s.Sync()); err == nil && len(last) > 0 {
		s.clearLastWrite()
	}
	return err
}

// salvageOutbox joins entries of an earlier log with the outbox.
func (s *Store) salvageOutbox(entries []OutboxEntry) error {
	return s.withCommitLock(func() error {
		var changed []OutboxEntry
		for _, entry := range entries {
			entry = entry.WithoutPositions()
			known, found := s.frontier.Replication.Outbox.Find(entry.GetWriter())
			if !found {
				// An evicted writer must not return without its truncation.
				evicted, _, err := s.findOwnEntryIn(nil, entry.GetWriter())
				if err != nil {
					return err
				}
				if evicted.IsTruncated {
					continue
				}
			}
			if !found || known.Join(entry) != known {
				changed = append(changed, entry)
			}
		}
		if len(changed) == 0 {
			return nil
		}
		return s.commitOutbox(changed...)
	})
}

// findOutboxEntries returns what a salvaged record says about the outbox.
func (s *Store) findOutboxEntries(record *mergelog.Record, file salvagedFile) (entries []OutboxEntry) {
	if record.DamagedPack != nil {
		return s.findContinuedEntries(record.DamagedPack, file.forkedWriters)
	}
	hasUnreplicated := record.IsLocal || record.Merged != nil && len(file.copied) > 0 && record.Merged.Range().End > file.copied[0].First
	for _, mutation := range record.Mutations {
		hasUnreplicated = hasUnreplicated || mutation.Key == keyspace.LocalRanges
		if mutation.Key == keyspace.Outbox {
			entries = append(entries, frontier.ReadOutbox(codec.NewReader(mutation.Value))...)
		}
	}
	if !hasUnreplicated && record.Merged != nil && file.records.IsPackFile {
		return append(entries, s.findContinuedEntries(record.Merged, file.forkedWriters)...)
	}
	if !hasUnreplicated || record.Merged == nil {
		return entries
	}
	var own []block.Ref
	for i := range record.Merged.Blocks {
		if record.IsLocal || s.isOwn(&record.Merged.Blocks[i]) {
			own = append(own, record.Merged.GetBlockLink(i).Ref())
		}
	}
	return append(entries, listOutboxEntries(own)...)
}

// findContinuedEntries returns entries for the blocks of repacked that continue a writer of the outbox, and updates forkedWriters.
// A repack drops Record.IsLocal, so the segments alone may give an evicted writer an entry whose Last is not its last block.
func (s *Store) findContinuedEntries(repacked *LogPack, forkedWriters map[block.Writer]bool) []OutboxEntry {
	s.mutex.RLock()
	outbox := s.frontier.Replication.Outbox
	s.mutex.RUnlock()
	var own []block.Ref
	for i, dot := range repacked.Dots[repacked.ExternalCount:] {
		switch entry, found := outbox.Find(dot.Writer); {
		case !found || dot.IsLegacy() || entry.IsTruncated || forkedWriters[dot.Writer]:
		case dot == entry.Last.Dot:
			forkedWriters[dot.Writer] = repacked.GetBlockLink(i).Ref() != entry.Last
		case dot.Sequence > entry.Last.Dot.Sequence:
			own = append(own, repacked.GetBlockLink(i).Ref())
		}
	}
	return listOutboxEntries(own)
}

// listOutboxEntries returns unconfirmed entries that include the blocks of own.
func listOutboxEntries(own []block.Ref) (entries []OutboxEntry) {
	for _, ref := range own {
		if ref.Dot.IsLegacy() {
			ref = block.Ref{}
		}
		entries = append(entries, OutboxEntry{Last: ref})
	}
	slices.Reverse(entries)
	entries = slices.CompactFunc(entries, func(a, b OutboxEntry) bool { return a.GetWriter() == b.GetWriter() })
	slices.Reverse(entries)
	return entries
}

// isOwn also recognises the blocks of the outbox that this device has written under an earlier name.
func (s *Store) isOwn(content *block.Block) bool {
	return s.isOwnIn(s.View().Replication.Outbox, content)
}

// isOwnIn is isOwn with outbox in place of that of the open store.
func (s *Store) isOwnIn(outbox Outbox, content *block.Block) bool {
	if content.IsJoin() {
		return false
	}
	entry, _ := outbox.Find(content.Dot.Writer)
	return string(content.Author) == s.options.Author || !content.Dot.IsLegacy() && content.Dot.Sequence <= entry.Last.Dot.Sequence
}

// markUnlistedBlocks adds this device's salvaged blocks in record to the outbox if that cannot recognise them by dot:
// those of format 1, and the orphans of a store of format 2. It reports whether there are any.
func (s *Store) markUnlistedBlocks(record *mergelog.Record) bool {
	outbox := s.frontier.Replication.Outbox
	if _, hasLegacy := outbox.Find(0); !hasLegacy && !s.HasOrphans() {
		return false
	}
	isUnlisted := func(dot block.Dot) bool {
		_, isListed := outbox.Find(dot.Writer)
		return dot.IsLegacy() || !isListed && s.HasOrphans()
	}
	var ranges []Range
	for i := range record.Merged.Blocks {
		position := record.Merged.First + uint64(i)
		switch last := len(ranges) - 1; {
		case !s.isOwn(&record.Merged.Blocks[i]) || !isUnlisted(record.Merged.GetBlockLink(i).Dot):
		case last >= 0 && ranges[last].End == position:
			ranges[last].End++
		default:
			ranges = append(ranges, Range{First: position, End: position + 1})
		}
	}
	if len(ranges) > 0 {
		record.Mutations = append(record.Mutations, frontier.MakeLocalMutation(ranges))
	}
	return len(ranges) > 0
}

// hasUnconfirmedWrite reports whether p has a block of the outbox that no peer has confirmed. The caller holds commitMutex.
func (s *Store) hasUnconfirmedWrite(p *LogPack) bool {
	return slices.ContainsFunc(s.frontier.Replication.Outbox, func(entry OutboxEntry) bool {
		return entry.GetWriter() != 0 && !entry.IsConfirmed(false) && slices.ContainsFunc(p.Dots[p.ExternalCount:], func(dot block.Dot) bool {
			return dot.Writer == entry.GetWriter() && dot.Sequence > entry.Peer.Count
		})
	})
}
