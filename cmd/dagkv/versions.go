package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func newVersionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "versions KEY", Short: "List the live versions of a key, the winner first", Args: requireArguments(1, 1)}
	selection, buildOptions := addVersionFlags(command), addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		var list protocol.VersionListEncoder
		output := session.output
		for version, err := range session.StreamVersions(ctx, session.arguments[0], *selection, buildOptions()...) {
			switch {
			case err != nil:
			case output.asJSON:
				err = output.printJSONLine(list.AppendVersion(nil, version, protocol.KeepBuffer))
			default:
				err = printVersion(output, version)
			}
			if err != nil {
				return err
			}
		}
		if output.asJSON {
			return output.printJSONLine(list.AppendEnd(nil))
		}
		return nil
	})
}

func addVersionFlags(command *cobra.Command) *dagkv.VersionOptions {
	selection := &dagkv.VersionOptions{}
	command.Flags().StringVar((*string)(&selection.StartAfter), "start-after", "", "list the versions that follow this `version`")
	command.Flags().IntVar(&selection.Limit, "limit", 0, "maximum `count` of versions; 0 is unlimited")
	return selection
}

func printVersion(output *printer, version dagkv.KeyVersion) error {
	value := escapeText(string(version.Value))
	if version.Deleted {
		value = "(deleted)"
	}
	if version.Truncated {
		defer printWarning("this node lacks history before version %s", version.Version)
	}
	_, err := fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", version.Version, version.Time.Format(time.RFC3339), escapeText(version.Author), value)
	return err
}
