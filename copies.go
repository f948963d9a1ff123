package dagkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/syncer"
)

// requiredRelayCount copies outlast the loss of one relay.
const requiredRelayCount = 2

// copyCheck decides whether the node may give up its copy of a dataset, in a wipe or by leaving the dataset.
// It holds once enough other devices have just answered that they have the node's blocks and attachments.
type copyCheck struct {
	node *Node
	run  *instance.Run
	// isHandOver marks a dataset that the node is leaving. That needs a relay even if none is known, and none of the relays' attachments.
	isHandOver bool
	blocks     *syncer.CopyCheck
	// attachments is nil until the blocks have been confirmed once, since the relays take files only after their references.
	attachments *attachment.CopyCheck
	// awaitsAttachments says that the last call of poll has ended in the wait for attachments.
	awaitsAttachments bool
}

// newCopyCheck returns a check of the current heads.
func (n *Node) newCopyCheck(run *instance.Run, isHandOver bool) *copyCheck {
	return &copyCheck{node: n, run: run, isHandOver: isHandOver, blocks: run.Replica.NewCopyCheck()}
}

// countRelays returns how many other relays must have the data. It is 0 if the node knows none, and a tablet then suffices.
func (c *copyCheck) countRelays() int {
	n := c.node
	count := min(len(n.listOtherRelays(c.run.Replica)), requiredRelayCount)
	switch {
	case count == 0 && slices.ContainsFunc(c.run.Replica.ListRelays(), n.isWritingRelay):
		return 1 // No descriptor names a head-office relay.
	case !c.isHandOver:
		return count
	case !n.isRelay() && c.run.Store.View().Replication.LastNumber == 0 && n.statements.Set.GetRights(n.describeSelf(), n.name).Access == statement.AccessRead:
		return 1 // A tablet that goes on as a reader keeps its copy, and this one has no write that only it could upload.
	}
	return max(1, count)
}

// isWritingRelay reports whether the relay name has write access to the dataset, without which its copy does not count.
func (n *Node) isWritingRelay(name string) bool {
	return n.statements.Set.GetRights(statement.Device{Name: name, IsRelay: true}, n.name).Access == statement.AccessWrite
}

// poll reports whether the copy may be given up now. Call it after each tick of the replica. It blocks while attachments are unconfirmed.
func (c *copyCheck) poll(ctx context.Context) (isConfirmed bool, err error) {
	if !c.pollBlocks() {
		return false, nil
	}
	c.awaitsAttachments = true
	hasWaited, err := c.waitForAttachments(ctx)
	if errors.Is(err, attachment.ErrOnlyCopy) {
		return false, fmt.Errorf("%w: %w; a wipe would lose it, so add a second relay first, or restore a backup afterwards", ErrUnavailable, err)
	} else if err != nil {
		return false, err
	}
	if c.awaitsAttachments = false; hasWaited {
		c.blocks.Repeat() // A relay may have lost its disk during the wait.
	}
	return c.pollBlocks() && !hasWaited, nil
}

func (c *copyCheck) pollBlocks() bool {
	c.blocks.RequireRelays(c.countRelays())
	return c.run.Store.View().BlockCount == 0 || c.blocks.Poll(time.Now())
}

func (c *copyCheck) waitForAttachments(ctx context.Context) (hasWaited bool, err error) {
	n, service := c.node, c.run.Attachments
	ctx, cancel := c.run.DeriveContext(ctx)
	defer cancel()
	if c.attachments != nil {
		return c.attachments.Wait(ctx, c.countRelays)
	}
	if !c.isHandOver {
		if err := service.WaitUntilCopied(ctx); err != nil {
			return false, err
		}
	}
	hadPins := service.HasPins()
	c.attachments, err = service.NewCopyCheck(ctx, !n.isRelay() && !n.statements.Set.GetRights(n.describeSelf(), n.name).MayUpload())
	return err == nil && (hadPins || !c.attachments.IsEmpty()), err
}

// describeWait names what the check lacks.
func (c *copyCheck) describeWait() string {
	subject := "blocks"
	if c.awaitsAttachments {
		subject = "attachments"
	}
	switch c.countRelays() {
	case 0:
		return fmt.Sprintf("no connected peer has confirmed all %s of this node", subject)
	case 1:
		return fmt.Sprintf("no connected relay that is ready has confirmed all %s of this node", subject)
	}
	return fmt.Sprintf("fewer than two ready relays have confirmed all %s of this node; start the dataset's relays, or revoke those that are gone for good", subject)
}
