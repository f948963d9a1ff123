package revocation

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testNode is a disk and the credentials of its next start. inject, unless nil, fails operations.
type testNode struct {
	t      *testing.T
	fleet  *identitytest.Fleet
	config Config
	inject func(errorfs.Op) error
}

func newTestNode(t *testing.T, role identity.Role) *testNode {
	n := &testNode{t: t, fleet: identitytest.NewFleet(t)}
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if n.inject == nil {
			return nil
		}
		return n.inject(op)
	}))
	n.config = Config{FS: fileSystem, ControlDirectory: "/control", InboxDirectories: []string{"/network", "/replaced"}, Logger: slog.New(slog.DiscardHandler)}
	n.config.Credentials = identitytest.LoadCredentials(t, n.fleet.Enroll(t, "node", role))
	requireNoError(t, errors.Join(fileSystem.MkdirAll("/network", 0o700), fileSystem.MkdirAll("/replaced", 0o700)))
	return n
}

// changeAuthority returns a function that restores the current CA.
func (n *testNode) changeAuthority() (restore func()) {
	fleet, credentials := n.fleet, n.config.Credentials
	n.fleet = identitytest.NewFleet(n.t)
	n.config.Credentials = identitytest.LoadCredentials(n.t, n.fleet.Enroll(n.t, "node", credentials.Role))
	return func() { n.fleet, n.config.Credentials = fleet, credentials }
}

func (n *testNode) revokeNames(names ...string) (data []byte) {
	for _, name := range names {
		n.fleet.Enroll(n.t, name, identity.RoleTablet)
		data = append(data, n.fleet.Revoke(n.t, name)...)
	}
	return data
}

func (n *testNode) writeFile(path string, content []byte) {
	requireNoError(n.t, fileutil.WriteFile(n.config.FS, path, content))
}

// start opens the store, saves it as a node does, and requires exactly expectedNames to be revoked.
func (n *testNode) start(expectedNames ...string) *Store {
	n.t.Helper()
	s, err := Open(n.config)
	requireNoError(n.t, err)
	if err := s.Save(); n.inject == nil {
		requireNoError(n.t, err)
	}
	var names []string
	for _, revocation := range s.Set.List() {
		names = append(names, revocation.Name)
	}
	if slices.Sort(names); !slices.Equal(names, slices.Sorted(slices.Values(expectedNames))) {
		n.t.Fatalf("the revoked names are %q, expected %q", names, expectedNames)
	}
	return s
}

func (n *testNode) addNames(s *Store, names ...string) error {
	_, err := s.addValid(identity.SplitRevocations(n.revokeNames(names...)))
	requireNoError(n.t, err)
	return s.Save()
}

func (n *testNode) requireRefusal() {
	n.t.Helper()
	if _, err := Open(n.config); err == nil || !strings.Contains(err.Error(), "could admit a revoked device") {
		n.t.Fatalf("Open returned %v, expected a refusal", err)
	}
}

func requirePreviousNames(t *testing.T, s *Store, expected ...string) {
	t.Helper()
	if names := s.ListPreviouslyRevoked(); !slices.Equal(names, expected) {
		t.Fatalf("ListPreviouslyRevoked = %q, expected %q", names, expected)
	}
}

func failOperations(err error, kinds ...errorfs.OpKind) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) {
			return err
		}
		return nil
	}
}

func TestFullDiskSavesRevocationsAcrossRestarts(t *testing.T) {
	n := newTestNode(t, identity.RoleRelay)
	n.start()
	var names []string
	for range 2 {
		n.inject = failOperations(syscall.ENOSPC, errorfs.OpCreate)
		for range 2 {
			s := n.start(names...)
			for range 100 {
				names = append(names, fmt.Sprintf("%0*d", identity.MaxNameBytes, len(names)))
			}
			requireNoError(t, n.addNames(s, names[len(names)-100:]...))
		}
		n.inject = nil
		n.start(names...)
	}
}

func TestMarkersKeepRevocationsThatNoBlockTakes(t *testing.T) {
	for _, hasControlFile := range []bool{false, true} {
		n, name := newTestNode(t, identity.RoleRelay), strings.Repeat("n", identity.MaxNameBytes)
		if hasControlFile {
			n.start()
		}
		n.inject = failOperations(syscall.ENOSPC, errorfs.OpFileWrite, errorfs.OpFileWriteAt)
		if n.addNames(n.start(), name) == nil || n.addNames(n.start(name), "second") == nil {
			t.Fatal("Save succeeds although every write fails")
		}
		n.inject = nil
		n.start(name, "second")
		if names, err := n.config.FS.List("/network"); len(names) > 0 || err != nil {
			t.Fatalf("the inbox has %q, %v after a save", names, err)
		}
		n.start(name, "second")
	}
}

func TestDestroyedRevocationsStopOnlyARelay(t *testing.T) {
	for _, role := range []identity.Role{identity.RoleRelay, identity.RoleTablet} {
		n := newTestNode(t, role)
		requireNoError(t, n.addNames(n.start(), "stolen"))
		paths := control.ListPaths(n.config.FS, "/control", RecordName)
		for _, path := range paths {
			n.writeFile(path, nil)
			n.start("stolen")
		}
		n.inject = failOperations(fileutil.ErrReadOutage, errorfs.OpFileReadAt)
		if _, err := Open(n.config); !errors.Is(err, fileutil.ErrReadOutage) {
			t.Fatalf("Open returned %v during a read outage", err)
		}
		n.inject = failOperations(syscall.EIO, errorfs.OpFileReadAt)
		if role == identity.RoleRelay {
			n.requireRefusal()
		} else {
			n.start()
		}
		n.inject = nil
		n.start("stolen")
	}
}

func TestChangeOfAuthorityListsTheRevokedNamesUntilTheyAreForgotten(t *testing.T) {
	for name, revoke := range map[string]func(*testNode){
		"control file": func(n *testNode) { requireNoError(t, n.addNames(n.start(), "retired")) },
		"backup":       func(n *testNode) { n.writeFile("/network/"+BackupFileName, n.revokeNames("retired")) },
		"reserve":      func(n *testNode) { n.writeFile("/network/reserved-revocations.pem", n.revokeNames("retired")) },
		"marker": func(n *testNode) {
			n.writeFile("/network/"+markerPrefix+base64.RawURLEncoding.EncodeToString(identity.SplitRevocations(n.revokeNames("retired"))[0]), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, identity.RoleRelay)
			revoke(n)
			restoreAuthority := n.changeAuthority()
			requireNoError(t, n.addNames(n.start(), "stolen"))
			s := n.start("stolen")
			requirePreviousNames(t, s, "retired")
			s.ClearPreviouslyRevoked()
			requireNoError(t, s.Save())
			requirePreviousNames(t, n.start("stolen"))
			n.changeAuthority()
			requirePreviousNames(t, n.start(), "stolen")
			restoreAuthority()
			n.start("retired")
		})
	}
}

func TestUpgradeReadsEveryFileOfStoreFormat3(t *testing.T) {
	n := newTestNode(t, identity.RoleRelay)
	saved := n.revokeNames("saved")
	n.writeFile("/network/"+BackupFileName, saved[:50])
	n.writeFile("/network/"+copyFileName, saved)
	n.writeFile("/network/"+SignerFileName, []byte(n.config.Credentials.FleetID()))
	n.writeFile("/network/reserved-revocations.pem", append(n.revokeNames("reserved"), bytes.Repeat([]byte{'\n'}, 1000)...))
	n.writeFile("/network/unreadable-revocations-0.pem", n.revokeNames("unreadable"))
	n.writeFile("/replaced/"+BackupFileName, n.revokeNames("replaced"))
	restoreAuthority := n.changeAuthority()
	n.writeFile("/network/"+foreignFileName, n.revokeNames("foreign"))
	restoreForeignAuthority := n.changeAuthority()
	restoreAuthority()
	n.inject = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && (strings.Contains(op.Path, "unreadable") || strings.Contains(op.Path, "replaced")) {
			return syscall.EIO
		}
		return nil
	}
	n.start("saved", "reserved")
	n.inject = nil
	for range 2 {
		requirePreviousNames(t, n.start("saved", "reserved", "unreadable", "replaced"))
	}
	restoreForeignAuthority()
	n.start("foreign")
}

func TestUpgradeRepairsOneWrongCharacter(t *testing.T) {
	for name, damage := range map[string]func(content []byte){
		"format":         func(content []byte) { content[33] ^= 3 },
		"name":           func(content []byte) { content[46] ^= 1 },
		"invalid base64": func(content []byte) { content[40] ^= 0x80 },
		"PEM label":      func(content []byte) { content[3] ^= 1 },
		"padding":        func(content []byte) { content[bytes.IndexByte(content, '=')] = '9' },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, identity.RoleRelay)
			content := n.revokeNames("stolen1") // This entry has one character of padding.
			damage(content)
			n.writeFile("/network/"+BackupFileName, content)
			for range 2 {
				requirePreviousNames(t, n.start("stolen1"))
			}
		})
	}
}

func TestUpgradeOfARelayRefusesDestroyedRevocations(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, identity.RoleRelay)
	intact, raw := n.revokeNames("intact"), identity.SplitRevocations(n.revokeNames("stolen"))[0]
	raw[20], raw[30] = raw[20]^1, raw[30]^1
	damaged := identity.EncodeRevocations(identity.Revocation{Raw: raw})
	for _, content := range [][]byte{slices.Concat(intact, damaged), make([]byte, len(intact)), nil} {
		n.writeFile("/network/"+BackupFileName, content)
		n.requireRefusal()
	}
	n.writeFile("/network/"+BackupFileName, damaged)
	n.writeFile("/network/"+SignerFileName, []byte(n.config.Credentials.FleetID()))
	n.requireRefusal()
}
