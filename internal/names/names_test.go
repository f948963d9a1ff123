package names

import (
	"math/rand/v2"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// requireCovered requires that s has each of superseded, which ascend, and that its floor is below their newest KeptCount.
func requireCovered(t *testing.T, s Set, superseded []Name) {
	t.Helper()
	for i, name := range superseded {
		isBelowFloor := name.Compare(s.Floor) <= 0
		if isRecent := len(superseded)-i <= KeptCount; isRecent && isBelowFloor || !isBelowFloor && !s.Contains(name) && !s.MatchesShort(name) {
			t.Fatalf("name %d of %d, %v, is lost or only below the floor in %+v", i, len(superseded), name, s)
		}
	}
}

func TestMergedLayersKeepTheNewestNames(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var merged, stored Set
		var all []Name
		greatest := block.Version{Time: 1, HashPrefix: random.Uint64()}
		for range 1 + random.IntN(12) {
			var versions []Superseded
			for range 1 + random.IntN(1<<random.IntN(6)) {
				all, versions = append(all, Make(greatest)), append(versions, Superseded{Make(greatest), random.IntN(8) > 0})
				greatest = block.Version{Time: greatest.Time + 1 + random.Uint64N(1000), HashPrefix: random.Uint64()}
			}
			layer := Describe(versions, greatest)
			stored.Join(layer)
			stored.Trim()
			requireCovered(t, stored, all)

			merged.Join(layer)
			merged.TrimLayer()
			reader := codec.NewReader(merged.AppendRecord(nil, greatest.Time))
			merged = Set{}
			if merged.ReadRecord(reader, greatest.Time); reader.Finish() != nil {
				t.Fatal(reader.Finish())
			}
			requireCovered(t, merged, all)
		}
	}
}

func TestRecordTakesTwoBytesForAShortName(t *testing.T) {
	set := Describe([]Superseded{{Name{1, 2 << 16}, true}, {Name{2, 3 << 16}, true}}, block.Version{Time: 3})
	if size, emptySize := len(set.AppendRecord(nil, 3)), len(new(Set).AppendRecord(nil, 3)); size != 5 || emptySize != 1 {
		t.Errorf("the records have %d and %d bytes, expected 5 and 1", size, emptySize)
	}
	if set.MatchesShort(Name{1, 4 << 16}) || set.MatchesShort(Name{3, 2 << 16}) {
		t.Error("the set matches another hash, or a version that is not below the greatest")
	}
}

func FuzzReadRecord(f *testing.F) {
	f.Add((&Set{Names: []Name{{5, 1}}, Floor: Name{2, 1}, Groups: []Group{{9, []Short{1, 2}}}}).AppendRecord(nil, 9))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var s Set
		reader := codec.NewReader(encoded)
		if s.ReadRecord(reader, 9); reader.Err() == nil && (len(s.Names) > KeptCount || s.Floor.Time > block.MaxTime) {
			t.Errorf("the set %+v exceeds the limits", s)
		}
	})
}
