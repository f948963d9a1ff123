package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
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
	isConflicts := command.Flags().Bool("conflicts", false, "save every live version of the conflicting keys instead, each winner last")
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
		var counter conflictLineCounter
		err := saveOutput(session.output, path, func(output io.Writer) error {
			return session.Export(ctx, selection, io.MultiWriter(output, &counter), buildOptions()...)
		})
		if err == nil && counter.lineCount > 0 {
			printWarning("the export omits the conflicting edits of some keys: %d; --conflicts saves them", counter.lineCount)
		}
		return err
	})
}

// conflictLineCounter counts the lines of a scan that have the field "conflicts". Within a string, its quotes would be escaped.
type conflictLineCounter struct {
	lineCount int
	// tail is the end of the previous chunks, which may have the start of the field.
	tail []byte
}

func (c *conflictLineCounter) Write(chunk []byte) (int, error) {
	const field = `,"conflicts":`
	const overlapBytes = len(field) - 1
	c.tail = append(c.tail, chunk[:min(len(chunk), overlapBytes)]...)
	c.lineCount += bytes.Count(c.tail, []byte(field)) + bytes.Count(chunk, []byte(field))
	if len(chunk) > overlapBytes {
		c.tail = append(c.tail[:0], chunk[len(chunk)-overlapBytes:]...)
	}
	c.tail = c.tail[max(0, len(c.tail)-overlapBytes):]
	return len(chunk), nil
}

// exportConflicts writes each key's winner last, so that an import of the output keeps that value.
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
	var winnerLine []byte
	for version, err := range session.StreamVersions(ctx, key, dagkv.VersionOptions{}) {
		if err != nil {
			return err
		}
		record := dagkv.Record{Key: key, Value: version.Value, Version: version.Version, Deleted: version.Deleted}
		if line := append(protocol.AppendRecord(nil, record), '\n'); winnerLine == nil {
			winnerLine = line
		} else if _, err := output.Write(line); err != nil {
			return err
		}
	}
	_, err := output.Write(winnerLine)
	return err
}
