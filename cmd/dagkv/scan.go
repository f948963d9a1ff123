package main

import (
	"context"
	"iter"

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
	index := addIndexFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		selection := buildSelection(session.arguments)
		if index.isUsed() {
			return index.printResult(ctx, session, selection, buildOptions())
		}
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
	return session.output.printDocuments(session.ScanDocuments(ctx, selection, options...))
}

func (p *printer) printDocuments(documents iter.Seq2[dagkv.Document, error]) error {
	for document, err := range documents {
		if err == nil {
			err = p.printDocument(document)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
