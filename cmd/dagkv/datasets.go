package main

import (
	"context"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/statement"
)

func newDatasetsCommand() *cobra.Command {
	command := &cobra.Command{Use: "datasets", Short: "List the datasets that a node holds, with its access and their health", Args: requireArguments(0, 0)}
	return newNodeCommand(command, func(ctx context.Context, session *session) error {
		node, err := describeNode(ctx, session)
		if err != nil {
			return err
		}
		if session.output.asJSON {
			return session.output.printJSON(node)
		}
		return printDatasetTable(session.output, node.Datasets)
	})
}

// validateDatasetSelection accepts the name of a dataset, or dagkv.AllDatasets.
func validateDatasetSelection(name string) error {
	if name == dagkv.AllDatasets {
		return nil
	}
	return statement.ValidateDatasetName(name)
}

func describeNode(ctx context.Context, session *session) (client.NodeDatasets, error) {
	ctx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	return session.DescribeNode(ctx)
}

func printDatasetTable(output io.Writer, datasets []dagkv.DatasetStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printTableRow(table, "DATASET", "ACCESS", "HEALTH", "BEHIND", "UNSENT")
	for i := range datasets {
		held := &datasets[i]
		printTableRow(table, held.Name, held.Access, held.Status.Health.Code, held.Status.LagBlocks, held.Status.UnreplicatedBlocks)
	}
	return table.Flush()
}
