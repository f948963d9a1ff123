package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
)

func newConflictsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "conflicts [PREFIX]",
		Short: "List the keys that have an edit which is not part of their value",
		Long: `List the keys that have a conflict, each with its value. Patches that have merged are none.
"dagkv get --conflicts" shows the other edits of a document, and "dagkv versions" those of any key.
A write with --if-versions resolves them without dropping a later one.`,
		Args: acceptArgumentOrFlag("prefix"),
	}
	buildSelection, buildOptions := addScanFlags(command), addReadFlags(command)
	ignoredPaths := command.Flags().StringArray("ignore", nil, "omit the conflicts at or below this JSON `pointer`, such as /updated_at; may be repeated")
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		selection := buildSelection(session.arguments)
		if len(*ignoredPaths) == 0 {
			return session.output.printRecords(session.Conflicts(ctx, selection, buildOptions()...))
		}
		if index := slices.IndexFunc(*ignoredPaths, func(path string) bool { return !strings.HasPrefix(path, "/") }); index >= 0 {
			return fmt.Errorf("--ignore %q is not a JSON Pointer such as /updated_at", (*ignoredPaths)[index])
		}
		limit, count := selection.Limit, 0
		selection.Limit = min(limit, 0)
		for record, err := range session.Conflicts(ctx, selection, buildOptions()...) {
			if err == nil {
				err = subtractIgnoredConflicts(ctx, session, &record, *ignoredPaths)
			}
			if err == nil && record.ConflictCount > 0 {
				count, err = count+1, session.output.printRecord(record)
			}
			if err != nil || limit > 0 && count == limit {
				return err
			}
		}
		return nil
	})
}

// subtractIgnoredConflicts leaves a record that is not a readable document unchanged.
func subtractIgnoredConflicts(ctx context.Context, session *session, record *dagkv.Record, ignoredPaths []string) error {
	document, err := session.GetDocument(ctx, record.Key)
	if errors.Is(err, dagkv.ErrNotFound) || errors.Is(err, dagkv.ErrInvalid) || errors.Is(err, dagkv.ErrTooLarge) {
		return nil
	}
	record.ConflictCount = document.ConflictCount
	for _, conflict := range document.Conflicts {
		if slices.ContainsFunc(ignoredPaths, func(path string) bool { return strings.HasPrefix(conflict.Path+"/", path+"/") }) {
			record.ConflictCount--
		}
	}
	return err
}
