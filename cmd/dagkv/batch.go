package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newBatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "batch [FILE]",
		Short:   "Write several keys atomically",
		Example: `  echo '{"operations": [{"key": "a", "value": "1"}, {"key": "b", "delete": true}]}' | dagkv batch`,
		Args:    requireArguments(0, 1),
	}
	flags := addWriteFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		return readInput(ctx, getArgument(session.arguments, 0, standardStream), func(input io.Reader, _ int64) error {
			operations, err := protocol.DecodeBatch(protocol.DecodeText(input))
			if err != nil {
				return err
			}
			return flags.applyOperations(ctx, session, operations...)
		})
	})
}
