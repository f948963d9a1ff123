package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/norvane/dagkv/internal/fleet/record"
)

var errDamagedIndex = errors.New("the node needs a restart to rebuild its index")

func (n *node) hasDamagedIndex(status statusResponse) bool {
	return n.isDamaged.Load() && status.Health.Code == "storage_error"
}

// damageDisk only kills a node that has unreplicated writes and a damaged index. Those writes must survive the rebuild.
func (n *node) damageDisk(ctx context.Context) error {
	n.isDamaged.Store(true)
	err := n.replaceDisk(ctx, 0, func() error { return corruptRandomFile(n.process.Config.DataDirectory) })
	if errors.Is(err, errDamagedIndex) {
		n.kill()
		return nil
	}
	return err
}

// corruptRandomFile flips one bit of a random file of the merge log or the index.
func corruptRandomFile(dataDirectory string) error {
	logFiles, _ := filepath.Glob(filepath.Join(dataDirectory, "log", "*"))
	indexFiles, _ := filepath.Glob(filepath.Join(dataDirectory, "index", "*"))
	paths := [][]string{logFiles, indexFiles}[rand.IntN(2)]
	for _, index := range rand.Perm(len(paths)) {
		content, err := os.ReadFile(paths[index])
		if err != nil {
			return err
		}
		if len(content) > 0 {
			content[rand.IntN(len(content))] ^= 1
			// Other nodes may share the file through a hard link.
			return errors.Join(os.Remove(paths[index]), os.WriteFile(paths[index], content, 0o600))
		}
	}
	return nil
}

// isDamageResponse reports whether err is a documented response of a node that the harness has damaged.
func (n *node) isDamageResponse(err error) bool {
	return n.isDamaged.Load() && (getStatusCode(err) == http.StatusInsufficientStorage || strings.Contains(err.Error(), `"damaged"`))
}

// repairDamage follows the runbook: it verifies the node, and restarts it if the index is damaged.
func (r *runner) repairDamage(ctx context.Context, n *node) {
	var lastError error
	err := waitUntil(ctx, settleTimeout, "the damage is repaired", func() bool {
		lastError = n.api.verify(ctx)
		if status, _ := n.sample(ctx, false); n.hasDamagedIndex(status) {
			r.recorder.Append(record.Event{Kind: record.KindFault, Node: n.Name, Name: "damaged index", Start: record.Now()})
			r.killAndRestart(ctx, n)
			return false
		}
		return lastError == nil && n.isReady.Load()
	})
	if err != nil {
		r.recordFailure(ctx, n.Name, errors.Join(err, lastError))
	}
}
