package main

import (
	"context"

	"github.com/spf13/cobra"
)

func newConflictsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "conflicts [PREFIX]",
		Short: "List the keys that have more than one live version",
		Long: `List the keys that have more than one live version, each with its winning value.
"dagkv versions" shows the other versions, and a put or delete resolves the conflict.`,
		Args: acceptArgumentOrFlag("prefix"),
	}
	buildSelection, buildOptions := addScanFlags(command), addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		return session.output.printRecords(session.Conflicts(ctx, buildSelection(session.arguments), buildOptions()...))
	})
}
