package migration

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

const (
	// maxUnjoinedRanges is the number of ranges from which the earlier formats joined the oldest ones.
	maxUnjoinedRanges = 4096
	// Format 3 has repeated its outbox in the first file, and each writer's last row in a sector of the second.
	outboxFileName, lastWriteFileName = "OUTBOX", "LASTWRITE"
	lastWriteSectorBytes              = 512
	// Format 3 has recorded its withdrawals of confirmations under these keys too.
	withdrawnCountKey, withdrawnRangesKey = "ae", "an"
)

// ListOwnWrites returns the arguments of journal.Adopt. It precedes Run, and any local write.
func (m *Migration) ListOwnWrites(ctx context.Context) (runs []journal.Run, confirmations []journal.Confirmation, err error) {
	earlier := m.Store.GetFrontier().Earlier
	// Format 3 has moved the rows of old confirmed writers to the index.
	evicted := make(map[block.Writer]uint64)
	if err := m.Index.Visit([]byte(keyspace.EvictedRow), func(_, value []byte) error {
		for _, row := range frontier.DecodeOutbox(value) {
			evicted[row.Last.Dot.Writer] = row.Last.Dot.Sequence
		}
		return nil
	}); err != nil {
		return nil, nil, err
	}
	// The files also name the last writes if the log has lost them, or if the store is retired.
	if err := m.joinOutboxFiles(&earlier, evicted); err != nil {
		return nil, nil, err
	}
	rows, err := m.completeOutbox(ctx, &earlier, evicted)
	if len(rows) == 0 || err != nil {
		return nil, nil, err
	}
	var number uint64
	for writer, count := range evicted {
		if findRow(rows, writer) < 0 {
			number += count
		}
	}
	peer, relay := journal.Confirmation{Number: number}, journal.Confirmation{Peer: journal.Peer{IsRelay: true}, Number: number}
	extend := func(confirmed *journal.Confirmation, run journal.Run, next frontier.OutboxConfirmation) {
		if confirmed.Number == run.Base && next.Count > 0 {
			confirmed.Name, confirmed.Number = next.Holder, min(run.Base+next.Count, run.GetEnd())
		}
	}
	for _, row := range rows {
		run := journal.Run{Last: row.Last, Base: number}
		extend(&peer, run, row.Peer)
		extend(&relay, run, row.Relay)
		runs, number = append(runs, run), run.GetEnd()
	}
	if relay.Number > runs[0].Base {
		confirmations = append(confirmations, relay)
	}
	if peer.Number > relay.Number {
		confirmations = append(confirmations, peer)
	}
	return runs, confirmations, nil
}

// HasOutboxFile reports whether the directory is of format 3, and its device has written a block.
func (m *Migration) HasOutboxFile() bool {
	hasFile, _ := m.Directory.Contains(outboxFileName) // The caller then counts more blocks as unreplicated.
	return hasFile
}

// joinOutboxFiles adds the rows of the two files to earlier, except those that format 3 has evicted or confirmed since. It ignores damaged ones.
func (m *Migration) joinOutboxFiles(earlier *frontier.EarlierWrites, evicted map[block.Writer]uint64) error {
	earlier.Outbox = slices.Clone(earlier.Outbox)
	hasIndexedRows := len(earlier.Outbox) > 0
	for _, name := range []string{outboxFileName, lastWriteFileName} {
		content, err := fileutil.ReadFile(m.Directory.FS, m.Directory.Join(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !fileutil.IsUnreadable(err) {
			return err
		}
		records := [][]byte{content}
		if name == lastWriteFileName {
			records = nil
			for sector := range slices.Chunk(content, lastWriteSectorBytes) {
				records = append(records, codec.NewReader(sector).Bytes())
			}
		}
		for _, record := range records {
			end := len(record) - crc32.Size
			if end < 0 || binary.BigEndian.Uint32(record[end:]) != crc32.ChecksumIEEE(record[:end]) {
				continue
			}
			for _, row := range frontier.DecodeOutbox(record[:end]) {
				if writer := row.Last.Dot.Writer; writer != 0 && evicted[writer] == 0 && (!hasIndexedRows || row.Peer.Count < row.Last.Dot.Sequence) {
					earlier.JoinRow(row)
				}
			}
		}
	}
	return nil
}

func findRow(rows []frontier.OutboxRow, writer block.Writer) int {
	return slices.IndexFunc(rows, func(row frontier.OutboxRow) bool { return row.Last.Dot.Writer == writer })
}

// completeOutbox returns a row for each writer of this device that is not evicted, oldest first. The log supplies those that
// the outbox lacks: of format 2, which has none, and of the records after the last checkpoint.
func (m *Migration) completeOutbox(ctx context.Context, earlier *frontier.EarlierWrites, evicted map[block.Writer]uint64) ([]frontier.OutboxRow, error) {
	positions := mergelog.Range{End: earlier.GetEnd()}
	// No count can be verified without the ID of the last block.
	rows := slices.DeleteFunc(slices.Clone(earlier.Outbox), func(row frontier.OutboxRow) bool { return row.Last.ID == block.ID{} || row.Last.Dot.Sequence == 0 })
	var unlisted []frontier.OutboxRow
	err := m.visitPacks(ctx, positions, mergelog.DecodeKeys, func(source *mergelog.Pack, visited mergelog.Range) error {
		for position := visited.First; position < visited.End; position++ {
			blockIndex := int(position - source.First)
			ref, content := source.GetBlockLink(blockIndex).Ref(), &source.Blocks[blockIndex]
			hasOwnAuthor := len(content.Author) > 0 && string(content.Author) == m.Author
			// The oldest range may have been joined with others, and then includes the blocks of other devices.
			isLocal := earlier.Contains(position) && (hasOwnAuthor || len(earlier.Ranges) < maxUnjoinedRanges || position >= earlier.Ranges[0].End)
			if ref.Dot.IsLegacy() || !isLocal && (position >= earlier.PeerEnd || !hasOwnAuthor && position+1 != earlier.PeerEnd) {
				continue
			}
			if index := findRow(rows, ref.Dot.Writer); index >= 0 {
				if row := &rows[index]; isLocal && !row.IsTruncated && ref.Dot.Sequence > row.Last.Dot.Sequence {
					row.Last = ref
				}
				rows, unlisted = slices.Insert(rows, index, unlisted...), nil
				continue
			}
			if findRow(earlier.Outbox, ref.Dot.Writer) >= 0 || evicted[ref.Dot.Writer] > 0 {
				continue
			}
			index := findRow(unlisted, ref.Dot.Writer)
			if index < 0 {
				confirmed := frontier.OutboxConfirmation{Count: ref.Dot.Sequence - 1}
				index, unlisted = len(unlisted), append(unlisted, frontier.OutboxRow{Peer: confirmed})
				if earlier.RelayEnd > 0 {
					unlisted[index].Relay = confirmed
				}
			}
			row := &unlisted[index]
			if row.Last = ref; position < earlier.PeerEnd {
				row.Peer.Count = ref.Dot.Sequence
			}
			if position < earlier.RelayEnd {
				row.Relay.Count = ref.Dot.Sequence
			}
		}
		return nil
	})
	return append(rows, unlisted...), err
}
