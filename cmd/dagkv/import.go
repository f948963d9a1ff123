package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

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
With --format car, FILE is the output of "dagkv export --format car".

Other formats are converted without changing a number or a string. Their errors count records as lines.
  json     operations in an array or over several lines; a value that is not a string is stored as its text
  couchdb  the output of _all_docs?include_docs=true
  mongodb  the output of mongoexport
  etcd     the output of etcdctl get --write-out json`,
		Args: requireArguments(0, 1),
	}
	batchSize := command.Flags().Int("batch-size", 1000, "`count` of operations in one block")
	format := addFormatFlag(command, slices.Sorted(maps.Keys(documentFormats))...)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		path, importedCount, unit := getArgument(session.arguments, 0, standardStream), 0, "operations"
		hint := ""
		err := readInputWithProgress(ctx, path, "importing", func(input io.Reader) (err error) {
			if *format == formatCAR {
				unit = "blocks"
				pipe := copyToPipe(ctx, input)
				defer pipe.Close()
				importedCount, err = session.ImportHistory(ctx, pipe)
			} else if source, found := documentFormats[*format]; found {
				err = source.convertToLines(input, func(lines io.Reader) (err error) {
					importedCount, err = session.Import(ctx, lines, *batchSize)
					return err
				})
			} else {
				buffered := bufio.NewReader(input)
				if _, err := buffered.Peek(1); err != nil && !errors.Is(err, io.EOF) {
					return err
				}
				prefix, _ := buffered.Peek(buffered.Buffered()) // Waiting for more would delay a slow pipe.
				hint = findImportHint(prefix)
				pipe := copyToPipe(ctx, buffered)
				defer pipe.Close()
				importedCount, err = session.Import(ctx, pipe, *batchSize)
			}
			return err
		})
		if isOutcomeUnknown(err) {
			return fmt.Errorf("%w; an unknown number of %s were saved, and the import can be repeated", err, unit)
		}
		if failure, ok := errors.AsType[*protocol.Error](err); ok && failure.Line > 0 && failure.Imported != nil && *failure.Imported == 0 && hint != "" {
			return fmt.Errorf("%w; %s", err, hint)
		}
		if err != nil {
			return err
		}
		return session.output.printResult(protocol.ImportResponse{Imported: importedCount}, "imported %d %s", importedCount, unit)
	})
}
