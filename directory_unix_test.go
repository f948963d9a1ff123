//go:build unix

package dagkv_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestWritesFailOnceTheirLogIsDeleted(t *testing.T) {
	for _, pattern := range []string{".", "log", "log/*"} {
		t.Run(pattern, func(t *testing.T) {
			fleet := newTestFleet(t)
			requireNoError(t, fleet.openReady("relay", identity.RoleRelay).Close())
			node, err := dagkv.Open(fleet.options["relay"])
			requireNoError(t, err)
			defer func() { _ = node.Close() }() // It reports the failure again.
			putValue(t, node, "before", "value")
			paths, err := filepath.Glob(filepath.Join(fleet.options["relay"].DataDirectory, pattern))
			requireNoError(t, err)
			for _, path := range paths {
				// The running node may create a file in a directory that is being emptied.
				waitUntil(t, path+" is removed", func() bool { return os.RemoveAll(path) == nil })
			}
			for attempt := range 3 {
				if _, err := node.Put(t.Context(), "after", []byte("value")); !errors.Is(err, dagkv.ErrStorage) {
					t.Fatalf("write %d returned %v, expected ErrStorage", attempt, err)
				}
			}
		})
	}
}
