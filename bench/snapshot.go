package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/history"
)

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{Use: "snapshot", Short: "Benchmarks of snapshots and pruning, on one long history"}
	command.AddCommand(newSnapshotEmptyCommand(), newSnapshotAwayCommand(), newSnapshotDiskCommand(), newSnapshotServeCommand())
	return command
}

// newLongHistoryCommand returns a command that calls run for each build, in alternation.
func newLongHistoryCommand(name, description string, run func(context.Context, *longHistory) error) *cobra.Command {
	spec := history.Spec{Shape: history.Fleet, Seed: 1, KeysFirst: true}
	var buildOptions buildFlags
	var overwriteCount, repeatCount int
	command := newBenchmarkCommand(name, description, func(ctx context.Context, env *environment) error {
		if spec.WriteCount = spec.KeyCount + overwriteCount; overwriteCount < 1 || repeatCount < 1 {
			return errors.New("--overwrites and --repeats must be at least 1")
		}
		builds, err := buildOptions.prepareBuilds(ctx, env)
		if err = errors.Join(err, spec.Validate()); err != nil {
			return err
		}
		for _, build := range slices.Repeat(builds, repeatCount) {
			h, err := build.loadLongHistory(ctx, spec)
			if err != nil {
				return err
			}
			fmt.Fprintf(env.output, "\nsnapshot %s, %s, %s: %d keys, then %d overwrites\n", name, build.name, formatWorkload(spec.Workload), spec.KeyCount, overwriteCount)
			runContext, cancel := context.WithTimeout(ctx, env.timeout)
			err = run(runContext, h)
			cancel()
			if err != nil {
				return err
			}
		}
		return nil
	})
	flags := command.Flags()
	buildOptions.register(flags)
	cobra.CheckErr(flags.Set("snapshots", "true"))
	flags.Lookup("snapshots").DefValue = "true"
	registerWorkload(flags, &spec.Workload)
	flags.Uint64Var(&spec.Seed, "seed", 1, "seed of the workload")
	flags.IntVar(&spec.KeyCount, "keys", 2_000_000, "number of keys")
	flags.IntVar(&overwriteCount, "overwrites", 20_000_000, "number of writes after the keys exist")
	flags.IntVar(&spec.OmittedCount, "omitted-overwrites", 0, "number of further overwrites that are drawn and not stored, since their keys have already changed")
	flags.IntVar(&repeatCount, "repeats", 1, "runs of each build, in alternation")
	return command
}
