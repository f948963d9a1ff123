package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/store/causal"
)

// The syncer verifies only the claims that are new to the receiver. Everything else in a snapshot may be forged.
func TestSnapshotRemovesAWinnerOnlyBelowTheTimeLimitOfANewClaim(t *testing.T) {
	const valueTime = 1000
	purge := block.Dot{Writer: 1 << 50, Sequence: 1}
	for name, test := range map[string]struct {
		newLimit, countedLimit uint64
		isRemoved              bool
	}{
		"no claim":                         {},
		"later new claim":                  {newLimit: valueTime + 1, isRemoved: true},
		"earlier new claim":                {newLimit: valueTime},
		"later counted claim":              {countedLimit: valueTime + 1},
		"earlier new, later counted claim": {newLimit: valueTime, countedLimit: valueTime + 1},
	} {
		for _, hasMarker := range []bool{false, true} {
			s, key := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000)), []byte("key")
			write := &Write{Author: "tablet", Now: time.UnixMilli(valueTime), Operations: []Operation{{Key: key, Value: []byte("value")}}}
			requireNoError(t, s.Write(&Write{Author: "founder", Now: time.UnixMilli(1)}, write))
			snapshot := Snapshot{Genesis: s.View().Genesis, Heads: []block.Link{{Hash: block.Hash{1}, Dot: purge}}, OmitsMarkers: !hasMarker}
			snapshot.Context = testContext{purge.Writer: causal.NewEntry(purge, 1, 0), write.Dot.Writer: causal.NewEntry(write.Dot, write.Hash.ID().HashPrefix(), 0)}
			for dot, limit := range map[block.Dot]uint64{purge: test.newLimit, write.Dot: test.countedLimit} {
				if limit > 0 {
					snapshot.Purges.Claims = snapshot.Purges.Claims.Add(purgeproof.Claim{Dot: dot, TimeLimit: limit})
				}
			}
			listed := SnapshotVersion{Key: key}
			if hasMarker {
				listed = MakeSnapshotVersion(key, Entry{Version: block.Version{Time: 2 * valueTime}, Dot: purge, Deleted: true, Purged: true})
				listed.Names = &NameSet{Names: []Name{MakeName(write.Version)}, Floor: MakeName(write.Version)}
			}
			installation, err := s.StartInstallation(snapshot)
			requireNoError(t, err)
			requireNoError(t, installation.Add(listed))
			_, err = installation.Commit()
			requireNoError(t, err)
			live, err := s.FindVersions(key)
			if requireNoError(t, err); (len(live) == 0) != test.isRemoved {
				t.Errorf("%s, hasMarker = %t: the key has the versions %v, expected isRemoved = %t", name, hasMarker, live, test.isRemoved)
			}
		}
	}
}

func TestReplacedClaimIsNotNew(t *testing.T) {
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	requireNoError(t, s.Write(&Write{Author: "founder", Now: time.UnixMilli(1)}))
	var claims purgeproof.Claims
	for index := range int64(3) {
		s.reopen() // Each purge has another writer.
		for _, isPurge := range []bool{false, true} {
			operations := []Operation{{Key: []byte("key"), Deleted: true, Purged: isPurge}}
			write := &Write{Author: "relay", Now: time.UnixMilli(10 * (index + 1)), Operations: operations}
			if isPurge {
				write.PurgeSigner = purgeprooftest.Signer{IsRelay: true}
			}
			requireNoError(t, s.Write(write))
		}
		claims = append(claims, s.View().Purges.Claims...)
	}
	if selected, err := s.SelectNewClaims(claims); err != nil || len(selected) > 0 || len(claims) != 3 {
		t.Errorf("SelectNewClaims of %d claims = %v, %v, expected none of 3", len(claims), selected, err)
	}
}
