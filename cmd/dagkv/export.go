package main

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Save the current values as JSON Lines, or the history as a CAR file",
		Args:  requireArguments(0, 1),
	}
	outputFile, format := addOutputFlag(command), addFormatFlag(command)
	buildSelection, buildOptions := addScanFlags(command), addReadFlags(command)
	isStaged := command.Flags().Bool("staged", false, "save the writes that wait for a missing block instead")
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		path, selection := getArgument(session.arguments, 0, *outputFile), buildSelection(nil)
		switch {
		case *isStaged && (*format == formatCAR || selection != dagkv.ScanOptions{}):
			return errors.New("--staged exports all staged writes as JSON Lines; it takes no --format car, --prefix, --start-after or --limit")
		case *isStaged:
			return saveOutput(session.output, path, func(output io.Writer) error { return session.ExportStaged(ctx, output) })
		case *format == formatCAR && selection != dagkv.ScanOptions{}:
			return errors.New("--format car exports the whole history; it takes no --prefix, --start-after or --limit")
		case *format == formatCAR:
			return saveOutput(session.output, path, func(output io.Writer) error { return session.ExportHistory(ctx, output, buildOptions()...) })
		case path == standardStream && session.output.isTerminal:
			session.output.asJSON = true
			return session.output.printRecords(session.Scan(ctx, selection, buildOptions()...))
		}
		return saveOutput(session.output, path, func(output io.Writer) error { return session.Export(ctx, selection, output, buildOptions()...) })
	})
}
