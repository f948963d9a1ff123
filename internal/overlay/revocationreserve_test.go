package overlay

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// removeReserve gives node the state after a first start on a full disk.
func removeReserve(t *testing.T, node *testNode) {
	t.Helper()
	node.secretFiles.mutex.Lock()
	defer node.secretFiles.mutex.Unlock()
	node.secretFiles.reserve = revocationReserve{}
	requireNoError(t, os.Remove(node.getStatePath(reserveFileName)))
}

// stopWithUnsavedRevocation stops node with a revocation of name that neither copy has.
func stopWithUnsavedRevocation(t *testing.T, fleet testFleet, node *testNode, name string) {
	t.Helper()
	endFault := failRevocationSaves(t, node)
	if node.AddRevocation(fleet.revokeNames(name)) == nil {
		t.Fatal("AddRevocation = nil, expected a failed save")
	}
	node.stop(t)
	endFault()
}

func TestChangeOfAuthorityListsAnUnsavedRevocationOnce(t *testing.T) {
	t.Parallel()
	for name, hasReserve := range map[string]bool{"reserve": true, "marker": false} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			relay := fleet.startNode("relay", identity.RoleRelay)
			if !hasReserve {
				removeReserve(t, relay)
			}
			stopWithUnsavedRevocation(t, fleet, relay, "retired")
			checkNames := func(credentialsFile string, expected ...string) {
				t.Helper()
				names := ListPreviouslyRevoked(relay.settings.StateDirectory, identitytest.LoadCredentials(t, credentialsFile))
				if !slices.Equal(names, expected) {
					t.Errorf("ListPreviouslyRevoked = %q, expected %q", names, expected)
				}
			}
			firstFile, secondFile := relay.settings.CredentialsFile, newTestFleet(t).Enroll(t, "relay", identity.RoleRelay)
			checkNames(firstFile)
			checkNames(secondFile, "retired")
			relay.settings.CredentialsFile = secondFile
			relay.start(t).stop(t)
			// The second CA may have enrolled that name again.
			checkNames(secondFile)
			checkNames(newTestFleet(t).Enroll(t, "relay", identity.RoleRelay))
			if relay.settings.CredentialsFile = firstFile; !relay.start(t).IsRevoked("retired") {
				t.Error("a start with the credentials of another CA has erased the revocation")
			}
		})
	}
}

func TestDamagedReserveEntryIsNoChangeOfAuthority(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	stopWithUnsavedRevocation(t, fleet, relay, "depot-1")
	editFile(t, relay.getStatePath(reserveFileName), func(content []byte) []byte {
		raw := identity.SplitRevocations(content)[0]
		raw[strings.Index(string(raw), "depot-1")+len("depot-")] = '3'
		copy(content, identity.EncodeRevocations(identity.Revocation{Raw: raw}))
		return content
	})
	if names := ListPreviouslyRevoked(relay.settings.StateDirectory, relay.settings.Credentials); len(names) > 0 {
		t.Errorf("ListPreviouslyRevoked = %q, expected no name from a damaged entry", names)
	}
}

func TestMarkerOfAReplacedDirectoryReturnsOnceItIsReadable(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	tablet := fleet.startNode("tablet", identity.RoleTablet)
	removeReserve(t, tablet)
	stopWithUnsavedRevocation(t, fleet, tablet, "stolen")
	replaced := tablet.settings.StateDirectory
	tablet.settings.StateDirectory += ".1"
	for _, directories := range [][]string{{replaced}, nil} {
		if tablet.settings.ReplacedDirectories = directories; !tablet.start(t).IsRevoked("stolen") {
			t.Fatalf("the revocation is lost with ReplacedDirectories = %q", directories)
		}
		tablet.stop(t)
	}
}

// The link's goroutine must not leave the second revocation to the next retry, which a kill can precede.
func TestFullDiskKeepsEachReceivedRevocationAtOnce(t *testing.T) {
	t.Parallel()
	for name, hasReserve := range map[string]bool{"reserve": true, "marker": false} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			relay := fleet.startNode("relay", identity.RoleRelay)
			if !hasReserve {
				removeReserve(t, relay)
			}
			failRevocationSaves(t, relay)
			for index, name := range []string{"first", "second", "third"} {
				startTime := time.Now()
				requireNoError(t, relay.receiveRevocations(nil, credentialMessage{revocations: identity.SplitRevocations(fleet.revokeNames(name))}))
				hasTimedOut := time.Since(startTime) >= saveWaitTimeout
				countSaved := func() int {
					reserved, _ := os.ReadFile(relay.getStatePath(reserveFileName))
					markers, _ := filepath.Glob(relay.getStatePath(markerFilePrefix + "*"))
					return len(identity.SplitRevocations(reserved)) + len(markers)
				}
				if count := countSaved(); count != index+1 && !hasTimedOut {
					t.Fatalf("the disk has %d revocations after the receipt of %d", count, index+1)
				}
				waitUntil(t, "a slow save has ended", func() bool {
					relay.secretFiles.mutex.Lock()
					defer relay.secretFiles.mutex.Unlock()
					return countSaved() == index+1
				})
			}
		})
	}
}

func TestUnsavedRevocationOfTheNewAuthorityHidesNoEarlierOne(t *testing.T) {
	t.Parallel()
	for name, hasReserve := range map[string]bool{"reserve": true, "marker": false} {
		t.Run(name, func(t *testing.T) {
			fleet, newFleet := newTestFleet(t), newTestFleet(t)
			relay := fleet.startNode("relay", identity.RoleRelay)
			if !hasReserve {
				removeReserve(t, relay)
			}
			stopWithUnsavedRevocation(t, fleet, relay, "retired")
			added := newFleet.revokeNames("stolen")
			if hasReserve {
				editFile(t, relay.getStatePath(reserveFileName), func(content []byte) []byte {
					copy(content[len(trimReservePadding(content, identity.SplitRevocations(content))):], added)
					return content
				})
			} else {
				requireNoError(t, os.WriteFile(relay.getStatePath(getMarkerName(identity.SplitRevocations(added)[0])), nil, 0o600))
			}
			credentials := identitytest.LoadCredentials(t, newFleet.Enroll(t, "relay", identity.RoleRelay))
			if names := ListPreviouslyRevoked(relay.settings.StateDirectory, credentials); !slices.Equal(names, []string{"retired"}) {
				t.Errorf(`ListPreviouslyRevoked = %q, expected only "retired"`, names)
			}
		})
	}
}

func TestDamagedReserveEntryBesideAValidOneIsNoChangeOfAuthority(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	stopWithUnsavedRevocation(t, fleet, relay, "depot-1")
	editFile(t, relay.getStatePath(reserveFileName), func(content []byte) []byte {
		raw := identity.SplitRevocations(content)[0]
		raw[strings.Index(string(raw), "depot-1")+len("depot-")] = '3'
		copy(content, append(identity.EncodeRevocations(identity.Revocation{Raw: raw}), fleet.revokeNames("stolen")...))
		return content
	})
	if names := ListPreviouslyRevoked(relay.settings.StateDirectory, relay.settings.Credentials); len(names) > 0 {
		t.Errorf("ListPreviouslyRevoked = %q, expected no name from a damaged entry", names)
	}
}
