package main

import (
	"context"

	"github.com/spf13/cobra"
)

func newForceReadyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "force-ready",
		Short: "Make a running node serve without catching up first",
		Long: "End the wait of a joining or recovering node, as \"dagkv serve --force-ready\" does at a start.\n" +
			"Its reads may then return older values than before. \"dagkv status\" names the devices that it waits for.",
		Args: requireArguments(0, 0),
	}
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		if err := session.ForceReady(ctx); err != nil {
			return err
		}
		return session.output.printResult(struct{}{}, "the node serves data")
	})
}
