package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup [FILE]",
		Short: "Save a consistent archive of a running node",
		Long:  "Save a consistent tar archive of a running node, for \"dagkv restore\". It has all its datasets, and no credentials.",
		Args:  acceptArgumentOrFlag("out"),
	}
	outputFile := addOutputFlag(command)
	buildOptions := addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		node, err := describeNode(ctx, session)
		if err != nil {
			return err
		}
		var prunedCount uint64
		for i := range node.Datasets {
			if session.dataset == "" || session.dataset == node.Datasets[i].Name {
				prunedCount += node.Datasets[i].Status.PrunedBlocks
			}
		}
		if prunedCount > 0 {
			printWarning("the history in this backup lacks %d pruned blocks", prunedCount)
		}
		return saveOutput(session.output, getArgument(session.arguments, 0, *outputFile), func(output io.Writer) error {
			return session.Backup(ctx, output, buildOptions()...)
		})
	})
}
