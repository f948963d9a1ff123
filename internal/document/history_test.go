package document

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/testkit/documenttest"
)

var (
	seedCount = flag.Uint64("seeds", 300, "the number of histories of TestRandomHistories")
	firstSeed = flag.Uint64("first-seed", 0, "the first of those seeds")
)

// modelVersion is one version of the key. Its value is nil for a tombstone.
type modelVersion struct {
	time       uint64
	index      int
	author     int
	value      []byte
	supersedes []*modelVersion
}

func compareNewestFirst(a, b *modelVersion) int {
	if a.time != b.time {
		return int(b.time) - int(a.time)
	}
	return b.index - a.index
}

type modelDevice struct {
	versions    map[*modelVersion]bool
	lastDot     Dot
	clockOffset int64
}

// modelFleet is a store in memory. A restart also steps the device's clock.
type modelFleet struct {
	t            *testing.T
	random       *rand.Rand
	devices      []*modelDevice
	now          int64
	versionCount int
}

func (d *modelDevice) listLive() []*modelVersion {
	live := maps.Clone(d.versions)
	for version := range d.versions {
		for _, superseded := range version.supersedes {
			delete(live, superseded)
		}
	}
	return slices.SortedFunc(maps.Keys(live), compareNewestFirst)
}

// mergeVersions returns the versions that are part of the document.
func (f *modelFleet) mergeVersions(live []*modelVersion) (d *Document, merged []*modelVersion) {
	d = new(Document)
	if len(live) == 0 {
		return d, nil
	} else if live[0].value == nil {
		d.Reset(live[0].time)
		return d, slices.DeleteFunc(slices.Clone(live), func(version *modelVersion) bool { return version.value != nil })
	}
	requireNoError(f.t, d.Parse(live[0].value, live[0].time))
	merged = live[:1:1]
	for _, version := range slices.Backward(live[1:]) {
		buffer := bytes.Clone(version.value)
		isMerged, err := d.Merge(buffer, version.time)
		if requireNoError(f.t, err); isMerged {
			merged = append(merged, version)
		}
		clear(buffer)
	}
	return d, merged
}

func (f *modelFleet) addVersion(device int, value []byte, supersedes []*modelVersion) {
	f.versionCount++
	version := &modelVersion{time: uint64(f.now + f.devices[device].clockOffset), index: f.versionCount, author: device, value: value, supersedes: supersedes}
	if live := f.devices[device].listLive(); len(live) > 0 {
		version.time = max(version.time, live[0].time+1)
	}
	f.devices[device].versions[version] = true
}

// drawDot keeps the history reproducible, since NextDot draws from the global generator.
func (f *modelFleet) drawDot(device *modelDevice, d *Document) Dot {
	dot := d.NextDot(device.lastDot, f.now+device.clockOffset)
	if dot.writer != device.lastDot.writer {
		dot.writer = 1 + f.random.Uint64N(legacyWriter-1)
	}
	return dot
}

// storeDocument requires that the stored form has all of d.
func (f *modelFleet) storeDocument(device int, d *Document, supersedes []*modelVersion) {
	stored, err := d.EncodeStored(maxStoredBytes)
	requireNoError(f.t, err)
	parsed := mergeValues(f.t, string(stored))
	actual, actualError := PreparePut(stored, nil, 1, maxStoredBytes)
	expected, expectedError := PreparePut(d.EncodeObject(), d.ListRanks(), 1, maxStoredBytes)
	requireNoError(f.t, errors.Join(actualError, expectedError))
	if !bytes.Equal(actual, expected) || parsed.CountConflicts() != d.CountConflicts() || !MayHaveStamps(stored) || d.CountConflicts() > 0 && !MayHaveConflicts(stored) {
		f.t.Fatalf("%s does not have the document %s with %d conflicts", stored, d.EncodeObject(), d.CountConflicts())
	}
	f.addVersion(device, stored, supersedes)
}

func (f *modelFleet) Write(index int, request documenttest.Request) bool {
	device := f.devices[index]
	live := device.listLive()
	if request.IsDelete || request.Value != nil {
		f.now += 1000 // Two deletes of one time would be one origin.
		f.addVersion(index, request.Value, live)
		return true
	}
	f.now += []int64{0, 1, 50}[f.random.IntN(3)]
	patch, err := ParsePatch(PatchOptions{Object: request.Patch, Previous: request.Previous, Ranks: request.Ranks, Replace: request.Replace, Add: request.Add})
	requireNoError(f.t, err)
	patch.IsNewEdit = f.versionCount%2 == 0
	d, merged := f.mergeVersions(live)
	dot := f.drawDot(device, d)
	result, err := d.Apply(patch, dot, request.IsConditional)
	if errors.Is(err, ErrLowerRank) || errors.Is(err, ErrNotCounter) {
		return false
	}
	if requireNoError(f.t, err); result.HasEdits {
		device.lastDot = dot
	}
	if request.IsConditional && patch.IsEmpty() {
		merged = live
	}
	f.storeDocument(index, d, merged)
	return true
}

func (f *modelFleet) Read(device int) (read documenttest.Read) {
	live := f.devices[device].listLive()
	if len(live) == 0 {
		return read
	}
	d, merged := f.mergeVersions(live)
	if read.Winner, read.UnmergedCount = fmt.Sprint(live[0].index), len(live)-len(merged); live[0].value != nil {
		read.Value = d.EncodeObject()
	}
	conflicts, _ := d.ListConflicts(maxStoredBytes)
	for _, conflict := range conflicts {
		if conflict.IsTotal {
			conflict.Value = fmt.Append(nil, conflict.Total)
		}
		read.Conflicts = append(read.Conflicts, documenttest.Conflict{Path: conflict.Path, Value: conflict.Value, IsTruncated: conflict.IsTruncated})
	}
	return read
}

func (f *modelFleet) Sync(source, target int) {
	maps.Copy(f.devices[target].versions, f.devices[source].versions)
}

func (f *modelFleet) Restart(device int) {
	f.devices[device].lastDot, f.devices[device].clockOffset = Dot{}, []int64{0, -500, 3_600_000, -3_600_000}[f.random.IntN(4)]
}

func (f *modelFleet) Revert(index, author int) {
	device := f.devices[index]
	d, merged := f.mergeVersions(device.listLive())
	reversion, versions := Reversion{Document: d}, slices.SortedFunc(maps.Keys(device.versions), compareNewestFirst)
	parseVersion := func(version *modelVersion) *Document {
		parsed, _ := f.mergeVersions([]*modelVersion{version})
		return parsed
	}
	for _, version := range versions {
		if version.author == author {
			before, _ := f.mergeVersions(slices.SortedFunc(slices.Values(version.supersedes), compareNewestFirst))
			reversion.Undo(parseVersion(version), before)
		}
	}
	for _, version := range versions {
		if version.author != author {
			reversion.Exclude(parseVersion(version))
		}
	}
	if reversion.IsChanged() {
		requireNoError(f.t, reversion.Finish(f.drawDot(&modelDevice{}, d)))
		f.storeDocument(index, d, merged)
	}
}

func newModelFleet(t *testing.T, deviceCount int, seed uint64) *modelFleet {
	f := &modelFleet{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: 1e9}
	for range deviceCount {
		f.devices = append(f.devices, &modelDevice{versions: map[*modelVersion]bool{}})
	}
	return f
}

func TestRandomHistories(t *testing.T) {
	runHistory := func(seed uint64) {
		deviceCount := 2 + int(seed/12%4)
		documenttest.RunHistory(t, newModelFleet(t, deviceCount, seed), deviceCount, 60, seed)
	}
	runHistory(10307) // A revert rewrites an object whose {} has lost and is visible again.
	for seed := range *seedCount {
		runHistory(*firstSeed + seed)
	}
}
