package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newAcknowledgeLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge-loss",
		Short: "End a running node's report of writes that damage has destroyed",
		Args:  requireArguments(0, 0),
	}
	isOfAttachments := command.Flags().Bool("attachments", false, "instead let a relay's backups omit the attachments that it has lacked since its set-up, restore or upgrade")
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		if *isOfAttachments {
			count, err := session.AcknowledgeMissingAttachments(ctx)
			if err != nil {
				return err
			}
			return session.output.printResult(protocol.AcknowledgeAttachmentsResponse{AcknowledgedAttachments: count}, "backups omit %d more attachments until they arrive", count)
		}
		if err := session.AcknowledgeLoss(ctx); err != nil {
			return err
		}
		return session.output.printResult(struct{}{}, "the node reports no lost writes in the dataset %s", escapeText(cmp.Or(session.dataset, dagkv.DefaultDataset)))
	})
}

func newDropStagedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drop-staged",
		Short: "Remove the blocks that wait for a missing block",
		Long: "Remove the blocks that wait for a missing block. \"dagkv export --staged\" saves their writes beforehand.\n" +
			"A block that a peer has merged is fetched again, and this device's own writes become visible.",
		Args: requireArguments(0, 0),
	}
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		droppedCount, err := session.DropStaged(ctx)
		if err != nil {
			return err
		}
		return session.output.printResult(protocol.DropStagedResponse{DroppedBlocks: droppedCount}, "dropped %d staged blocks", droppedCount)
	})
}
