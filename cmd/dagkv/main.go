// Command dagkv runs a node, manages a fleet's credentials, and is a client of a running node.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
)

// The exit codes that scripts can rely on.
const (
	exitFailure         = 1
	exitNotFound        = 3
	exitConditionFailed = 4
)

func main() { os.Exit(runCommandLine()) }

func runCommandLine() int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A handler would undo nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), signals...)
	defer stopSignals()
	// The first signal starts a clean shutdown, and a second one ends the process.
	context.AfterFunc(ctx, stopSignals)

	err := newRootCommand().ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "dagkv:", escapeMultilineText(strings.TrimPrefix(err.Error(), "dagkv: ")))
	switch {
	case errors.Is(err, dagkv.ErrNotFound):
		return exitNotFound
	case errors.Is(err, dagkv.ErrConditionFailed):
		return exitConditionFailed
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "dagkv",
		Short: "A peer-to-peer replicated key-value store",
		Long: `dagkv is a peer-to-peer replicated key-value store for devices on unreliable links.

Every flag is also an environment variable: --fault-injection is DAGKV_FAULT_INJECTION.`,
		Version:           dagkv.GetRelease(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applyEnvironment(command.Flags()) },
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see \"%s --help\"", err, command.CommandPath())
	})
	addCommandGroup(root, "Run a fleet:",
		newDemoCommand(),
		newFleetCommand(),
		newInitCommand(),
		newServeCommand(),
	)
	addCommandGroup(root, "Read and write:",
		newGetCommand(),
		newPutCommand(),
		newPatchCommand(),
		newDeleteCommand(),
		newBatchCommand(),
		newScanCommand(),
		newWatchCommand(),
		newConflictsCommand(),
		newVersionsCommand(),
		newHistoryCommand(),
		newChangesCommand(),
		newRevertCommand(),
	)
	addCommandGroup(root, "Operate a node:",
		newStatusCommand(),
		newDatasetsCommand(),
		newForwardCommand(),
		newTokenCommand(),
		newSyncModeCommand(),
		newNetworkChangedCommand(),
		newImportCommand(),
		newExportCommand(),
		newVerifyCommand(),
		newDropStagedCommand(),
		newAcknowledgeLossCommand(),
		newForceReadyCommand(),
		newBackupCommand(),
		newRestoreCommand(),
	)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
