package revocation

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// expectForgottenRevocation accepts a refusal to start as the correct outcome.
func (n *testNode) expectForgottenRevocation() {
	s, err := Open(n.config)
	knownfault.ExpectFailure(n.t, err != nil || len(s.Set.List()) > 0, "the node admits a revoked device")
}

func TestKnownFaultTabletForgetsARevocationThatIsDestroyedInEveryCopy(t *testing.T) {
	n := newTestNode(t, identity.RoleTablet)
	requireNoError(t, n.addNames(n.start(), "stolen"))
	for _, path := range control.ListPaths(n.config.FS, "/control", RecordName) {
		n.writeFile(path, make([]byte, 4096))
	}
	n.expectForgottenRevocation()
}

func TestKnownFaultRestartForgetsARevocationAfterEveryWriteFailed(t *testing.T) {
	n := newTestNode(t, identity.RoleRelay)
	s := n.start()
	n.inject = failOperations(syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt)
	if n.addNames(s, "stolen") == nil {
		t.Fatal("Save succeeds although every write fails")
	}
	n.inject = nil
	n.expectForgottenRevocation()
}

func TestKnownFaultUpgradeDropsARevocationWithTwoWrongCharacters(t *testing.T) {
	n := newTestNode(t, identity.RoleRelay)
	raw := identity.SplitRevocations(n.revokeNames("stolen"))[0]
	raw[20], raw[30] = raw[20]^1, raw[30]^1
	n.writeFile("/network/"+BackupFileName, identity.EncodeRevocations(identity.Revocation{Raw: raw}))
	n.expectForgottenRevocation()
}
