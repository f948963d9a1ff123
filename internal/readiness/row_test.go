package readiness

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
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
				sets[0].Join(record.AddEntries(sets[0], []Peer{{Incarnation: Incarnation{"peer", peerID}}}))
				numbersByPeer[peerID] = record.lastNumber
			case 1:
				set.Join(sets[random.IntN(len(sets))].GetRows("owner"))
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
			expected = append(expected, EntryID{"owner", RowID{IncarnationID: 1}, number})
		}
		for _, set := range sets {
			for _, other := range sets {
				set.Join(other.GetRows("owner"))
			}
			if entries := set.listEntryIDs(); !slices.Equal(entries, sortEntryIDs(expected)) {
				t.Fatalf("seed %d: %s has %v, expected %v", seed, set.owner.Name, entries, expected)
			}
		}
	}
}

func makeRows(owner string, incarnationID uint64, peers ...string) DeviceRows {
	row := Row{RowID: RowID{IncarnationID: incarnationID}}
	for _, peer := range peers {
		row = row.addEntry(Peer{Incarnation{peer, 1}, RoleHolder})
	}
	return DeviceRows{Owner: owner, Rows: []Row{row}}
}

func TestRestartsDoNotHideThatATabletHasServed(t *testing.T) {
	var rows DeviceRows
	for runID := range uint64(3 * maxEmptyRows) {
		rows = rows.join([]Row{{RowID: RowID{1, runID}, HasServed: runID == 0}})
	}
	if len(rows.Rows) != maxEmptyRows || !slices.ContainsFunc(rows.Rows, func(row Row) bool { return row.HasServed }) {
		t.Errorf("rows = %v, expected %d, one of them with HasServed", rows.Rows, maxEmptyRows)
	}
}

func TestFullRowSetRefusesFurtherDevices(t *testing.T) {
	set := newRowSet("tablet", false)
	for number := range RelayCapacity {
		rows := makeRows(fmt.Sprint("other ", number), 1, "peer")
		if err := set.CheckCapacity(rows.Owner); err != nil || !set.Join(rows) {
			t.Fatalf("the set has dropped the rows of %s, with the error %v", rows.Owner, err)
		}
	}
	if set.CheckCapacity("further") == nil || set.CheckCapacity("other 0") != nil || set.CheckCapacity("tablet") != nil {
		t.Error("the full set accepts a further device, or refuses a known one or its owner")
	}
}

// Two copies overflow independently, and exchange their rows at random.
func TestOverflowLeavesAnEntryForEverySession(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		sets := []*RowSet{newRowSet("first", true), newRowSet("second", true)}
		var added []Row
		for number := range uint64(3 * maxEntriesPerDevice) {
			row := Row{RowID: RowID{1, number}}.addEntry(Peer{Incarnation{fmt.Sprint("peer ", number), 1}, PeerRole(random.IntN(3))})
			added = append(added, row)
			index := random.IntN(2)
			if sets[index].Join(DeviceRows{Owner: "owner", Rows: []Row{row}}); random.IntN(20+100*int(seed)) == 0 {
				sets[1-index].Join(sets[index].GetRows("owner"))
			}
		}
		for round := range 6 {
			sets[round%2].Join(sets[1-round%2].GetRows("owner"))
		}
		reader := codec.NewReader(sets[0].GetRows("owner").AppendEncoding(nil))
		rows := ReadDeviceRows(reader)
		if reader.Err() != nil || rows.computeDigest() != sets[1].GetRows("owner").computeDigest() {
			t.Fatalf("seed %d: the copies differ, or exceed the limits: %v", seed, reader.Err())
		}
		for _, row := range added {
			unknown := Peer{Incarnation{Name: UnknownPeerName}, RoleSubject}
			if row.Entries[0].Role == RoleHolder {
				unknown.Role = RoleHolder
			}
			if !rows.HasEntry(1, row.Entries[0].Peer) && !rows.HasEntry(0, unknown) {
				t.Fatalf("seed %d: nothing stands for the entry %v", seed, row.Entries[0])
			}
		}
	}
}

func TestTabletCarriesRowsUntilARelayHasStoredThatVersion(t *testing.T) {
	gateway, relay := newRowSet("gateway", false), newRowSet("relay", true)
	gateway.Join(makeRows("inner", 1, "first"))
	gateway.Join(makeRows("neighbour", 1, "gateway"))
	storeRows := func() {
		for _, rows := range gateway.ListCarried() {
			relay.Join(rows)
			relay.MarkStored(rows)
		}
	}
	countAfterReply := func() int {
		gateway.Join(relay.GetRows("inner"))
		gateway.Join(relay.GetRows("neighbour"))
		gateway.DropStored()
		return len(gateway.byOwner)
	}
	storeRows()
	gateway.Join(makeRows("inner", 1, "first", "second"))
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
		IncarnationID: 5, Rows: []DeviceRows{makeRows("tablet", 5, "first", "second")},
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
		if acceptsWitness(Identity{Name: test.ownName}, test.contact, true, test.witness) != test.isAccepted {
			t.Errorf("unexpected result for %+v", test)
		}
	}
}
