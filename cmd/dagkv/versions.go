package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newVersionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "versions KEY", Short: "List the live versions of a key, the winner first", Args: requireArguments(1, 1)}
	buildOptions := addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		versions, err := session.Versions(ctx, session.arguments[0], buildOptions()...)
		if err != nil {
			return err
		}
		if session.output.asJSON {
			return session.output.printJSON(protocol.EncodeVersions(versions))
		}
		for _, version := range versions {
			value := escapeText(string(version.Value))
			if version.Deleted {
				value = "(deleted)"
			}
			fmt.Fprintf(session.output, "%s\t%s\t%s\t%s\n", version.Version, version.Time.Format(time.RFC3339), escapeText(version.Author), value)
		}
		return nil
	})
}
