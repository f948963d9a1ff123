package main

import (
	"context"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup [FILE]",
		Short: "Save a consistent archive of a running node",
		Long:  "Save a consistent tar archive of a running node, for \"dagkv restore\". It has no credentials, and all datasets\nunless --dataset names one. It fails while one of them is not ready, and then leaves an existing FILE as it is.",
		Args:  acceptArgumentOrFlag("out"),
	}
	outputFile := addOutputFlag(command)
	buildOptions := addReadFlags(command)
	return newClientCommand(command, func(ctx context.Context, session *session) error {
		node, err := describeNode(ctx, session)
		if err != nil {
			return err
		}
		var prunedCount uint64
		var omittedCount int
		var emptyDatasets []string
		for i := range node.Datasets {
			if slices.Contains([]string{"", dagkv.DefaultDataset, node.Datasets[i].Name}, session.dataset) {
				prunedCount += node.Datasets[i].Status.PrunedBlocks
				if node.Datasets[i].Status.Dataset == "" {
					emptyDatasets = append(emptyDatasets, node.Datasets[i].Name)
				}
			} else {
				omittedCount++
			}
		}
		if omittedCount > 0 {
			printWarning("this backup has only the dataset %q, and omits %d of the node's datasets", session.dataset, omittedCount)
		}
		if prunedCount > 0 {
			printWarning("the history in this backup lacks %d pruned blocks", prunedCount)
		}
		err = saveOutput(session.output, getArgument(session.arguments, 0, *outputFile), func(output io.Writer) error {
			return session.Backup(ctx, output, append(buildOptions(), client.WithOmittedDatasets(emptyDatasets...))...)
		})
		if err == nil && len(emptyDatasets) > 0 {
			printWarning("this backup omits the datasets %q, of which the node has no block; keep an earlier backup that has them", emptyDatasets)
		}
		return err
	})
}
