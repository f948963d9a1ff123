package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

// openReplicasBeforeAndAfterObsoleteCarrier returns replicas of a key with the chain first, second, third. The carrier of third has merged before that of second,
// which only sender has. That carrier removes first and adds no version.
func openReplicasBeforeAndAfterObsoleteCarrier(t *testing.T) (sender, receiver *replica) {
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
