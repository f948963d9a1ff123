package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
)

func newInitCommand() *cobra.Command {
	var options dagkv.Options
	command := &cobra.Command{
		Use:   "init --data DIR --credentials FILE",
		Short: "Create the dataset, on the fleet's first node only",
		Long:  "Create the dataset, on the fleet's first node only. Every other node starts\nwith \"dagkv serve\" on an empty directory and joins through a peer.",
		Args:  requireArguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			if err := dagkv.Init(options.DataDirectory, options.CredentialsFile); err != nil {
				return err
			}
			fmt.Printf("created a dataset in %s\n", escapeText(options.DataDirectory))
			return nil
		},
	}
	addNodeFlags(command, &options)
	return command
}

func addNodeFlags(command *cobra.Command, options *dagkv.Options) {
	command.Flags().StringVar(&options.DataDirectory, "data", "", "data `directory` of the node")
	command.Flags().StringVar(&options.CredentialsFile, "credentials", "", "credentials `file` from \"dagkv fleet enroll\"")
	requireFlags(command, "data", "credentials")
}
