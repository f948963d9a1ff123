package sim

// maxConnectionsWithoutProgress limits the consecutive connections of a link that carry minConnectionBytes and change
// neither disk. It is above 0 because the discovery of thousands of heads keeps its progress in memory.
const maxConnectionsWithoutProgress = 3

// progress is the durable sync position of one process.
type progress struct {
	process                  *process
	mergedCount, stagedCount uint64
	transferBytes            int64
	// diskErrorCount excuses a connection whose blocks could not be saved.
	diskErrorCount int
}

func (p *process) measureProgress() progress {
	measured := progress{process: p, mergedCount: p.view.End, stagedCount: p.view.StagedCount, diskErrorCount: p.faults.errorCount}
	for _, size := range listFileSizes(p.node.disk, transferDirectory) {
		measured.transferBytes += size
	}
	return measured
}

// isExemptFromProgress reports whether I8 does not cover n. The repair of a pack resumes from memory, and a damaged index awaits its rebuild.
func (n *node) isExemptFromProgress() bool {
	return n.process.store.CountDamaged() > 0 || n.process.store.HasDamagedIndex()
}

// checkProgress checks I8 for the previous connection, when the next one starts.
func (l *link) checkProgress() {
	previous := l.progress
	l.progress = [2]progress{l.ends[0].process.measureProgress(), l.ends[1].process.measureProgress()}
	if l.progress != previous || l.ends[0].isExemptFromProgress() || l.ends[1].isExemptFromProgress() {
		l.noProgressCount = 0
	} else if l.hasReachedByteLimit {
		l.noProgressCount++
	}
	if l.hasReachedByteLimit = false; l.noProgressCount > maxConnectionsWithoutProgress {
		l.world.failf("I8: %d connections of %v in a row carried %d bytes each and left no durable progress", l.noProgressCount, l, minConnectionBytes)
	}
}
