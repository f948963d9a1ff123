package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
)

func (n *node) damageDisk(ctx context.Context) error {
	n.isDamaged.Store(true)
	return n.replaceDisk(ctx, 0, func() error { return corruptRandomFile(n.process.Config.DataDirectory) })
}

// damageWrite kills n, and flips one bit of one copy of a named write. It does not wait for a peer to hold that write.
func (n *node) damageWrite(name string) error {
	n.runner.mutex.Lock()
	marker := n.runner.markerByWrite[name]
	n.runner.mutex.Unlock()
	n.isDamaged.Store(true)
	n.kill()
	for _, path := range listStoreFiles(n.process.Config.DataDirectory, layout.LogDirectoryName) {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if offset := bytes.Index(content, marker); offset >= 0 && len(marker) > 0 {
			return flipBit(path, content, offset)
		}
	}
	return fmt.Errorf("no log file contains the random bytes of write %s", name)
}

// flipBit replaces the file at path, since other nodes may share it through a hard link.
func flipBit(path string, content []byte, offset int) error {
	content[offset] ^= 1 << rand.IntN(8)
	return errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600))
}

// listStoreFiles returns the files in the subdirectory name of the current store and of each retired one.
func listStoreFiles(dataDirectory, name string) []string {
	first, _ := filepath.Glob(filepath.Join(dataDirectory, name, "*")) // Glob fails only for a malformed pattern.
	later, _ := filepath.Glob(filepath.Join(dataDirectory, layout.StoreDirectoryPrefix+"*", name, "*"))
	return append(first, later...)
}

// corruptRandomFile flips one bit of a random file of a merge log, an index or the journal. It fails if there is no such file.
func corruptRandomFile(dataDirectory string) error {
	names := []string{layout.LogDirectoryName, layout.LogDirectoryName, layout.IndexDirectoryName, layout.IndexDirectoryName, layout.JournalDirectoryName}
	for _, nameIndex := range rand.Perm(len(names)) {
		paths := listStoreFiles(dataDirectory, names[nameIndex])
		for _, index := range rand.Perm(len(paths)) {
			content, err := os.ReadFile(paths[index])
			if err != nil {
				return err
			}
			if len(content) > 0 {
				return flipBit(paths[index], content, chooseOffset(len(content)))
			}
		}
	}
	return fmt.Errorf("%s has no file of a log, an index or the journal to damage", dataDirectory)
}

// chooseOffset favours a file's header and footer, which a reader parses before it can test a checksum.
func chooseOffset(fileSize int) int {
	const headerBytes = 64
	switch distance := rand.IntN(min(fileSize, headerBytes)); rand.IntN(4) {
	case 0:
		return distance
	case 1:
		return fileSize - 1 - distance
	default:
		return rand.IntN(fileSize)
	}
}

// recordRebuild records the start or the end of a rebuild of the index as a new disk, as for a start that finds the
// damage. On an intact disk the checker takes a rebuild for a violation. The caller holds sampleMutex.
func (n *node) recordRebuild(status statusResponse) (isRecorded bool) {
	hasStarted := status.IndexDamaged && status.State != "ready" && n.lastSample.State == "ready"
	if !n.isDamaged.Load() || !hasStarted && status.Counters.IndexRebuilds == n.rebuildCount {
		return false
	}
	if status.Counters.IndexRebuilds != n.rebuildCount {
		n.runner.recorder.Append(record.Event{Kind: record.KindFault, Node: n.Name, Name: "damaged index", Start: record.Now()})
	}
	n.rebuildCount = status.Counters.IndexRebuilds
	n.appendEvent(record.Event{Kind: record.KindDisk, Name: record.DiskRebuilt})
	return true
}

// isDamageResponse reports whether err is a documented response of a node that the harness has damaged.
func (n *node) isDamageResponse(err error) bool {
	return n.isDamaged.Load() && (getStatusCode(err) == http.StatusInsufficientStorage || strings.Contains(err.Error(), `"damaged"`))
}

// repairDamage verifies the node, which finds the damage that no read has met, until the node has repaired it all.
func (r *runner) repairDamage(ctx context.Context, n *node) {
	var lastError error
	err := waitUntil(ctx, convergenceWaitTimeout, "the damage is repaired", func() bool {
		lastError = n.api.verify(ctx)
		// A node that has rebuilt its index is recovering without a restart.
		status, _ := n.sampleStatus(ctx, false)
		return lastError == nil && status.State == "ready" && status.Health.Code != "storage_error"
	})
	if err != nil {
		r.recordFailure(ctx, n.Name, errors.Join(err, lastError))
	}
}
