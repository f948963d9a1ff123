package main

import (
	"bytes"
	"context"

	"github.com/spf13/cobra"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long:  "Print the value of a key: the exact bytes to a pipe or file, escaped text to a terminal.\nThe exit code is 3 when the key is absent.",
		Args:  requireArguments(1, 1),
	}
	buildOptions := addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		record, err := session.Get(ctx, session.arguments[0], buildOptions()...)
		// The winner may be a tombstone that hides a concurrent edit.
		if record.ConflictCount > 0 && (err != nil || !session.output.asJSON) {
			printWarning(`the key has %d live versions; "dagkv versions" lists them`, record.ConflictCount+1)
		}
		if err != nil {
			return err
		}
		if session.output.asJSON {
			return session.output.printRecord(record)
		}
		value := record.Value
		if session.output.isTerminal {
			value = append(appendEscaped(nil, bytes.TrimSuffix(value, []byte("\n")), true), '\n')
		}
		_, err = session.output.Write(value)
		return err
	})
}
