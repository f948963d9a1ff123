package topology

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/tree"
)

func TestProcessesWithOneNameTakeTurns(t *testing.T) {
	network := newTestNetwork(t)
	relay := network.addNode("relay", "relay:1")
	driver := Driver{Wake: func() {}, Close: func() {}, SetLoad: func(tree.Load) {}}
	for index, step := range []struct {
		elapsed     time.Duration
		incarnation uint32
		expected    error
	}{
		{0, 1, nil},
		{0, 2, nil},
		{time.Millisecond, 1, ErrDuplicate},
		{minSharedNameTurn, 1, nil},
		{minSharedNameTurn + time.Millisecond, 2, ErrDuplicate},
		{minSharedNameTurn + time.Millisecond, 3, nil}, // A restarted process does not wait.
	} {
		frame := encodeMessage(message{kind: kindHello, hello: hello{incarnation: step.incarnation, sequence: uint32(index + 1)}})
		if _, err := relay.AddInbound(startTime.Add(step.elapsed), Peer{Name: "tablet", Role: identity.RoleTablet}, frame, driver); !errors.Is(err, step.expected) {
			t.Fatalf("AddInbound of step %d = %v, expected %v", index, err, step.expected)
		}
	}
}
