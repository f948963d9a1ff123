package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history KEY", Short: "List the retained versions of a key, newest first", Args: requireArguments(1, 1)}
	selection, buildOptions := addVersionFlags(command), addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		for version, err := range session.History(ctx, session.arguments[0], *selection, buildOptions()...) {
			switch {
			case err != nil:
			case session.output.asJSON:
				err = session.output.printJSONLine(append(protocol.StreamVersion(nil, version, protocol.KeepBuffer), '\n'))
			default:
				err = printVersion(session.output, version)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
