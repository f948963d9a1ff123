package main

import (
	"bytes"
	"context"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/document"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long:  "Print the value of a key: the exact bytes to a pipe or file, escaped text to a terminal.\nThe exit code is 3 when the key is absent.",
		Args:  requireArguments(1, 1),
	}
	buildOptions := addReadFlags(command)
	asDocument := command.Flags().Bool("document", false, "print the JSON object that merges concurrent patches, without its stamps")
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		if *asDocument {
			return printDocument(ctx, session, buildOptions())
		}
		record, err := session.Get(ctx, session.arguments[0], buildOptions()...)
		// The winner may be a tombstone that hides a concurrent edit.
		if record.ConflictCount > 0 && (err != nil || !session.output.asJSON) {
			advice := `"dagkv versions" lists them`
			if bytes.Contains(record.Value, []byte(`"`+document.StampsName+`":`)) {
				advice += ", and --document merges their patches"
			}
			printWarning("the key has %d live versions; %s", record.ConflictCount+1, advice)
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

func printDocument(ctx context.Context, session *session, options []client.Option) error {
	merged, err := session.GetDocument(ctx, session.arguments[0], options...)
	if merged.ConflictCount > 0 && (err != nil || !session.output.asJSON) {
		printWarning(`the document omits %d of the key's %d live versions; "dagkv versions" lists them`, merged.ConflictCount, len(merged.Versions))
	}
	if err != nil {
		return err
	}
	if session.output.asJSON {
		return session.output.printDocument(merged)
	}
	return session.output.printJSONLine(append(merged.Value, '\n'))
}
