package overlay

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
)

func TestRelayReportsDevicesThatShareAName(t *testing.T) {
	t.Parallel()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	isReported := func() bool {
		content, err := os.ReadFile(logFile.Name())
		requireNoError(t, err)
		return strings.Contains(string(content), "share a name")
	}
	fleet := newTestFleet(t)
	relay := fleet.prepareNode("relay", identity.RoleRelay)
	relay.settings.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay.start(t))
	for startCount := range 3 {
		tablet.start(t)
		waitUntil(t, "the tablet has connected", func() bool { return relay.getServeCount() > startCount })
		tablet.stop(t)
	}
	if isReported() {
		t.Fatal("restarts of one device were reported as a shared name")
	}
	tablet.start(t)
	fleet.startNode("tablet", identity.RoleTablet, relay)
	waitUntil(t, "the relay reports the shared name", isReported)
}
