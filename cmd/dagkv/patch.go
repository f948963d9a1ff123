package main

import (
	"bytes"
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newPatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "patch KEY [JSON]",
		Short: "Change members of a JSON document, so that concurrent edits merge",
		Long: `Set top-level members of a document to those of a JSON object: the argument, or else the content of --file or standard input.
null removes a member. "dagkv get --document" prints the merge of concurrent patches.
The exit code is 4 when a condition fails, or when a member has a higher rank than the patch.`,
		Example: `  dagkv patch orders/1 '{"status": "completed"}' --rank status=5`,
		Args:    requireArguments(1, 2),
	}
	var operation dagkv.Operation
	patchFile := command.Flags().String("file", standardStream, "read the patch from this `file`")
	ranks := command.Flags().StringArray("rank", nil, "the rank of a patched member, as `MEMBER=RANK`; may be repeated, and the default is 0")
	command.Flags().BoolVar(&operation.IfAbsent, "if-absent", false, "write only if the key has no value on the node")
	command.Flags().BoolVar(&operation.IfPresent, "if-present", false, "write only if the key has a value on the node")
	addVersionConditions(command, &operation)
	flags := addWriteFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) (err error) {
		operation.Key = session.arguments[0]
		if operation.Ranks, err = protocol.ParseRanks(*ranks); err != nil {
			return err
		}
		text, err := readValueArgument(ctx, command, session.arguments, *patchFile)
		if err != nil {
			return err
		}
		if operation.Patch, err = io.ReadAll(protocol.DecodeText(bytes.NewReader(text))); err != nil {
			return err
		}
		if err := dagkv.ValidateOperation(operation); err != nil {
			return err
		}
		return flags.applyOperations(ctx, session, operation)
	})
}
