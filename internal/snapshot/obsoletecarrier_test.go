package snapshot

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/layersync"
)

// openReplicasBeforeAndAfterObsoleteCarrier returns replicas of a key with the chain first, second, third. The carrier of third has merged before that of second,
// which only sender has. That carrier removes first and adds no version.
func openReplicasBeforeAndAfterObsoleteCarrier(t *testing.T) (sender, receiver *replica) {
	t.Helper()
	return openReplicasAroundObsoleteCarrier(t, func(*replica) {})
}

// openReplicasAroundObsoleteCarrier calls beforeCarrier with the sender before it merges the obsolete carrier.
func openReplicasAroundObsoleteCarrier(t *testing.T, beforeCarrier func(sender *replica)) (sender, receiver *replica) {
	t.Helper()
	const lostWriter, carrierWriter = 3 * forkedWriter, 4 * forkedWriter
	sender = openFounder(t, "sender")
	sender.writeBlock(otherWriter, 1, 1, "key", "first")
	live, err := sender.FindVersions([]byte("key"))
	requireNoError(t, err)
	makeCarrier := func(sequence, timeMillis uint64, value string, superseded block.Version) block.Block {
		return block.Block{
			Dot: block.Dot{Writer: carrierWriter, Sequence: sequence}, Time: timeMillis, Author: []byte("writer"),
			Origin:     &block.Origin{HashPrefix: timeMillis, Dot: block.Dot{Writer: lostWriter, Sequence: timeMillis}},
			Operations: []block.Operation{{Key: []byte("key"), Value: []byte(value), Supersedes: []block.Version{superseded}}},
		}
	}
	second := makeCarrier(2, 2, "second", live[0].Version)
	sender.mergeBlock(makeCarrier(1, 3, "third", second.GetVersion(0, nil)))
	receiver = sender.copyPruned("receiver")
	beforeCarrier(sender)
	if sender.mergeBlock(second); sender.hasValue("first") || !receiver.hasValue("first") {
		t.Fatalf("the sender has the versions %q and the receiver %q, expected the first one only on the receiver", sender.listVersions(), receiver.listVersions())
	}
	return sender, receiver
}

func TestSnapshotIncludesTheRemovalOfAnObsoleteCarrier(t *testing.T) {
	t.Parallel()
	for _, isExclusive := range []bool{false, true} {
		sender, receiver := openReplicasBeforeAndAfterObsoleteCarrier(t)
		receiver.mergeState(sender, isExclusive)
		requireEqualLines(t, receiver.name, receiver.listVersions(), sender.listVersions())
	}
}

func TestSnapshotIncludesARemovalThatASnapshotHasBrought(t *testing.T) {
	t.Parallel()
	sender, forwarder := openReplicasBeforeAndAfterObsoleteCarrier(t)
	receiver := openReplica(t, "last", vfs.NewMem())
	receiver.mergeState(forwarder, true)
	forwarder.mergeState(sender, true)
	receiver.mergeState(forwarder, true)
	requireEqualLines(t, receiver.name, receiver.listVersions(), sender.listVersions())
}

// installLastLayers installs the layers of source from the last cut that r has merged.
func (r *replica) installLastLayers(m *layerModel, source *replica, library *layer.Library) {
	r.t.Helper()
	var plan layersync.Plan
	for _, start := range library.GetCatalog().Starts {
		if isMerged, _ := r.AreMerged(start.From.Heads); isMerged {
			plan = nil
			for _, l := range start.ListChain() {
				plan = append(plan, layersync.Layer{File: l.File, Model: l.Model})
			}
		}
	}
	requireNoError(r.t, fileutil.MakeDirectory(r.fs, "partial"))
	c := m.connectLayers(&member{replica: r, disk: &faultyDisk{}}, &member{replica: source, library: library})
	defer c.client.Close()
	if !c.client.HandleOffer(m.now, source.name, plan.MakeOffer(nil)) {
		r.t.Fatalf("%s refuses the plan %v", r.name, plan)
	}
	c.client.EndFetch(true)
	var result layersync.Result
	for !result.HasEnded {
		m.now = m.now.Add(time.Second)
		c.client.Update(m.now, layersync.Conditions{MayStart: true, MayContinue: true, HasRelay: true, HasSender: true, IsDrained: true})
		result = c.client.Advance(m.now)
		requireNoError(r.t, c.exchangeMessages(m.now))
	}
	if result.Installed == nil {
		r.t.Fatalf("%s has not installed the layers: %s", r.name, c.log.String())
	}
}

// A cut reads the removal from the log of the sender, and from the state of the forwarder.
func TestLayersIncludeTheRemovalOfAnObsoleteCarrier(t *testing.T) {
	t.Parallel()
	for _, usesForwarder := range []bool{false, true} {
		m := &layerModel{model: &model{oracle: oracle{t: t}, random: rand.New(rand.NewPCG(1, 1))}, now: time.Unix(1e9, 0)}
		var builder *replica
		var library *layer.Library
		sender, receiver := openReplicasAroundObsoleteCarrier(t, func(sender *replica) {
			if builder = sender; usesForwarder {
				builder = sender.copyPruned("forwarder")
			}
			library = layer.Open(layer.Config{Store: builder.Store, FS: builder.fs, Directory: "library", RunID: 1, CutBlocks: 1})
			t.Cleanup(library.Close)
			requireNoError(t, library.BuildAll(t.Context(), m.now))
		})
		if usesForwarder {
			builder.mergeState(sender, true)
		}
		requireNoError(t, library.BuildAll(t.Context(), m.now))
		receiver.installLastLayers(m, builder, library)
		requireEqualLines(t, receiver.name, receiver.listVersions(), sender.listVersions())
	}
}
