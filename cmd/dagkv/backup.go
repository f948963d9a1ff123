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
		Long:  "Save a consistent tar archive of a running node, for \"dagkv restore\". It has the data and no credentials.",
		Args:  acceptArgumentOrFlag("out"),
	}
	outputFile := addOutputFlag(command)
	buildOptions := addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		status, err := fetchStatus(ctx, session)
		if err != nil {
			return err
		}
		if status.PrunedBlocks > 0 {
			printWarning("the history in this backup lacks %d pruned blocks", status.PrunedBlocks)
		}
		return saveOutput(session.output, getArgument(session.arguments, 0, *outputFile), func(output io.Writer) error {
			return session.Backup(ctx, output, buildOptions()...)
		})
	})
}
