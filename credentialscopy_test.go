package dagkv_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
)

func TestNodeRepairsItsCredentialsFile(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, path := fleet.openReady("tablet", identity.RoleTablet, relay), fleet.options["tablet"].CredentialsFile
	intact, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, tablet.Close()))
	info, err := os.Stat(path)
	requireNoError(t, err)
	// Damage keeps the modification time.
	requireNoError(t, errors.Join(os.WriteFile(path, make([]byte, len(intact)), 0o600), os.Chtimes(path, info.ModTime(), info.ModTime())))
	putValue(t, fleet.openReady("tablet", identity.RoleTablet, relay), "orders/1", "open")
	waitForKey(t, relay, "orders/1")
	if repaired, err := os.ReadFile(path); err != nil || !bytes.Equal(repaired, intact) {
		t.Errorf("the credentials file is not repaired: %v", err)
	}
}
