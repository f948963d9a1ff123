package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
)

func newRestoreCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "restore [FILE] --data DIR",
		Short: "Unpack a backup into an empty data directory",
		Long: `Unpack a backup into an empty data directory. Any device of the fleet may serve it under
its own credentials. The node is recovering until it has caught up with its peers.`,
		Args: requireArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			err := readInputWithProgress(command.Context(), getArgument(arguments, 0, standardStream), "restoring", func(input io.Reader) error {
				return dagkv.Restore(dataDirectory, input)
			})
			if err == nil {
				fmt.Printf("restored %s; start it with \"dagkv serve\" and a --peer\n", escapeText(dataDirectory))
			}
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data", "", "data `directory` to create")
	requireFlags(command, "data")
	return command
}
