// Command bench measures dagkv's catch-up and local calls, and verifies the
// resulting state. README.md describes the commands and the method.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "bench", Short: "Benchmarks of dagkv", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newResumeCommand(), newCompareCommand(), newLocalCommand(), newLocalWorkerCommand(), newFanoutCommand(), newLinksCommand(), newSeedCommand(), newPlotCommand(), newSnapshotCommand(), newOrdersCommand(),
		newFleetCommand(), newFleetReportCommand(), newAgingCommand(), newLiveCommand(), newDatasetsCommand(), newOfficeCommand(), newDatasetWorkerCommand())
	return root
}
