package main

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long:  "Print the value of a key: the exact bytes to a pipe or file, escaped text to a terminal.\nA key that has been patched is printed as its merged document. The exit code is 3 when the key is absent.",
		Args:  requireArguments(1, 1),
	}
	buildOptions := addReadFlags(command)
	asDocument := command.Flags().Bool("document", false, "require a JSON object, and print it compactly")
	listsConflicts := command.Flags().Bool("conflicts", false, "print the document with the edits that are not part of it, as JSON")
	isAttachment := command.Flags().Bool("attachment", false, "print the content of an attachment, which the node fetches if it lacks it")
	isRaw := addRawFlag(command)
	command.MarkFlagsMutuallyExclusive("raw", "document")
	command.MarkFlagsMutuallyExclusive("raw", "conflicts")
	for _, name := range []string{"raw", "document", "conflicts"} {
		command.MarkFlagsMutuallyExclusive("attachment", name)
	}
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		if *isAttachment {
			return printAttachment(ctx, session, buildOptions())
		}
		if *asDocument || *listsConflicts {
			return printDocument(ctx, session, *listsConflicts, buildOptions())
		}
		getRecord := session.Get
		if *isRaw {
			getRecord = session.GetRaw
		}
		record, err := getRecord(ctx, session.arguments[0], buildOptions()...)
		// The winner may be a tombstone that hides a concurrent edit.
		if record.ConflictCount > 0 && (err != nil || !session.output.asJSON) {
			warnOfConflicts(record.ConflictCount, record.Value)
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

func printAttachment(ctx context.Context, session *session, options []client.Option) error {
	if session.output.isTerminal || session.output.asJSON {
		return errors.New("--attachment prints the exact bytes; redirect standard output to a file, and omit --json")
	}
	content, err := session.OpenAttachment(ctx, session.arguments[0], options...)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.Copy(session.output, content)
	return err
}

// warnOfConflicts takes a nil value for a deleted key.
func warnOfConflicts(conflictCount int, value []byte) {
	if bytes.HasPrefix(value, []byte("{")) {
		printWarning(`the value omits conflicting edits: %d; "dagkv get --conflicts" lists them`, conflictCount)
	} else {
		printWarning(`the key has %d live versions; "dagkv versions" lists them`, conflictCount+1)
	}
}

func printDocument(ctx context.Context, session *session, listsConflicts bool, options []client.Option) error {
	merged, err := session.GetDocument(ctx, session.arguments[0], options...)
	if merged.ConflictCount > 0 && (err != nil || !session.output.asJSON && !listsConflicts) {
		warnOfConflicts(merged.ConflictCount, merged.Value)
	}
	switch {
	case err != nil:
		return err
	case listsConflicts:
		body := protocol.EncodeDocumentWithConflicts(merged)
		// A patch that resolves them needs these versions as its condition.
		return session.output.printJSONLine(protocol.AppendVersionsField(body, merged.Versions))
	case session.output.asJSON:
		return session.output.printDocument(merged)
	}
	return session.output.printJSONLine(append(merged.Value, '\n'))
}
