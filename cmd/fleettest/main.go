// Command fleettest runs a scenario on real dagkv processes behind faulty links,
// and checks what their clients saw against dagkv's promises. See docs/testing.md.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/testkit/fleet/checker"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/report"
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
	root := &cobra.Command{
		Use:          "fleettest",
		Short:        "Test a fleet of dagkv processes against its promises",
		SilenceUsage: true,
	}
	root.AddCommand(newRunCommand(), newPrepareCommand(), newBuildBrokenCommand(), &cobra.Command{
		Use:   "check RECORD_DIRECTORY...",
		Short: "Check the records of all machines of a run, and print the report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			return checkRecords(command.OutOrStdout(), directories...)
		},
	})
	return root
}

func checkRecords(output io.Writer, directories ...string) error {
	events, err := record.Read(directories...)
	if err != nil {
		return err
	}
	result := checker.Check(events)
	if err := report.Write(output, events, result); err != nil {
		return err
	}
	if violationCount := result.CountViolations(); violationCount > 0 {
		return fmt.Errorf("%d violations in %v", violationCount, directories)
	}
	_, err = fmt.Fprintln(output, "PASS")
	return err
}
