package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
)

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete KEY", Short: "Delete a key", Args: requireArguments(1, 1)}
	operation := dagkv.Operation{Delete: true}
	addVersionConditions(command, &operation)
	flags := addWriteFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		operation.Key = session.arguments[0]
		return flags.applyOperations(ctx, session, operation)
	})
}
