package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Save the current values as JSON Lines, or the history as a CAR file",
		Long: `Save the value of each key as JSON Lines, documents merged and with their ranks. That omits deletes and the
edits that have lost a conflict: --conflicts saves their versions, and --format car the whole history.`,
		Args: acceptArgumentOrFlag("out"),
	}
	outputFile, format := addOutputFlag(command), addFormatFlag(command)
	buildSelection, buildOptions := addScanFlags(command), addReadFlags(command)
	isStaged := command.Flags().Bool("staged", false, "save the writes that wait for a missing block instead")
	isConflicts := command.Flags().Bool("conflicts", false, "save every live version of the conflicting keys instead, each key's value last")
	isRaw := addRawFlag(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		path, selection := getArgument(session.arguments, 0, *outputFile), buildSelection(nil)
		if filepath.Ext(path) == "."+formatCAR && !command.Flags().Changed("format") {
			printWarning("%s gets JSON Lines without history; a CAR file needs --format car", path)
		}
		switch {
		case *isConflicts && (*isStaged || *format == formatCAR):
			return errors.New("--conflicts takes no --staged or --format car")
		case *isConflicts:
			return saveOutput(session.output, path, func(output io.Writer) error { return exportConflicts(ctx, session, selection, output, buildOptions()) })
		case *isStaged && (*format == formatCAR || selection != dagkv.ScanOptions{}):
			return errors.New("--staged exports all staged writes as JSON Lines; it takes no --format car, --prefix, --start-after or --limit")
		case *isStaged:
			if status, err := fetchStatus(ctx, session); err == nil && status.State != dagkv.StateReady {
				printWarning("the node is %s, so its peers may have newer values and deletes, which an import of this export would overwrite", status.State)
			}
			return saveOutput(session.output, path, func(output io.Writer) error { return session.ExportStaged(ctx, output, buildOptions()...) })
		case *format == formatCAR && selection != dagkv.ScanOptions{}:
			return errors.New("--format car exports the whole history; it takes no --prefix, --start-after or --limit")
		case *format == formatCAR:
			return saveOutput(session.output, path, func(output io.Writer) error { return session.ExportHistory(ctx, output, buildOptions()...) })
		}
		if selection.Raw = *isRaw; path == standardStream && session.output.isTerminal {
			session.output.asJSON = true
			return session.output.printRecords(session.Scan(ctx, selection, buildOptions()...))
		}
		return exportValues(ctx, session, selection, path, buildOptions())
	})
}

// exportValues warns of the edits that the export omits, and of the lines that an import would refuse.
func exportValues(ctx context.Context, session *session, selection dagkv.ScanOptions, path string, options []client.Option) error {
	var checker exportChecker
	err := saveOutput(session.output, path, func(output io.Writer) error {
		return session.Export(ctx, selection, io.MultiWriter(output, &checker), options...)
	})
	var lastLine protocol.ErrorResponse
	if err != nil && json.Unmarshal(checker.lastLine, &lastLine) == nil && lastLine.Error != nil {
		err = fmt.Errorf("%w: %w", err, lastLine.Error)
	}
	if getDamagedKey(err) != "" && selection.Limit == 0 {
		return exportIntactValues(ctx, session, selection, path, options, err)
	} else if err != nil {
		return err
	}
	// A scan has no line for a key whose edit has lost to a delete. A limit ends it at its last key.
	isLimited := selection.Limit > 0 && checker.lineCount == selection.Limit
	if selection.Limit = 0; isLimited {
		last, err := checker.decoder.DecodeRecord(checker.lastLine)
		if err != nil {
			return err
		}
		if selection.Reverse {
			selection.StartAfter = last.Key
		} else {
			selection.End = last.Key
		}
	}
	for record, err := range session.Conflicts(ctx, selection, options...) {
		if err != nil {
			return fmt.Errorf("the export is complete, but it is unknown whether it omits conflicts: %w", err)
		}
		if record.Deleted {
			checker.conflictCount++
		}
	}
	if checker.conflictCount > 0 {
		printWarning("the export omits the conflicting edits of some keys: %d; --conflicts saves them", checker.conflictCount)
	}
	return nil
}

// exportChecker reads the lines of a scan. It counts those with conflicts, and warns of each merged document that is too large for a put.
type exportChecker struct {
	lineCount, conflictCount int
	line, lastLine           []byte
	decoder                  protocol.LineDecoder
}

func (c *exportChecker) Write(chunk []byte) (int, error) {
	for part := range bytes.Lines(chunk) {
		if c.line = append(c.line, part...); bytes.HasSuffix(part, []byte("\n")) {
			c.checkLine()
			c.line, c.lastLine = c.lastLine[:0], c.line
		}
	}
	return len(chunk), nil
}

func (c *exportChecker) checkLine() {
	// Within a string, the quotes of the field would be escaped.
	if c.lineCount++; bytes.Contains(c.line, []byte(`,"conflicts":`)) {
		c.conflictCount++
	}
	// The stamps of its ranks can make a value several times as large.
	if len(c.line) < dagkv.MaxValueBytes/8 {
		return
	}
	if operation, err := c.decoder.DecodeOperation(c.line); errors.Is(err, dagkv.ErrTooLarge) {
		printWarning("an import will stop at line %d, key %.80q: %s; shorten that line first, or keep the merge whole with a backup or --format car",
			c.lineCount, operation.Key, err)
	}
}

// exportConflicts writes each key's winner last, or after it the merged document, so that an import of the output keeps that value.
func exportConflicts(ctx context.Context, session *session, selection dagkv.ScanOptions, output io.Writer, options []client.Option) error {
	for conflict, err := range session.Conflicts(ctx, selection, options...) {
		if err == nil {
			err = exportVersions(ctx, session, conflict.Key, output)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func exportVersions(ctx context.Context, session *session, key string, output io.Writer) error {
	var winner *dagkv.Record
	for version, err := range session.StreamVersions(ctx, key, dagkv.VersionOptions{}) {
		if err != nil {
			return err
		}
		record := dagkv.Record{Key: key, Value: version.Value, Version: version.Version, Deleted: version.Deleted}
		if winner == nil {
			winner = &record
		} else if err := writeRecord(output, record); err != nil {
			return err
		}
	}
	if winner == nil {
		return nil
	}
	if err := writeRecord(output, *winner); err != nil || !document.MayHaveStamps(winner.Value) {
		return err
	}
	for merged, err := range session.Scan(ctx, dagkv.ScanOptions{Prefix: key, Limit: 1}) {
		if err != nil || merged.Key != key {
			return err
		}
		return writeRecord(output, merged)
	}
	return nil
}

func writeRecord(output io.Writer, record dagkv.Record) error {
	_, err := output.Write(append(protocol.AppendRecord(nil, record), '\n'))
	return err
}
