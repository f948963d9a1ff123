package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Load JSON Lines of operations, or history from a CAR file",
		Long: `Load operations from FILE or standard input, one JSON object per line:

  {"key": "orders/1", "value": "text"}
  {"key": "photos/1", "value_base64": "/9j/4A=="}
  {"key": "orders/2", "delete": true}

An error names its line, and every line before that one is saved.
With --format car, FILE is the output of "dagkv export --format car".`,
		Args: requireArguments(0, 1),
	}
	batchSize := command.Flags().Int("batch-size", 1000, "`count` of operations in one block")
	format := addFormatFlag(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		importedCount, unit := 0, "operations"
		err := readInputWithProgress(ctx, getArgument(session.arguments, 0, standardStream), "importing", func(input io.Reader) (err error) {
			if *format == formatCAR {
				unit = "blocks"
				importedCount, err = session.ImportHistory(ctx, input)
			} else {
				importedCount, err = session.Import(ctx, input, *batchSize)
			}
			return err
		})
		if _, isInterrupted := errors.AsType[*url.Error](err); isInterrupted {
			return fmt.Errorf("%w; an unknown number of %s were saved, and the import can be repeated", err, unit)
		}
		if err != nil {
			return err
		}
		return session.output.printResult(protocol.ImportResponse{Imported: importedCount}, "imported %d %s", importedCount, unit)
	})
}
