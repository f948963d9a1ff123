package mobile

import (
	"context"
	"fmt"
	"time"

	"github.com/norvane/dagkv"
)

// statusInterval limits the callbacks of WatchStatus, since the counts change with every block.
const statusInterval = time.Second

// Status is the part of dagkv.Status that an app shows. GetStatusJSON has all of it.
type Status struct {
	// IsReady says that the node serves data.
	IsReady bool
	// HealthCode, Severity, Message and Action are those of dagkv.Health.
	HealthCode, Severity, Message, Action string
	// LagBlocks estimates the writes that connected peers have and this device lacks.
	LagBlocks int64
	// UnreplicatedBlocks counts the writes whose only copy is on this device.
	UnreplicatedBlocks int64
	// UnconfirmedBlocks counts the writes that no relay is known to have, although another tablet may.
	UnconfirmedBlocks int64
	// UnreplicatedAttachmentBytes is the content whose only copy is on this device. PinnedAttachmentBytes includes what awaits its second relay.
	UnreplicatedAttachmentBytes, PinnedAttachmentBytes int64
	// Progress is the part of the present catch-up that is done, from 0 to 1. SecondsLeft is -1 while it is unknown.
	Progress, SecondsLeft float64
}

// GetStatus returns the present status. It answers in every state, and reads nothing from disk. On the Node that Open has
// returned it covers all datasets: it has the worst health and the sums of the counts, and IsReady follows WaitUntilReady.
func (n *Node) GetStatus() *Status {
	status := n.getStatus()
	return &Status{
		IsReady:    status.State == dagkv.StateReady,
		HealthCode: string(status.Health.Code), Severity: string(status.Health.Severity), Message: status.Health.Message, Action: status.Health.Action,
		LagBlocks: int64(status.LagBlocks), UnreplicatedBlocks: int64(status.UnreplicatedBlocks), UnconfirmedBlocks: int64(status.UnconfirmedBlocks),
		UnreplicatedAttachmentBytes: status.UnreplicatedAttachmentBytes, PinnedAttachmentBytes: status.PinnedAttachmentBytes,
		Progress: status.Progress, SecondsLeft: status.SecondsLeft,
	}
}

// StatusListener receives the statuses of one subscription, in order, on a background thread.
type StatusListener interface {
	OnStatus(status *Status)
}

// WatchStatus reports the present status, and then each change, at most once a second, until Cancel or Close.
func (n *Node) WatchStatus(listener StatusListener) (*Subscription, error) {
	if listener == nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: listener is null", dagkv.ErrInvalid))
	}
	if n.closing.Err() != nil {
		return nil, prefixErrorCode(dagkv.ErrClosed)
	}
	ctx, cancel := context.WithCancel(n.closing)
	go func() {
		var reported Status
		for ctx.Err() == nil {
			// A status that was read during Close describes the shutdown.
			if status := n.GetStatus(); *status != reported && ctx.Err() == nil {
				reported = *status
				listener.OnStatus(status)
			}
			select {
			case <-time.After(statusInterval):
			case <-ctx.Done():
			}
		}
	}()
	return &Subscription{cancel: cancel}, nil
}
