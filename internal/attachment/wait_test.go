package attachment

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/wire"
)

// relayHost is a testHost for which the copy of every relay counts.
type relayHost struct{ *testHost }

func (relayHost) IsStayingRelay(string) bool { return true }

func openStayingRelay(t *testing.T) *Service {
	disk := vfs.NewMem()
	s, err := Open(t.Context(), makeConfig(relayHost{&testHost{disk: disk}}, disk, true))
	requireNoError(t, err)
	t.Cleanup(s.Close)
	return s
}

// addAnsweringRelay connects s to a relay that answers each query with the result of makeAnswer.
func addAnsweringRelay(s *Service, name string, makeAnswer func(*wire.AttachmentQuery) *wire.AttachmentAnswer) *Peer {
	var peer *Peer
	isAdded := make(chan struct{})
	defer close(isAdded)
	peer = s.AddPeer(PeerConfig{Name: name, IsRelay: true, Send: func(message wire.Message) {
		if query, isQuery := message.(*wire.AttachmentQuery); isQuery {
			<-isAdded
			_ = peer.Handle(makeAnswer(query)) // The query is open.
		}
	}})
	return peer
}

// confirmFiles returns the answers of a relay that stores refs, and predates AsksForSecondRelay.
func confirmFiles(refs ...files.Ref) func(*wire.AttachmentQuery) *wire.AttachmentAnswer {
	return func(query *wire.AttachmentQuery) *wire.AttachmentAnswer {
		answer := &wire.AttachmentAnswer{Number: query.Number}
		for _, file := range query.Files {
			answer.StoredBits = append(answer.StoredBits, slices.Contains(refs, files.Ref{ID: file.ID, Size: int64(file.Size)}))
		}
		answer.ReplicatedBits = answer.StoredBits
		return answer
	}
}

func TestOnlyConnectedRelayAsksForTheSecondCopy(t *testing.T) {
	depot, central := openStayingRelay(t), openStayingRelay(t)
	// The central relay and a third one have refs[0], only the central one refs[1], and only the third one refs[2].
	refs := []files.Ref{addFile(t, central, 0, true), addFile(t, central, 1, true), files.ComputeRef([]byte("absent"))}
	addAnsweringRelay(depot, "central", addAnsweringRelay(central, "depot", confirmFiles(refs...)).makeAnswer)
	if absent := depot.listAbsent(t.Context(), slices.Clone(refs), 2, queryQuestion); !slices.Equal(absent, refs) {
		t.Errorf("listAbsent = %v without a third relay, expected %v, since the copy of the asking relay does not count", absent, refs)
	}
	addAnsweringRelay(central, "third", confirmFiles(refs[0], refs[2]))
	if absent := depot.listAbsent(t.Context(), slices.Clone(refs), 2, queryQuestion); !slices.Equal(absent, refs[1:]) {
		t.Errorf("listAbsent = %v, expected %v", absent, refs[1:])
	}
}

func TestRelayThatIgnoresTheQueryForASecondCopyCountsOnce(t *testing.T) {
	depot, refs := openStayingRelay(t), []files.Ref{files.ComputeRef([]byte("photo"))}
	addAnsweringRelay(depot, "central", confirmFiles(refs...))
	if absent := depot.listAbsent(t.Context(), slices.Clone(refs), 2, queryQuestion); !slices.Equal(absent, refs) {
		t.Errorf("listAbsent = %v, expected %v", absent, refs)
	}
}
