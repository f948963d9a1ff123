package checker

import "github.com/norvane/dagkv/internal/testkit/fleet/record"

// checkReadiness requires that a disk that has served data keeps serving, also after a kill or a power loss.
// Otherwise a node could hide lost data behind a recovery, whose 503 responses violate no other check.
func (h *history) checkReadiness(n *node) {
	wasReady := false
	for _, event := range n.statusEvents {
		isReady := event.Kind == record.KindStatus && event.Status.State == "ready"
		if wasReady && !isReady && event.Kind == record.KindStatus {
			h.result.addViolation(WritesSurvive, "%s %s is %s on a disk that was ready and has not been replaced",
				formatTime(event.End), n.Name, event.Status.State)
		}
		wasReady = isReady
	}
}
