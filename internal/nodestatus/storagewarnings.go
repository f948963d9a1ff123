package nodestatus

import (
	"fmt"
	"strings"
)

const lastCopyAction = "Otherwise put it again from a backup, or delete the keys that refer to it; dagkv verify names it."

// addStorageWarnings raises the severity of health for conditions that need an operator before they affect sync.
// The code stays, since the node is as current as without them.
func addStorageWarnings(health Health, status Status) Health {
	if health.Severity != SeverityOK && health.Severity != SeverityInfo {
		return health
	}
	addWarning := func(message, action string) {
		health.Severity, health.Message = SeverityWarning, health.Message+"; "+message
		health.Action = strings.TrimSpace(health.Action + " " + action)
	}
	if status.DiskFilling {
		addWarning("at its present growth, the disk is full in "+formatDays(status.DiskDaysLeft),
			"Grow the disk, delete keys that are not needed, or limit the history with --retention-bytes or --retention-age.")
	}
	if status.AttachmentsRefused {
		addWarning("the disk has no room for further attachments", "Grow the disk. The attachments stay on the devices that have them until then.")
	}
	if status.DamagedAttachments > 0 {
		addWarning(FormatCount(uint64(status.DamagedAttachments), "attachment")+" failed a checksum",
			"Connect a device that has the content, and check the disk. "+lastCopyAction)
	}
	if status.LostAttachments > 0 {
		addWarning("the content of "+FormatCount(uint64(status.LostAttachments), "attachment")+" is missing", "Connect a device that has the content. "+lastCopyAction)
	}
	if status.ErasureOverdue {
		addWarning("values that are older than --retention-age are not erased yet",
			"Let a relay confirm this device's writes, free disk space, patch a key that the log names, or check the disk and the files in unreadable/.")
	}
	return health
}

func formatDays(dayCount float64) string {
	if dayCount < 1 {
		return "less than a day"
	}
	return fmt.Sprint("about ", FormatCount(uint64(dayCount), "day"))
}
