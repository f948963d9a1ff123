package revocation

import (
	"bytes"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// requireRevocationFromAPeer requires a start without revocations, after which a resent one is saved.
func (n *testNode) requireRevocationFromAPeer() {
	requireNoError(n.t, n.addNames(n.start(), "resent"))
	n.start("resent")
}

func TestTabletReportsRevocationsThatAreDestroyedInEveryCopy(t *testing.T) {
	n := newTestNode(t, identity.RoleTablet)
	requireNoError(t, n.addNames(n.start(), "stolen"))
	for _, path := range control.ListPaths(n.config.FS, "/control", RecordName) {
		n.writeFile(path, make([]byte, 4096))
	}
	reopened, err := Open(n.config)
	requireNoError(t, err)
	var log bytes.Buffer
	n.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	if n.requireRevocationFromAPeer(); !strings.Contains(log.String(), "saved revocations are damaged") {
		t.Fatalf("the log is %q, expected a report of the damage", log.String())
	}
	knownfault.ExpectFailure(t, len(reopened.Set.List()) == 1, `the tablet starts without revocations, expected that of "stolen"`)
}

func TestRevocationThatNoWriteHasSavedIsNotConfirmed(t *testing.T) {
	n := newTestNode(t, identity.RoleRelay)
	s := n.start()
	n.inject = failOperations(syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt)
	if n.addNames(s, "stolen") == nil {
		t.Fatal("Save succeeds although every write fails")
	}
	n.inject = nil
	n.requireRevocationFromAPeer()
}

func (n *testNode) writeRevocationWithTwoWrongCharacters() {
	raw := identity.SplitRevocations(n.revokeNames("stolen"))[0]
	raw[20], raw[30] = raw[20]^1, raw[30]^1
	n.writeFile("/network/"+BackupFileName, identity.EncodeRevocations(identity.Revocation{Raw: raw}))
}

func TestRelayRefusesARestoredRevocationWithTwoWrongCharacters(t *testing.T) {
	n := newTestNode(t, identity.RoleRelay)
	n.writeRevocationWithTwoWrongCharacters()
	n.writeFile("/network/"+SignerFileName, []byte(n.config.Credentials.FleetID()))
	n.requireRefusal()
}

func TestUpgradeOfARelayWithoutAValidRevocationAsksForTheCause(t *testing.T) {
	n := newTestNode(t, identity.RoleRelay)
	n.config.IsUpgrade = true
	n.writeRevocationWithTwoWrongCharacters()
	n.requireRefusal()
	// The operator says that the CA has changed.
	n.writeFile("/network/"+SignerFileName, nil)
	n.requireRevocationFromAPeer()
}

func TestUpgradeWithoutAValidRevocationReportsThem(t *testing.T) {
	n := newTestNode(t, identity.RoleRelay)
	n.writeRevocationWithTwoWrongCharacters()
	var log bytes.Buffer
	n.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	if n.requireRevocationFromAPeer(); !strings.Contains(log.String(), "no saved revocation has a valid signature") {
		t.Fatalf("the log is %q, expected a report of the void revocations", log.String())
	}
}

func TestUpgradedTabletWithoutAValidRevocationIsIncompleteUntilMarkComplete(t *testing.T) {
	n := newTestNode(t, identity.RoleTablet)
	n.config.IsUpgrade = true
	n.writeRevocationWithTwoWrongCharacters()
	requireNoError(t, n.addNames(n.start(), "resent"))
	s := n.start("resent")
	if !s.IsIncomplete() {
		t.Fatal("IsIncomplete = false after a save and a restart, expected true")
	}
	s.MarkComplete()
	if requireNoError(t, s.Save()); n.start("resent").IsIncomplete() {
		t.Fatal("IsIncomplete = true after MarkComplete and a restart, expected false")
	}
}
