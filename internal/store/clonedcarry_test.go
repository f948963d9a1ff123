package store

import (
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/names"
)

// carriesEditBesideClone reports whether CarryJournal restores the first of overwriteCount unconfirmed writes in a pruned store.
// That store counts as many blocks of a clone, each of which overwrites the key of that write without superseding it.
func carriesEditBesideClone(t *testing.T, overwriteCount int) bool {
	f := newSectorFixture(t)
	f.put(slices.Repeat([]int{10}, overwriteCount)...)
	f.store.close()
	edit, branch := f.history.blocks[1], slices.Clone(f.history.blocks[:1])
	key := edit.Operations[0].Key
	var superseded []block.Version
	for index := range uint64(overwriteCount) {
		added := f.history.addUnchanged(t, block.Block{
			Time: edit.Time + 1 + index, Author: edit.Author, Dot: block.Dot{Writer: edit.Dot.Writer, Sequence: 1 + index},
			Operations: []block.Operation{{Key: key, Value: []byte("clone"), Supersedes: superseded}},
		}, branch[index].hash)
		branch, superseded = append(branch, added), []block.Version{added.GetVersion(0, &added.hash)}
	}
	s := openBesideJournal(t, f.disk, branch...)
	s.pruneAll()
	_, err := s.ForgetSuperseded(nil)
	requireNoError(t, err)
	requireNoError(t, s.CarryJournal(false))
	live, err := s.FindVersions(key)
	requireNoError(t, err)
	return hasVersion(live, edit.GetVersion(0, &edit.hash))
}

func TestJournalEditAboveTheFloorOfACloneIsCarried(t *testing.T) {
	if !carriesEditBesideClone(t, names.KeptCount/2) {
		t.Error("the edit of the journal is not live")
	}
}

func TestJournalEditBelowTheFloorOfACloneIsCarried(t *testing.T) {
	if !carriesEditBesideClone(t, 2*names.KeptCount) {
		t.Error("the edit of the journal is not live")
	}
}
