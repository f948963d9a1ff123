// Package frontier derives a replica's sync position from the records of its log: heads, staged tips, missing blocks and the positions of local writes.
package frontier

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/staging"
)

// PrefixHeadsInterval is the spacing of the recorded heads of log prefixes,
// which end a walk. A walk scans up to this many blocks more than it must.
const PrefixHeadsInterval = 256

// Frontier is a replica's whole sync position. Its size follows the width of the DAG. It has no lock.
//
// Stored blocks are the ancestors of Heads and of the tips of Staging, not passing through a missing block.
type Frontier struct {
	// End is the length of the log. CountOffset is the sum of the context less End.
	End         uint64
	CountOffset int64
	Genesis     block.Hash
	// Heads are in log order. The slice is replaced, never modified, since views share it.
	Heads   []Head
	Local   Local
	Earlier EarlierWrites
	History
	Fills Fills
	// DotlessEnd is a log position above every stored block with the zero dot. It is 0 only if the dataset has none.
	DotlessEnd uint64
	Purges     Purges
	Staging    *staging.Area
	// CorrectionCount counts the changes of the state that have left End as it was, or have removed a value or a conflict without adding an entry.
	CorrectionCount uint64
	// HasVersion1Horizon says that History was last stored by version 1 of the store.
	HasVersion1Horizon bool
	// holeHeads has the position of each head of a hole.
	holeHeads map[block.ID]uint64
}

// New returns the frontier of an empty store.
func New() *Frontier { return &Frontier{Staging: staging.NewArea()} }

// Apply advances f by one record, and returns the mutations that the index needs besides those of the record.
func (f *Frontier) Apply(record *mergelog.Record) (derived []mergelog.Mutation) {
	if record.Merged != nil {
		if slices.ContainsFunc(record.Merged.Dots[record.Merged.ExternalCount:], block.Dot.IsLegacy) {
			f.DotlessEnd = record.Merged.Range().End
			derived = append(derived, MakeDotlessMutation(f.DotlessEnd))
		}
		f.applyMerge(record.Merged)
		if record.IsLocal && record.PrecedesJournal {
			f.Earlier.addRange(record.Merged.Range())
		} else if record.IsLocal {
			f.Local.applyMerge(record.Merged)
		}
		if f.End/PrefixHeadsInterval > record.Merged.First/PrefixHeadsInterval {
			derived = append(derived, mergelog.Mutation{Key: MakePrefixHeadsKey(f.End), Value: EncodePrefixHeads(f.End, f.Heads)})
		}
		if claims := listClaims(record.Merged); len(claims) > 0 {
			f.AddPurges(claims)
			derived = append(derived, f.Purges.MakeMutation())
		}
	}
	for _, change := range record.Mutations {
		f.ApplyMutation(change)
	}
	return derived
}

// MakeCountOffsetMutation returns the mutation that stores Frontier.CountOffset.
func MakeCountOffsetMutation(offset int64) mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.CountOffset, Value: binary.AppendVarint(nil, offset)}
}

// MakeDotlessMutation returns the mutation that stores Frontier.DotlessEnd.
func MakeDotlessMutation(end uint64) mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.Dotless, Value: codec.AppendUints(nil, end)}
}

// MakePrefixHeadsKey returns the index key of the heads of the log prefix that ends near position.
func MakePrefixHeadsKey(position uint64) string {
	return keyspace.MakeNumberKey(keyspace.PrefixHeads, position/PrefixHeadsInterval)
}

// EncodePrefixHeads returns the value that DecodePrefixHeads reads.
func EncodePrefixHeads(end uint64, heads []Head) []byte {
	value := codec.AppendUints(nil, end, uint64(len(heads)))
	for _, head := range heads {
		value = codec.AppendUints(value, end-head.Position)
	}
	return value
}

// DecodePrefixHeads returns the end and the heads, as log positions, in the value of a result of MakePrefixHeadsKey.
func DecodePrefixHeads(value []byte) (end uint64, heads []uint64, err error) {
	reader := codec.NewReader(value)
	end = reader.Uint()
	heads = make([]uint64, reader.Count(reader.Len()))
	for i := range heads {
		heads[i] = end - reader.Uint()
	}
	return end, heads, reader.Finish()
}

func (f *Frontier) applyMerge(merged *mergelog.Pack) {
	if f.End == 0 {
		f.Genesis = merged.Hashes()[0]
	}
	parents := slices.Sorted(slices.Values(merged.ExternalPositions))
	heads := make([]Head, 0, len(f.Heads)+1)
	for _, head := range f.Heads {
		if _, isParent := slices.BinarySearch(parents, head.Position); !isParent {
			heads = append(heads, head)
		}
	}
	for i := range merged.Len() {
		if !merged.HasChild[merged.ExternalCount+i] {
			heads = append(heads, Head{Position: merged.First + uint64(i), Link: merged.GetBlockLink(i)})
		}
	}
	f.Heads, f.End = heads, merged.Range().End
}

// ApplyMutation mirrors the index keys that the frontier holds in memory.
func (f *Frontier) ApplyMutation(m mergelog.Mutation) {
	reader := codec.NewReader(m.Value)
	switch m.Key {
	case keyspace.History:
		f.readHistory(reader)
	case keyspace.CountOffset:
		f.CountOffset = reader.Int()
	case keyspace.Dotless:
		f.DotlessEnd = reader.Uint()
	case keyspace.Purges:
		f.Purges = ReadPurges(reader)
	case keyspace.Corrections:
		f.CorrectionCount = reader.Uint()
	case keyspace.ConfirmedEnds, keyspace.Outbox, keyspace.Holders, keyspace.LocalRanges:
		f.Earlier.applyMutation(m)
	default:
		if strings.HasPrefix(m.Key, keyspace.Fill) {
			f.Fills = f.Fills.apply(m)
		}
		f.Staging.Apply(m)
	}
}

// AppendCheckpoint appends the fields that no mutation carries.
func (f *Frontier) AppendCheckpoint(buffer []byte) []byte {
	buffer = codec.AppendUints(append(buffer, f.Genesis[:]...), f.End)
	buffer = codec.AppendUints(appendHeadHashes(buffer, f.Heads), uint64(len(f.Earlier.Ranges)))
	for _, positions := range f.Earlier.Ranges {
		buffer = codec.AppendUints(buffer, positions.First, positions.End)
	}
	buffer = append(appendHeadDots(buffer, f.Heads), 0, 0) // Formats 2 and 3 have a count and a list of blocks here.
	return f.Local.append(appendOutboxRows(codec.AppendUints(buffer, f.Earlier.PeerEnd, f.Earlier.RelayEnd), f.Earlier.Outbox))
}

// Load returns the frontier of a result of AppendCheckpoint, which is nil for an empty store, and of the keys in indexDB.
func Load(checkpoint []byte, indexDB *index.DB) (f *Frontier, err error) {
	f = New()
	if checkpoint != nil {
		reader := codec.NewReader(checkpoint)
		f.readCheckpoint(reader)
		err = reader.Finish()
	}
	for _, prefix := range []string{
		keyspace.CountOffset, keyspace.History, keyspace.Dotless, keyspace.Fill, keyspace.Purges, keyspace.ConfirmedEnds, keyspace.Staging,
		keyspace.Corrections, keyspace.Holders, string(keyspace.Missing), string(keyspace.StagedTip),
	} {
		if defect.IsEnabled(defect.UnlistedMissingBlock) && prefix == string(keyspace.Missing) {
			continue
		}
		// A checkpoint with an outbox includes the confirmations of store format 2, or their withdrawal.
		if prefix == keyspace.ConfirmedEnds && len(f.Earlier.Outbox) > 0 {
			continue
		}
		err = errors.Join(err, indexDB.Visit([]byte(prefix), func(key, value []byte) error {
			f.ApplyMutation(mergelog.Mutation{Key: string(key), Value: append([]byte{}, value...)}) // An empty value must not be nil.
			return nil
		}))
	}
	return f, err
}

func (f *Frontier) readCheckpoint(reader *codec.Reader) {
	reader.Fill(f.Genesis[:])
	f.End, f.Heads = reader.Uint(), readHeadHashes(reader)
	for range reader.Count(reader.Len()) {
		f.Earlier.Ranges = append(f.Earlier.Ranges, mergelog.Range{First: reader.Uint(), End: reader.Uint()})
	}
	if reader.Len() == 0 { // Version 1 ends here.
		return
	}
	readHeadDots(reader, f.Heads)
	_, _ = reader.Uint(), readRefs(reader)
	if reader.Len() > 0 { // Version 2 ends here.
		f.Earlier.PeerEnd, f.Earlier.RelayEnd, f.Earlier.Outbox = reader.Uint(), reader.Uint(), readOutboxRows(reader)
	}
	if reader.Len() > 0 { // Version 3 ends here.
		f.Local = readLocal(reader)
	}
}
