package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// importHints name the remedy for a file that is not JSON Lines, by its extension.
var importHints = map[string]string{
	".car":  "a history export needs --format car",
	".tar":  `a backup is read by "dagkv restore"`,
	".gz":   "decompress the file first",
	".json": `convert an array with jq -c '.[]', or pass {"operations": [...]} to "dagkv batch"`,
}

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
		path, importedCount, unit := getArgument(session.arguments, 0, standardStream), 0, "operations"
		err := readInputWithProgress(ctx, path, "importing", func(input io.Reader) (err error) {
			if *format == formatCAR {
				unit = "blocks"
				importedCount, err = session.ImportHistory(ctx, input)
			} else {
				importedCount, err = session.Import(ctx, input, *batchSize)
			}
			return err
		})
		if isOutcomeUnknown(err) {
			return fmt.Errorf("%w; an unknown number of %s were saved, and the import can be repeated", err, unit)
		}
		if failure, ok := errors.AsType[*protocol.Error](err); ok && failure.Line == 1 && importHints[filepath.Ext(path)] != "" {
			return fmt.Errorf("%w; %s", err, importHints[filepath.Ext(path)])
		}
		if err != nil {
			return err
		}
		return session.output.printResult(protocol.ImportResponse{Imported: importedCount}, "imported %d %s", importedCount, unit)
	})
}
