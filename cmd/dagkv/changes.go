package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes [PREFIX]",
		Short: "Print every write since a cursor, as JSON Lines",
		Long:  "Print one JSON line per block, each after its parents, and then a cursor. Every write appears once,\nalso one that lost a conflict. The cursor resumes the feed on any node that has the later history.",
		Args:  acceptArgumentOrFlag("prefix"),
	}
	var selection dagkv.ChangeOptions
	command.Flags().StringVar(&selection.Since, "since", "", `resume from this `+"`cursor`"+`, or from "now" (default from the first block)`)
	command.Flags().StringVar(&selection.Prefix, "prefix", "", "select the keys that start with this `prefix`")
	command.Flags().IntVar(&selection.Limit, "limit", 0, "maximum `count` of blocks; 0 is unlimited")
	command.Flags().BoolVar(&selection.Follow, "follow", false, "keep printing new blocks and cursors until interrupted")
	buildOptions := addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		selection.Prefix = getArgument(session.arguments, 0, selection.Prefix)
		selection.WaitTimeout, _ = command.Flags().GetDuration("timeout") // addReadFlags has defined it.
		var line []byte
		for change, err := range session.Changes(ctx, selection, buildOptions()...) {
			if selection.Follow && errors.Is(err, context.Canceled) {
				return nil
			}
			if err == nil {
				line = append(protocol.StreamChange(line[:0], change, protocol.KeepBuffer), '\n')
				err = session.output.printJSONLine(line)
			}
			if err == nil && change.Cursor != "" {
				err = session.output.Flush()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
