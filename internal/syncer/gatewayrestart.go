package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/readiness"
)

// A gateway is a tablet that forwards uploads. Its new run knows of none until their tablets have reconnected, to it or to any other node.
// So its restart counts as an interrupted upload that no connection resumes, and that ends a cutoff with wire.Heads.HasGatewayRestart.

// maxGatewayRestartWait limits the wait across further restarts of a gateway that announces no upload between them.
const maxGatewayRestartWait = 4 * readiness.InterruptedUploadTimeout

// recordGatewayRestarts runs at the peer's first announcement, before the peer's interrupted uploads are resumed.
func (s *Session) recordGatewayRestarts(now time.Time) {
	var restarts []interruptedUpload
	for index := range s.replica.carryover.interruptedUploads {
		upload := &s.replica.carryover.interruptedUploads[index]
		if upload.peerName != s.peer.Name || upload.gatewayRunID == 0 || upload.gatewayRunID == s.hello.RunID {
			continue
		}
		expiry := upload.expiry
		if now.Before(expiry) && (!upload.isRestart() || now.Sub(upload.restartedAt) <= maxGatewayRestartWait-readiness.InterruptedUploadTimeout) {
			expiry = now.Add(readiness.InterruptedUploadTimeout)
		}
		if upload.isRestart() {
			upload.gatewayRunID, upload.expiry = s.hello.RunID, expiry
			continue
		}
		upload.probes = nil // Only the run that has ended can interpret their cutoffs.
		parts := []uploadPart{{startedAt: upload.parts[0].startedAt}}
		restarts = append(restarts, interruptedUpload{peerName: s.peer.Name, parts: parts, expiry: expiry, gatewayRunID: s.hello.RunID, restartedAt: now})
	}
	for _, restart := range restarts {
		s.replica.addInterruptedUpload(restart)
	}
}

func (u *interruptedUpload) isRestart() bool { return !u.restartedAt.IsZero() }
