package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/history"
)

func newSeedCommand() *cobra.Command {
	var dataset datasetFlags
	var dataDirectory, shape string
	command := &cobra.Command{
		Use:   "seed",
		Short: `Write a generated history into a data directory fresh from "dagkv init", and print its summary`,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			spec, err := dataset.buildSpec(shape, 0)
			if err != nil {
				return err
			}
			summary, err := history.Seed(command.Context(), dataDirectory, spec)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(summary)
		},
	}
	dataset.register(command.Flags(), 2_000_000)
	command.Flags().StringVar(&dataDirectory, "data", "", "data `directory`")
	command.Flags().StringVar(&shape, "shape", string(history.Fleet), "chain or fleet")
	cobra.CheckErr(command.MarkFlagRequired("data"))
	return command
}
