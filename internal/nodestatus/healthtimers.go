package nodestatus

import (
	"sync"
	"time"
)

const (
	// stallTimeout is how long a connected node may transfer nothing before its health is a warning.
	stallTimeout = 45 * time.Second
	// minProgressBytes of one connection count as progress, since a large block takes minutes on a slow link. Handshakes and pings are far smaller.
	minProgressBytes = 64 << 10
)

// HealthTimers measures the conditions whose severity rises with their duration. The health reporter calls Status once a second,
// so it needs no other caller. The zero value is ready, and it is safe for concurrent use.
type HealthTimers struct {
	mutex        sync.Mutex
	noRelaySince time.Time
	// stalledDuration is the connected time since download or upload last changed, whichever the health was waiting for.
	stalledDuration  time.Duration
	download, upload transferCounts
	updateTime       time.Time
}

// transferCounts changes whenever the transfer in one direction progresses.
type transferCounts struct {
	blockCount, stagedCount, snapshotBytes uint64
	// byteUnitCount is in units of minProgressBytes.
	byteUnitCount uint64
}

func getTransferCounts(status *Status) (download, upload transferCounts) {
	download = transferCounts{
		blockCount: status.Counters.BlocksReceived - status.Counters.BlocksDuplicate, stagedCount: status.StagedBlocks, snapshotBytes: uint64(status.SnapshotBytes),
	}
	upload.blockCount = status.ReplicatedBlocks
	for i := range status.Peers {
		if peer := &status.Peers[i]; peer.Connected {
			download.byteUnitCount += peer.BytesReceived / minProgressBytes
			upload.byteUnitCount += peer.BytesSent / minProgressBytes
		}
	}
	return download, upload
}

// UpdateStatus sets NoRelaySince and StalledSeconds of status.
func (t *HealthTimers) UpdateStatus(status *Status, lacksRelayRoute bool, now time.Time) {
	download, upload := getTransferCounts(status)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !lacksRelayRoute {
		t.noRelaySince = time.Time{}
	} else if t.noRelaySince.IsZero() {
		t.noRelaySince = now
	}
	status.NoRelaySince = t.noRelaySince.UTC()

	isStalled, elapsed := false, max(now.Sub(t.updateTime), 0)
	switch health := deriveSyncHealth(*status, now); health.Code {
	case HealthCatchingUp, HealthJoining, HealthRecovering:
		isStalled = health.Severity == SeverityInfo && download == t.download && !status.SnapshotInstalling
	case HealthUploading:
		isStalled = upload == t.upload
	case HealthReconnecting, HealthOffline:
		isStalled, elapsed = true, 0 // A stall often ends its connection, and continues on the next one.
	default:
	}
	if t.stalledDuration += elapsed; !isStalled || t.updateTime.IsZero() {
		t.stalledDuration = 0
	}
	t.download, t.upload, t.updateTime = download, upload, now
	status.StalledSeconds = t.stalledDuration.Truncate(time.Second).Seconds()
}
