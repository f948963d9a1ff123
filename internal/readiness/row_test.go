package readiness

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

func newRowSet(name string, isRelay bool) *RowSet {
	return NewTable(Identity{Name: name, IsRelay: isRelay}, nil).GetRowSet()
}

func (s *RowSet) listEntryIDs() (entries []EntryID) {
	for id := range s.iterateContacts() {
		entries = append(entries, id)
	}
	return sortEntryIDs(entries)
}

// Whatever the order of the joins, every copy ends with the entries that were added and not removed.
func TestRowsJoinAsObservedRemoveSets(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sets := []*RowSet{newRowSet("owner", false), newRowSet("first", true), newRowSet("second", true)}
		record, numbersByPeer := Record{Name: "owner", IncarnationID: 1}, map[uint64]uint64{}
		for range 60 {
			set, peerID := sets[random.IntN(len(sets))], random.Uint64N(5)
			switch entries := set.listEntryIDs(); random.IntN(3) {
			case 0:
				sets[0].Join(record.AddEntries(sets[0], []Peer{{Incarnation: Incarnation{"peer", peerID}}}), true)
				numbersByPeer[peerID] = record.LastNumber
			case 1:
				set.Join(sets[random.IntN(len(sets))].GetRows("owner"), true)
			default:
				removed := entries[:min(1, len(entries))]
				set.RemoveEntries(removed)
				for peerID, number := range numbersByPeer {
					if len(removed) > 0 && removed[0].Number == number {
						delete(numbersByPeer, peerID)
					}
				}
			}
		}
		var expected []EntryID
		for _, number := range numbersByPeer {
			expected = append(expected, EntryID{Incarnation{"owner", 1}, number})
		}
		for _, set := range sets {
			for _, other := range sets {
				set.Join(other.GetRows("owner"), true)
			}
			if entries := set.listEntryIDs(); !slices.Equal(entries, sortEntryIDs(expected)) {
				t.Fatalf("seed %d: %s has %v, expected %v", seed, set.owner.Name, entries, expected)
			}
		}
	}
}

func makeRows(owner string, incarnationID uint64, peers ...string) DeviceRows {
	row := Row{IncarnationID: incarnationID}
	for _, peer := range peers {
		row = row.addEntry(Incarnation{peer, 1}, false)
	}
	return DeviceRows{Owner: owner, Rows: []Row{row}}
}

func TestRowSetIsBoundedAndReportsAnOverflow(t *testing.T) {
	set := newRowSet("tablet", false)
	for number := range maxCarriedDevices + 1 {
		set.Join(makeRows(fmt.Sprint("other ", number), 1, "peer"), true)
	}
	for incarnationID := range uint64(2 * maxEntriesPerDevice) {
		set.Join(makeRows("tablet", incarnationID, "peer"), true)
	}
	rows := set.GetRows("tablet").Rows
	if len(set.byOwner) != maxCarriedDevices+1 || len(rows) != maxEntriesPerDevice+maxEmptyRows || set.CountOverflows() != 1+maxEntriesPerDevice {
		t.Errorf("the set has %d devices, %d own rows and %d overflows", len(set.byOwner), len(rows), set.CountOverflows())
	}
}

func TestTabletCarriesRowsUntilARelayHasStoredThatVersion(t *testing.T) {
	gateway, relay := newRowSet("gateway", false), newRowSet("relay", true)
	gateway.Join(makeRows("inner", 1, "first"), true)
	gateway.Join(makeRows("neighbour", 1, "gateway"), true)
	storeRows := func() {
		for _, rows := range gateway.ListCarried() {
			relay.Join(rows, true)
			relay.MarkStored(rows)
		}
	}
	countAfterReply := func() int {
		gateway.Join(relay.GetRows("inner"), true)
		gateway.Join(relay.GetRows("neighbour"), true)
		gateway.DropStored()
		return len(gateway.byOwner)
	}
	storeRows()
	gateway.Join(makeRows("inner", 1, "first", "second"), true)
	if count := countAfterReply(); count != 2 {
		t.Fatalf("the gateway has the rows of %d devices after an outdated reply, expected 2", count)
	}
	if storeRows(); countAfterReply() != 1 || len(gateway.GetRows("neighbour").Rows) == 0 {
		t.Errorf("the gateway carries %v, expected only the rows that name it", gateway.ListCarried())
	}
}

func TestSavedHeadsNeverPrecedeTheEndOfASession(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var saved SavedHeads
		endSteps, isOpen := map[uint64]uint64{}, map[uint64]bool{}
		for step := uint64(1); step < 500; step++ {
			heads := slices.Repeat([]block.Ref{{Dot: block.Dot{Writer: 1 << 50, Sequence: step}}}, 1+random.IntN(1+int(seed)*25))
			switch peerID := random.Uint64N(3 * maxSavedSessions); {
			case random.IntN(100) == 0:
				saved.SetDefault(heads)
			case isOpen[peerID]:
				saved.EndSession(peerID, heads)
				endSteps[peerID], isOpen[peerID] = step, false
				if found := saved.FindHeads(peerID); len(heads) <= MaxSavedHeads && !slices.Equal(found, heads) {
					t.Fatalf("seed %d: the newest session has other heads than it has saved", seed)
				}
			default:
				saved.OpenSession(peerID)
				isOpen[peerID] = true
			}
			for peerID := range isOpen {
				if found := saved.FindHeads(peerID); found != nil && (isOpen[peerID] || found[0].Dot.Sequence < endSteps[peerID]) {
					t.Fatalf("seed %d: peer %d has the heads of step %d, expected at least step %d", seed, peerID, found[0].Dot.Sequence, endSteps[peerID])
				}
			}
		}
	}
}

func TestRecordSurvivesItsEncoding(t *testing.T) {
	heads := []block.Ref{{ID: block.ID{1}, Dot: block.Dot{Writer: 1 << 50, Sequence: 2}}}
	record := Record{
		Name: "tablet", Mark: servedMark, Relays: []string{"relay"}, IsRenamed: true, IsReady: true, ShownHeads: heads,
		IncarnationID: 5, LastNumber: 2, Rows: []DeviceRows{makeRows("tablet", 5, "first", "second")},
	}
	record.SavedHeads.SetDefault(heads)
	record.SavedHeads.EndSession(3, heads)
	record.SavedHeads.OpenSession(4)
	if decoded, err := DecodeRecord(record.Encode()); err != nil || !reflect.DeepEqual(decoded, record) {
		t.Errorf("decoded = %+v with the error %v, expected %+v", decoded, err, record)
	}
}

func TestWitnessOfAnEntry(t *testing.T) {
	withRelay, withTablet := Contact{Incarnation{"relay", 1}, Incarnation{"tablet", 1}, true}, Contact{Incarnation{"tablet", 1}, Incarnation{"neighbour", 1}, false}
	for _, test := range []struct {
		ownName    string
		contact    Contact
		witness    Witness
		isAccepted bool
	}{
		{"tablet", withRelay, Witness{"other", true}, true},
		{"tablet", withRelay, Witness{"relay", true}, false},
		{"tablet", withRelay, Witness{"", true}, false},
		{"tablet", withRelay, Witness{"neighbour", false}, false},
		{"tablet", withTablet, Witness{"third", false}, true},
		{"neighbour", withTablet, Witness{"third", false}, false},
		{"neighbour", withTablet, Witness{"", true}, true},
	} {
		if acceptsWitness(Identity{Name: test.ownName}, test.contact, test.witness) != test.isAccepted {
			t.Errorf("unexpected result for %+v", test)
		}
	}
}
