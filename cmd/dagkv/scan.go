package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{Use: "scan [PREFIX]", Short: "List keys and values in key order", Args: acceptArgumentOrFlag("prefix")}
	buildSelection, buildOptions := addScanFlags(command), addReadFlags(command)
	asDocuments := command.Flags().Bool("documents", false, "list only JSON objects, which --json nests instead of quoting them")
	isRaw := addRawFlag(command)
	command.MarkFlagsMutuallyExclusive("raw", "documents")
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		selection := buildSelection(session.arguments)
		if selection.Raw = *isRaw; *asDocuments {
			return printDocuments(ctx, session, selection, buildOptions())
		}
		if session.output.asJSON && !session.output.isTerminal {
			// The response already has the output format.
			return session.Export(ctx, selection, session.output, buildOptions()...)
		}
		return session.output.printRecords(session.Scan(ctx, selection, buildOptions()...))
	})
}

func printDocuments(ctx context.Context, session *session, selection dagkv.ScanOptions, options []client.Option) error {
	if session.output.asJSON && !session.output.isTerminal {
		return session.ExportDocuments(ctx, selection, session.output, options...)
	}
	for document, err := range session.ScanDocuments(ctx, selection, options...) {
		if err == nil {
			err = session.output.printDocument(document)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
