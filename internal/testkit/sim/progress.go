package sim

import (
	"bytes"
	"strings"

	"github.com/norvane/dagkv/internal/fileutil"
)

// maxConnectionsWithoutProgress limits the consecutive connections of a link that carry minConnectionBytes and change
// neither disk. It is above 0 because the discovery of thousands of heads keeps its progress in memory.
const maxConnectionsWithoutProgress = 3

// progress is the sync position of one process. It includes the commits whose fsync is pending: several connections
// can start and end during one fsync, and each block counts for the connection that has delivered it.
type progress struct {
	process                  *process
	mergedCount, stagedCount uint64
	// filledCount is the number of blocks that the node has stored inside its holes.
	filledCount   uint64
	transferBytes int64
	// diskErrorCount excuses a connection whose blocks could not be saved.
	diskErrorCount int
	// damagedCount falls with each repaired pack.
	damagedCount uint64
}

func (p *process) measureProgress() progress {
	view := p.store.GetLatestView()
	measured := progress{process: p, mergedCount: view.End, stagedCount: view.StagedCount, diskErrorCount: p.faults.errorCount}
	measured.damagedCount = p.store.CountDamaged()
	for _, fill := range view.Fills {
		measured.filledCount += fill.Positions.Len()
	}
	for _, size := range listFileSizes(p.node.disk, transferDirectory) {
		measured.transferBytes += size
	}
	return measured
}

// measureLayerFiles returns the saved bytes of each layer file of a node. A partial file has its final size, and zeros in place of the missing bytes.
func (n *node) measureLayerFiles() map[string]int64 {
	savedBytes := make(map[string]int64)
	directory := cutDirectory
	if !n.isRelay {
		directory = n.process.store.GetLayerDirectory()
	}
	for path, size := range listFileSizes(n.disk, directory) {
		name, isPartial := strings.CutSuffix(path, ".part")
		if isPartial {
			content, _ := fileutil.ReadFile(n.disk, path) // An unreadable file has no saved bytes.
			size = int64(len(content) - bytes.Count(content, []byte{0}))
		}
		savedBytes[name] = size
	}
	return savedBytes
}

// updateLayerProgress reports whether the previous connection has sent file data to a node that has saved more of a layer file since.
func (l *link) updateLayerProgress() (hasGrown bool) {
	for i, end := range l.ends {
		savedBytes := end.measureLayerFiles()
		for name, byteCount := range savedBytes {
			hasGrown = hasGrown || l.hasReceivedFileData[i] && byteCount > l.savedLayerBytes[i][name]
		}
		l.savedLayerBytes[i], l.hasReceivedFileData[i] = savedBytes, false
	}
	return hasGrown
}

// isExemptFromProgress reports whether I8 does not cover n. A damaged index awaits its rebuild.
func (n *node) isExemptFromProgress() bool {
	return n.process.store.HasDamagedIndex()
}

// checkProgress checks I8 for the previous connection, when the next one starts.
func (l *link) checkProgress() {
	previous := l.progress
	l.progress = [2]progress{l.ends[0].process.measureProgress(), l.ends[1].process.measureProgress()}
	if l.updateLayerProgress() || l.progress != previous || l.ends[0].isExemptFromProgress() || l.ends[1].isExemptFromProgress() {
		l.noProgressCount = 0
	} else if l.hasReachedByteLimit {
		l.noProgressCount++
	}
	if l.hasReachedByteLimit = false; l.noProgressCount > maxConnectionsWithoutProgress {
		l.world.failf("I8: %d connections of %v in a row carried %d bytes each and left no durable progress", l.noProgressCount, l, minConnectionBytes)
	}
}
