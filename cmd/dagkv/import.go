package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/importfile"
)

// importRequest has the flags and the argument of "dagkv import".
type importRequest struct {
	path, previousPath string
	overwrites         bool
	options            importfile.Options
	batchSize          int
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Load operations, CSV, JSON, a dump of another database, or history",
		Long: `Load operations from FILE or standard input, one JSON object per line:

  {"key": "orders/1", "value": "text"}
  {"key": "photos/1", "value_base64": "/9j/4A=="}
  {"key": "orders/2", "delete": true}

A line that would hide an edit is reported and skipped, and the command fails once it has saved
the others. Deletes after a skipped value are skipped too. Any other error names its line, and
ends the import there.
With --format car, FILE is the output of "dagkv export --format car".

Other formats are checked whole before anything is saved, and no number or text is changed.
  csv      with --key, one document per row, whose members are the cells as strings
  json     with --key, one document per object of an array or a sequence;
           without it, operations in an array or over several lines
  couchdb  _all_docs or _changes with include_docs=true, or a backup of documents
  mongodb  the output of mongoexport
  etcd     the output of etcdctl get --write-out json`,
		Example: `  dagkv import --format csv --key 'orders/{id}' orders.csv`,
		Args:    requireArguments(0, 1),
	}
	var request importRequest
	flags := command.Flags()
	flags.IntVar(&request.batchSize, "batch-size", 1000, "`count` of operations in one block")
	flags.StringVar(&request.options.KeyTemplate, "key", "", "`template` of each document's key, in which {NAME} is its cell or member NAME")
	flags.StringVar(&request.options.Encoding, "encoding", "", "character encoding, by a `name` such as windows-1252, of a file without a byte order mark (default UTF-8)")
	flags.Func("previous", "write only the members that differ from this earlier version of the `file`", func(path string) error {
		if request.previousPath = path; path == "" || path == standardStream {
			return errors.New("expected the name of a file")
		}
		request.options.NeedsUniqueKeys = true
		return nil
	})
	flags.BoolVar(&request.options.HasSingleHeader, "single-header", false, "take a CSV line that looks like the header of another file for a row")
	flags.BoolVar(&request.overwrites, "overwrite", false, "also replace keys that have been patched, and rewrite unchanged values")
	command.MarkFlagsMutuallyExclusive("previous", "overwrite")
	format := addFormatFlag(command, importfile.FormatCSV, importfile.FormatJSON, importfile.FormatCouchDB, importfile.FormatMongoDB, importfile.FormatEtcd)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		request.path, request.options.Format = getArgument(session.arguments, 0, standardStream), *format
		if request.options.HasSingleHeader && *format != importfile.FormatCSV {
			return errors.New("--single-header needs --format csv")
		}
		load, unit := request.importLines, "operations"
		if *format == formatCAR {
			load, unit = request.importHistory, "blocks"
		} else if request.options.NeedsConversion() {
			load = request.importConverted
		}
		importedCount, err := load(ctx, session)
		printSkippedLines(err)
		if isOutcomeUnknown(err) {
			return fmt.Errorf("%w; an unknown number of %s were saved, and the import can be repeated unless it adds to counters", err, unit)
		}
		if err != nil {
			return err
		}
		return session.output.printResult(protocol.ImportResponse{Imported: importedCount}, "imported %d %s", importedCount, unit)
	})
}

func printSkippedLines(err error) {
	failure, ok := errors.AsType[*protocol.Error](err)
	if !ok {
		return
	}
	for _, skipped := range failure.Skipped {
		printWarning("skipped line %d: %s", skipped.Line, skipped.Message)
	}
	if count := failure.SkippedCount - len(failure.Skipped); count > 0 {
		printWarning("%d further operations were skipped", count)
	}
}

func (r *importRequest) importHistory(ctx context.Context, session *session) (importedCount int, err error) {
	if r.options != (importfile.Options{Format: formatCAR}) || r.overwrites {
		return 0, errors.New("--format car takes none of --key, --encoding, --previous and --overwrite")
	}
	err = readInputWithProgress(ctx, r.path, "importing", func(input io.Reader) (err error) {
		pipe := copyToPipe(ctx, input)
		defer pipe.Close()
		importedCount, err = session.ImportHistory(ctx, pipe)
		return err
	})
	return importedCount, err
}

// importLines passes JSON Lines on as they arrive.
func (r *importRequest) importLines(ctx context.Context, session *session) (importedCount int, err error) {
	hint := ""
	err = readInputWithProgress(ctx, r.path, "importing", func(input io.Reader) (err error) {
		buffered := bufio.NewReader(input)
		if _, err := buffered.Peek(1); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		prefix, _ := buffered.Peek(buffered.Buffered()) // Waiting for more would delay a slow pipe.
		hint = importfile.FindHint(prefix, r.options)
		text := io.Reader(buffered)
		if r.options.Encoding != "" { // Otherwise the node decodes the text, and names the line of an error.
			if text, err = importfile.DecodeText(buffered, r.options.Encoding); err != nil {
				return err
			}
		}
		pipe := copyToPipe(ctx, text)
		defer pipe.Close()
		importedCount, err = r.sendLines(ctx, session, pipe)
		return err
	})
	if failure, ok := errors.AsType[*protocol.Error](err); ok && failure.Line > 0 && importedCount == 0 && hint != "" {
		err = fmt.Errorf("%w; %s", err, hint)
	}
	return importedCount, err
}

func (r *importRequest) sendLines(ctx context.Context, session *session, lines io.Reader) (int, error) {
	options := []client.Option{client.WithSkipRefused()}
	if r.overwrites {
		options = append(options, client.WithOverwrite())
	}
	if r.options.KeyTemplate != "" || r.options.Format == importfile.FormatCouchDB || r.options.Format == importfile.FormatMongoDB {
		options = append(options, client.WithDocuments())
	}
	return session.Import(ctx, lines, r.batchSize, options...)
}

func convertFile(ctx context.Context, path string, options importfile.Options) (spool *importfile.Spool, err error) {
	err = readInputWithProgress(ctx, path, "checking", func(input io.Reader) (err error) {
		spool, err = importfile.Convert(input, options)
		return err
	})
	return spool, err
}

// convertChanges returns the operations of the file, or with --previous those that have changed.
func (r *importRequest) convertChanges(ctx context.Context) (*importfile.Spool, error) {
	current, err := convertFile(ctx, r.path, r.options)
	if err != nil || r.previousPath == "" {
		return current, err
	}
	defer current.Remove()
	options := r.options
	options.NeedsUniqueKeys = false
	previous, err := convertFile(ctx, r.previousPath, options)
	if err != nil {
		return nil, fmt.Errorf("--previous %s: %w", r.previousPath, err)
	}
	defer previous.Remove()
	return current.CompareWithPrevious(ctx, previous)
}

// importConverted sends nothing until the whole file is converted.
func (r *importRequest) importConverted(ctx context.Context, session *session) (int, error) {
	spool, err := r.convertChanges(ctx)
	if err != nil {
		return 0, fmt.Errorf("%w (nothing was saved)", err)
	}
	defer spool.Remove()
	lines := spool.NewReader()
	bar := newProgressBar("importing", lines.Size(), true)
	defer clearProgressBar(bar)
	importedCount, err := r.sendLines(ctx, session, io.TeeReader(lines, &progressWriter{bar: bar}))
	if failure, ok := errors.AsType[*protocol.Error](err); ok && failure.Line+failure.SkippedCount > 0 && r.options.GetPositionUnit() != "line" {
		err = fmt.Errorf("%w; each %s counts as one line", err, r.options.GetPositionUnit())
	}
	return importedCount, err
}
