package main

import (
	"context"

	"github.com/spf13/cobra"
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{Use: "scan [PREFIX]", Short: "List keys and values in key order", Args: acceptArgumentOrFlag("prefix")}
	buildSelection, buildOptions := addScanFlags(command), addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		selection := buildSelection(session.arguments)
		if session.output.asJSON && !session.output.isTerminal {
			// The response already has the output format.
			return session.Export(ctx, selection, session.output, buildOptions()...)
		}
		return session.output.printRecords(session.Scan(ctx, selection, buildOptions()...))
	})
}
