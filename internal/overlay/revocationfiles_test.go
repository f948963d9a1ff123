package overlay

import (
	"errors"
	"strings"
	"syscall"
	"testing"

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
