package staging

import (
	"errors"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// recordAddress is the number of a segment, and the index of a valid record in it.
type recordAddress struct{ segment, index uint64 }

// intactPacks reads the staged, kept and unplaced packs without an open index.
type intactPacks struct {
	log   mergelog.Files
	visit func(*pack.Pack) error
	// lastRecords has the last record of the log that sets or deletes each pack key, and states the last value of each keyspace.StagedState key.
	lastRecords map[string]recordAddress
	states      map[string][]byte
}

// VisitIntactPacks calls visit for the unmerged blocks of each staged, kept or unplaced pack in the intact table blocks of the index in tables,
// and in the segments of log. Damage can hide a pack, or the removal of blocks. It changes no file.
func VisitIntactPacks(tables layout.Directory, log mergelog.Files, visit func(*pack.Pack) error) error {
	return visitIntactPacks(&tables, log, 0, visit)
}

// VisitLoggedPacks is VisitIntactPacks for the packs that the segments from firstSegment on have written. It reads no table.
func VisitLoggedPacks(log mergelog.Files, firstSegment uint64, visit func(*pack.Pack) error) error {
	return visitIntactPacks(nil, log, firstSegment, visit)
}

func visitIntactPacks(tables *layout.Directory, log mergelog.Files, firstSegment uint64, visit func(*pack.Pack) error) error {
	r := intactPacks{log: log, visit: visit, lastRecords: make(map[string]recordAddress), states: make(map[string][]byte)}
	segments, err := log.ListSegments(firstSegment)
	if err != nil {
		return err
	}
	// A removed segment may have deleted the packs of an earlier one.
	for i := len(segments) - 1; i > 0; i-- {
		if segments[i-1]+1 != segments[i] {
			segments = segments[i:]
			break
		}
	}
	hasPacks := make(map[uint64]bool)
	if err := r.visitMutations(segments, func(address recordAddress, m mergelog.Mutation) error {
		if m.Key[0] == keyspace.StagedState {
			r.states[m.Key] = slices.Clone(m.Value)
		} else if m.Key[0] == keyspace.StagedPack || strings.HasPrefix(m.Key, keyspace.UnplacedPack) {
			r.lastRecords[m.Key], hasPacks[address.segment] = address, true
		}
		return nil
	}); err != nil {
		return err
	}
	if tables != nil {
		for _, prefix := range []string{keyspace.UnplacedPack, string(keyspace.StagedPack)} {
			if err := r.visitTables(*tables, prefix); err != nil {
				return err
			}
		}
	}
	return r.visitMutations(slices.DeleteFunc(segments, func(number uint64) bool { return !hasPacks[number] }), func(address recordAddress, m mergelog.Mutation) error {
		if last, found := r.lastRecords[m.Key]; !found || last != address || m.Value == nil {
			return nil
		}
		return r.visitUnmerged(m.Value, r.states[makeStateKey(m.Key)])
	})
}

// makeStateKey returns the keyspace.StagedState key for packKey, or "" for that of an unplaced pack.
func makeStateKey(packKey string) string {
	if packKey[0] != keyspace.StagedPack {
		return ""
	}
	return string(keyspace.StagedState) + packKey[1:]
}

func (r *intactPacks) visitMutations(segments []uint64, visit func(recordAddress, mergelog.Mutation) error) error {
	for _, number := range segments {
		records, err := r.log.NewScanner(mergelog.FileID{Number: number}.GetName())
		if err != nil {
			return err
		}
		records.ValidLength, _, err = r.log.InspectTail(number)
		for address := (recordAddress{segment: number}); err == nil; address.index++ {
			var record *mergelog.Record
			if record, err = records.Next(); record == nil {
				break
			}
			for i := 0; i < len(record.Mutations) && err == nil; i++ {
				err = visit(address, record.Mutations[i])
			}
		}
		if err = errors.Join(err, records.Close()); err != nil {
			return err
		}
	}
	return nil
}

// visitTables visits the packs under prefix that the log does not change.
func (r *intactPacks) visitTables(tables layout.Directory, prefix string) (err error) {
	packs := index.NewIntactIterator(tables.FS, []string{tables.Path}, []byte(prefix))
	states := index.NewIntactIterator(tables.FS, []string{tables.Path}, []byte{keyspace.StagedState})
	for hasState := states.Next(); err == nil && packs.Next(); {
		if _, isInLog := r.lastRecords[string(packs.Key)]; isInLog || packs.IsDeleted {
			continue
		}
		stateKey := makeStateKey(string(packs.Key))
		for hasState && string(states.Key) < stateKey {
			hasState = states.Next()
		}
		encodedStates := [][]byte{r.states[stateKey]}
		if hasState && string(states.Key) == stateKey {
			encodedStates = append(encodedStates, states.AllValues...)
		}
		// The order of the tables is unknown, and a rewrite only removes blocks.
		err = r.visitUnmerged(slices.MinFunc(packs.AllValues, func(a, b []byte) int { return len(a) - len(b) }), encodedStates...)
	}
	return errors.Join(err, packs.Close(), states.Close())
}

// visitUnmerged applies the marks of each of encodedStates, except for those of another instance of the pack, which has another length.
func (r *intactPacks) visitUnmerged(encodedPack []byte, encodedStates ...[]byte) error {
	p, err := decodePack(encodedPack)
	if err == nil {
		p, err = p.Select(func(i int) bool {
			return !slices.ContainsFunc(encodedStates, func(encoded []byte) bool {
				reader := codec.NewReader(encoded)
				reader.Uint() // It is packState.firstWaiter.
				marks := reader.Rest()
				return len(marks) == p.Len() && marks[i] != 0
			})
		})
	}
	if p == nil || err != nil || p.DecodeValues() != nil {
		return nil //nolint:nilerr // A pack that does not decode is not intact.
	}
	return r.visit(p)
}
