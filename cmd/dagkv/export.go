package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Save the current values as JSON Lines",
		Args:  requireArguments(0, 1),
	}
	outputFile := command.Flags().String("out", standardStream, "output `file`, instead of the argument")
	buildSelection, buildOptions := addScanFlags(command), addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		path := getArgument(session.arguments, 0, *outputFile)
		if path == standardStream && session.output.isTerminal {
			session.output.asJSON = true
			return session.output.printRecords(session.Scan(ctx, buildSelection(nil), buildOptions()...))
		}
		return writeOutput(path, "exporting", func(output io.Writer) error {
			return session.Export(ctx, buildSelection(nil), output, buildOptions()...)
		})
	})
}
