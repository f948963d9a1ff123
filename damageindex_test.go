package dagkv_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestDamagedValueWithoutHistoryIsErrDamaged(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.SnapshotMinBytes = 100 << 10 }
	relay := fleet.openReady("relay", identity.RoleRelay)
	value := makeRandomBytes(9, 50_000)
	putValue(t, relay, "damaged", string(value))
	overwriteKeys(t, relay, 1, 200, 10_000)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	tables, _ := filepath.Glob(filepath.Join(fleet.options["tablet"].DataDirectory, "index", "*.sst"))
	for _, table := range tables {
		content, err := os.ReadFile(table)
		requireNoError(t, errors.Join(err, os.WriteFile(table, bytes.Replace(content, value[1000:1016], make([]byte, 16), 1), 0o600)))
	}

	tablet := fleet.open("tablet", identity.RoleTablet)
	_, getError := tablet.Get(t.Context(), "damaged")
	var scanError error
	for _, err := range tablet.Scan(t.Context(), dagkv.ScanOptions{}) {
		scanError = err
	}
	if !errors.Is(getError, dagkv.ErrDamaged) || !errors.Is(scanError, dagkv.ErrDamaged) {
		t.Fatalf("Get = %v and Scan = %v, expected ErrDamaged", getError, scanError)
	}
	requireNoError(t, tablet.Close())
	requireValue(t, fleet.openReady("tablet", identity.RoleTablet, relay), "damaged", string(value))
}
