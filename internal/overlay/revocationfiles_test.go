package overlay

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
)

func TestRevocationsSurviveReadErrorsInBothCopies(t *testing.T) {
	t.Parallel()
	for name, readError := range map[string]error{"outage": fileutil.ErrReadOutage, "bad sectors": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			tablet := fleet.startNode("tablet", identity.RoleTablet)
			requireNoError(t, tablet.AddRevocation(fleet.revokeNames("stolen")))
			tablet.stop(t)
			config := tablet.config
			config.StateFS = errorfs.Wrap(fileutil.Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileRead && strings.HasSuffix(operation.Path, ".pem") {
					return readError
				}
				return nil
			}))
			started, err := Start(config)
			if err == nil {
				requireNoError(t, started.Close())
			}
			if isOutage := errors.Is(readError, fileutil.ErrReadOutage); (err != nil) != isOutage {
				t.Errorf("Start = %v, expected a failure = %t", err, isOutage)
			}
			if !tablet.start(t).IsRevoked("stolen") {
				t.Fatal("the revocation is lost after the read errors have ended")
			}
		})
	}
}

func TestRevocationsOfAReplacedDirectoryReturnOnceItIsReadable(t *testing.T) {
	fleet := newTestFleet(t)
	tablet := fleet.startNode("tablet", identity.RoleTablet)
	requireNoError(t, tablet.AddRevocation(fleet.revokeNames("stolen")))
	replaced := tablet.settings.StateDirectory
	tablet.settings.StateDirectory += ".1"
	for _, directories := range [][]string{{replaced + ".absent", replaced}, nil} {
		tablet.stop(t)
		if tablet.settings.ReplacedDirectories = directories; !tablet.start(t).IsRevoked("stolen") {
			t.Fatalf("the revocation is lost with ReplacedDirectories = %q", directories)
		}
	}
}

func TestUpgradeRepairsTheOnlyRevocation(t *testing.T) {
	t.Parallel()
	for field, offset := range map[string]int{"format": 0, "name": 10, "signature": 20} {
		t.Run(field, func(t *testing.T) {
			fleet := newTestFleet(t)
			relay := fleet.startNode("relay", identity.RoleRelay)
			relay.stop(t)
			raw := identity.SplitRevocations(fleet.revokeNames("stolen"))[0]
			raw[offset] ^= 3
			requireNoError(t, removeFile(relay.getStatePath(signerFileName), nil))
			requireNoError(t, identity.WriteSecret(relay.getStatePath(RevocationFileName), identity.EncodeRevocations(identity.Revocation{Raw: raw})))
			if names := ListPreviouslyRevoked(relay.settings.StateDirectory, relay.settings.Credentials); len(names) > 0 {
				t.Errorf("ListPreviouslyRevoked = %q, expected no name from a damaged entry", names)
			}
			for index := range 2 {
				if !relay.start(t).IsRevoked("stolen") {
					t.Fatalf("the revocation is lost at start %d", index+1)
				}
				relay.stop(t)
			}
		})
	}
}

// A character that becomes padding, or the reverse, changes the length of the entry by one byte.
func TestUpgradeRepairsThePaddingOfTheOnlyRevocation(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	credentials := fleet.startNode("relay", identity.RoleRelay).settings.Credentials
	expected := fleet.revokeNames("stolen1") // This entry has one character of padding.
	raw := identity.SplitRevocations(expected)[0]
	for _, damaged := range [][]byte{raw[:len(raw)-1], append(raw, 61)} {
		contents := [][]byte{identity.EncodeRevocations(identity.Revocation{Raw: damaged})}
		if repairSingleRevocation(contents, nil, credentials); string(contents[0]) != string(expected) {
			t.Errorf("an entry of %d bytes is repaired to %q, expected %q", len(damaged), contents[0], expected)
		}
	}
}

func TestTabletRepairsARevocationWithoutAnIntactCopy(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(content []byte){
		"flipped bit":    func(content []byte) { content[80] ^= 1 },
		"invalid base64": func(content []byte) { content[40] ^= 0x80 },
		"PEM label":      func(content []byte) { content[3] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			tablet := fleet.startNode("tablet", identity.RoleTablet)
			requireNoError(t, tablet.AddRevocation(fleet.revokeNames("stolen")))
			tablet.stop(t)
			for _, path := range listRevocationFiles(t, tablet) {
				editFile(t, path, func(content []byte) []byte {
					damage(content)
					return content
				})
			}
			for index := range 2 {
				if !tablet.start(t).IsRevoked("stolen") {
					t.Fatalf("the tablet admits a revoked device at start %d", index+1)
				}
				tablet.stop(t)
			}
		})
	}
}

// A backup and an earlier release have one copy and no signer file.
func TestRelayStartsWithANewerRevocationOfAnotherAuthority(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.prepareNode("relay", identity.RoleRelay)
	relay.settings.CredentialsFile = fleet.EnrollAt(t, "relay", identity.RoleRelay, time.Now().Add(-time.Hour))
	relay.start(t).stop(t)
	requireNoError(t, removeFile(relay.getStatePath(signerFileName), nil))
	requireNoError(t, identity.WriteSecret(relay.getStatePath(RevocationFileName), newTestFleet(t).revokeNames("retired")))
	if relay.start(t).IsRevoked("retired") {
		t.Error("the relay enforces a revocation of another CA")
	}
}
