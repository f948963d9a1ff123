package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLayerDamageSurvivesARestartAndCanBeAbandoned(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	f.installLayers(200, 210)
	f.close()
	flipByte(t, f.options.FS, "/data/layers/100-200", -10)
	f.open()
	f.requireRightOrDamagedValues()
	if f.reopen(); f.CountDamagedLayers() != 1 {
		t.Fatalf("CountDamagedLayers = %d after a restart, expected 1", f.CountDamagedLayers())
	}
	f.freeDeadBytes(time.Minute)
	damaged, expected := f.ListDamagedValues(), f.history.mergeBlocks(f.merged)
	// The list of the call also has every intact version, which must stay.
	var all []KeyVersion
	remaining := make(modelState)
	for key, live := range expected {
		for _, v := range live {
			version := KeyVersion{Key: []byte(key), Version: v.version}
			if all = append(all, version); !slices.ContainsFunc(damaged, func(other KeyVersion) bool { return other.Compare(version) == 0 }) {
				remaining[key] = append(remaining[key], v)
			}
		}
	}
	slices.SortFunc(all, KeyVersion.Compare)
	requireNoError(t, f.AbandonDamagedValues(all))
	f.freeDeadBytes(time.Minute)
	f.reopen()
	if f.requireState(remaining); len(damaged) == 0 || f.GetLoss() == (Loss{}) || f.CountDamagedLayers() > 0 {
		t.Errorf("%d values were damaged, GetLoss = %+v and CountDamagedLayers = %d, expected a loss and no damaged file", len(damaged), f.GetLoss(), f.CountDamagedLayers())
	}
}

func TestInstallationReusesTheValuesOfADiscardedOne(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	for key := range f.history.mergeBlocks(f.merged) {
		f.writeLocally(key, "local")
	}
	f.installLayers(110)
	installation, err := f.prepareLayers(f.downloadLayers(150))
	requireNoError(t, err)
	installation.Discard()
	f.KeepFetchedValues(true)
	f.freeDeadBytes(time.Hour)
	f.freeDeadBytes(time.Hour)
	installation, err = f.StartInstallation(f.downloadLayers(150))
	requireNoError(t, err)
	if isDone, err := installation.MergeLayers(1000); !isDone || err != nil || len(installation.ListMissingValues()) > 0 {
		t.Fatalf("MergeLayers = %v, %v with %d missing values, expected none", isDone, err, len(installation.ListMissingValues()))
	}
	f.commitLayers(installation, 150)
	f.requireMergedState()
}
