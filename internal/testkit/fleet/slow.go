package fleet

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
)

// injectSlowdown runs slowDown until its context ends at deadline. Like a paused node, n gets no new requests meanwhile.
func (r *runner) injectSlowdown(ctx context.Context, n *node, action scenario.Action, deadline time.Time,
	slowDown func(context.Context) error,
) {
	var start record.Time
	var end context.CancelFunc
	result := make(chan error, 1)
	r.faults.injectFault(faultSlot{nodeName: n.Name}, deadline, func() {
		var faultContext context.Context
		faultContext, end = context.WithCancel(ctx)
		start = record.Now()
		n.isUp.Store(false)
		go func() { result <- slowDown(faultContext) }()
	}, func() {
		end()
		r.recordFailure(ctx, n.Name, <-result)
		n.resumeTime.Store(int64(record.Now()))
		n.isUp.Store(true)
		r.recorder.Append(record.Event{Kind: record.KindFault, Node: n.Name, Name: string(action), Start: start})
	})
}

// stallFsync makes the fsyncs of n hang until ctx ends.
func (n *node) stallFsync(ctx context.Context) error {
	var faults faultsRequest
	if withheld := n.withheld.Load(); withheld != nil {
		faults = *withheld
	}
	faults.StallFsync = true
	if err := n.api.setFaults(ctx, &faults); err != nil {
		return err
	}
	<-ctx.Done()
	ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), requestTimeout, errRequestTimeout)
	defer cancel()
	faults.StallFsync = false
	return n.api.setFaults(ctx, &faults)
}
