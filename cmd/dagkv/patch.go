package main

import (
	"bytes"
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newPatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "patch KEY [JSON]",
		Short: "Change members of a JSON document, so that concurrent edits merge",
		Long: `Apply a JSON merge patch (RFC 7396) to a document: the argument, or else the content of --file or standard input.
Nested objects merge, and null removes a member. With --if-versions, the patch clears the conflicts of the members that it sets.
The exit code is 4 when a condition fails, or when a member has a higher rank than the patch.`,
		Example: `  dagkv patch orders/1 '{"status": "completed"}' --rank status=5
  dagkv patch stock/van-7 '{}' --add /valves:-2`,
		Args: requireArguments(1, 2),
	}
	var operation dagkv.Operation
	patchFile := command.Flags().String("file", standardStream, "read the patch from this `file`")
	ranks := command.Flags().StringArray("rank", nil, "the rank of a patched member, as `MEMBER=RANK`; may be repeated, and the default is 0")
	additions := command.Flags().StringArray("add", nil, "add an integer to a member, as `POINTER:N`; may be repeated, and concurrent additions all count")
	command.Flags().StringArrayVar(&operation.Replace, "replace", nil, "replace the object at this JSON `pointer` whole; may be repeated")
	command.Flags().BoolVar(&operation.IfAbsent, "if-absent", false, "write only if the key has no value on the node")
	command.Flags().BoolVar(&operation.IfPresent, "if-present", false, "write only if the key has a value on the node")
	addVersionConditions(command, &operation)
	flags := addWriteFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) (err error) {
		operation.Key = session.arguments[0]
		if operation.Ranks, err = protocol.ParseRanks(*ranks); err != nil {
			return err
		}
		if operation.Add, err = protocol.ParseAdditions(*additions); err != nil {
			return err
		}
		var text []byte
		if len(operation.Add) == 0 || len(session.arguments) > 1 || *patchFile != standardStream || !isTerminal(os.Stdin) {
			text, err = readValueArgument(ctx, command, session.arguments, *patchFile)
		}
		if err == nil && (len(text) > 0 || len(operation.Add) == 0) {
			operation.Patch, err = io.ReadAll(protocol.DecodeText(bytes.NewReader(text)))
		}
		if err != nil {
			return err
		}
		if err := dagkv.ValidateOperation(operation); err != nil {
			return err
		}
		return flags.applyOperations(ctx, session, operation)
	})
}
