package main

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/testkit/fleet"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

const (
	binaryUsage         = "dagkv executable (default: build it from the current module)"
	releasedBinaryUsage = "dagkv executable of an earlier release, for a scenario with an upgrade step"
)

func newPrepareCommand() *cobra.Command {
	var options fleet.Options
	command := &cobra.Command{
		Use:   "prepare SCENARIO DIRECTORY",
		Short: "Create the secret and the initial dataset that the machines of a run share",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			scratchDirectory, err := os.MkdirTemp("", "fleettest-")
			if err != nil {
				return err
			}
			options.PreparedDirectory = arguments[1]
			return errors.Join(prepareRun(command, arguments[0], scratchDirectory, &options), os.RemoveAll(scratchDirectory))
		},
	}
	command.Flags().StringVar(&options.Binary, "binary", "", binaryUsage)
	command.Flags().StringVar(&options.ReleasedBinary, "released-binary", "", releasedBinaryUsage)
	return command
}

func newRunCommand() *cobra.Command {
	var options fleet.Options
	var startSeconds int64
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run this machine's share of a scenario; on a single machine, also check it",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if startSeconds != 0 {
				options.StartTime = time.Unix(startSeconds, 0)
				if options.PreparedDirectory == "" || options.DataDirectory == "" || options.RecordDirectory == "" {
					return errors.New("--start needs --prepared, --data and --record")
				}
			}
			return runScenario(command, arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "", binaryUsage)
	flags.StringVar(&options.ReleasedBinary, "released-binary", "", releasedBinaryUsage)
	flags.StringVar(&options.PreparedDirectory, "prepared", "", "directory of the initial dataset, filled if needed (default: temporary)")
	flags.StringVar(&options.DataDirectory, "data", "", "empty directory for the nodes' data (default: temporary)")
	flags.StringVar(&options.RecordDirectory, "record", "", "directory for the record and the logs (default: temporary, kept after a failure)")
	flags.StringSliceVar(&options.Machines, "machines", nil, "host names or addresses of all machines, comma-separated, in the same order on each")
	flags.IntVar(&options.MachineIndex, "machine-index", 0, "index of this machine in --machines")
	flags.Int64Var(&startSeconds, "start", 0, "Unix time of the first step; the same command then resumes an interrupted run")
	flags.Uint64("seed", 0, "replaces the scenario's seed")
	flags.IntVar(&options.BasePort, "base-port", fleet.DefaultBasePort, "first port; each node takes three")
	return command
}

// prepareRun sets the Scenario and Binary of options and fills its PreparedDirectory.
func prepareRun(command *cobra.Command, scenarioFile, scratchDirectory string, options *fleet.Options) (err error) {
	if options.Scenario, err = scenario.Load(scenarioFile); err != nil {
		return err
	}
	if options.Scenario.HasUpgrade() && options.ReleasedBinary == "" {
		return errors.New("the scenario has an upgrade step, which needs --released-binary")
	}
	if options.Binary == "" {
		options.Binary = filepath.Join(scratchDirectory, "dagkv")
		if err := nodeprocess.BuildBinary(command.Context(), options.Binary); err != nil {
			return err
		}
	}
	if len(options.Machines) > 1 {
		return nil // Each machine would create a dataset of its own.
	}
	return fleet.Prepare(command.Context(), options.Scenario, options.GetInitialBinary(), options.PreparedDirectory)
}

func runScenario(command *cobra.Command, scenarioFile string, options fleet.Options) (err error) {
	scratchDirectory, err := os.MkdirTemp("", "fleettest-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratchDirectory)) }()
	options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	options.PreparedDirectory = cmp.Or(options.PreparedDirectory, filepath.Join(scratchDirectory, "prepared"))
	options.DataDirectory = cmp.Or(options.DataDirectory, filepath.Join(scratchDirectory, "data"))
	if err := prepareRun(command, scenarioFile, scratchDirectory, &options); err != nil {
		return err
	}
	if options.Scenario.NeedsPackets() && !packetlink.IsInNamespace() {
		// The namespace has no route to a module proxy, so the build and the dataset come from here.
		arguments := slices.Concat(os.Args[1:], []string{"--binary", options.Binary, "--prepared", options.PreparedDirectory})
		return packetlink.RunInNamespace(command.Context(), arguments, command.OutOrStdout(), command.ErrOrStderr())
	}
	if command.Flags().Changed("seed") {
		options.Scenario.Seed, _ = command.Flags().GetUint64("seed") // newRunCommand defines the flag.
	}
	if options.RecordDirectory == "" {
		options.RecordDirectory = scratchDirectory + "-record"
		options.Logger.Info("recording", "directory", options.RecordDirectory)
		defer func() {
			if err == nil {
				err = os.RemoveAll(options.RecordDirectory)
			}
		}()
	}
	if err := fleet.Run(command.Context(), options); err != nil || len(options.Machines) > 1 {
		return err
	}
	return checkRecords(command.OutOrStdout(), options.RecordDirectory)
}
