package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	tabletCPUCount = 2
	pollInterval   = 10 * time.Millisecond
)

// environment holds the directories and limits that all benchmarks share.
type environment struct {
	cacheDirectory string
	// workDirectory is inside cacheDirectory and is removed when the command ends.
	workDirectory string
	receiverCPUs  []int
	// sourceCPUs are the other cores. It is empty if there are fewer than two.
	sourceCPUs       []int
	memoryLimitBytes int64
	timeout          time.Duration
	allowSnapshots   bool
	output, progress io.Writer
}

// newBenchmarkCommand returns a command that has the shared flags and calls run in a new environment.
func newBenchmarkCommand(name, description string, run func(context.Context, *environment) error) *cobra.Command {
	env := &environment{}
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&env.cacheDirectory, "cache", filepath.Join(os.TempDir(), "dagkv-bench"), "directory for datasets and scratch data, on the disk to measure")
	flags.IntSliceVar(&env.receiverCPUs, "cpus", nil, "cores of the receiver (default: the last two)")
	flags.Int64Var(&env.memoryLimitBytes, "memory-limit", nodeprocess.TabletMemoryBytes, "memory cap of a dagkv tablet in bytes, 0 for none")
	flags.DurationVar(&env.timeout, "timeout", 10*time.Minute, "limit of one catch-up")
	flags.BoolVar(&env.allowSnapshots, "snapshots", false, "let relays send a snapshot instead of blocks, as they do by default")
	command.RunE = func(*cobra.Command, []string) error {
		env.output, env.progress = command.OutOrStdout(), command.ErrOrStderr()
		if err := env.prepare(); err != nil {
			return err
		}
		err := run(command.Context(), env)
		return errors.Join(err, os.RemoveAll(env.workDirectory))
	}
	return command
}

func (e *environment) prepare() error {
	cpus, err := nodeprocess.ListAllowedCPUs()
	if err != nil {
		return err
	}
	if len(e.receiverCPUs) == 0 {
		e.receiverCPUs = slices.Clone(cpus[max(0, len(cpus)-tabletCPUCount):])
	}
	if cpus = slices.DeleteFunc(cpus, func(cpu int) bool { return slices.Contains(e.receiverCPUs, cpu) }); len(cpus) >= tabletCPUCount {
		e.sourceCPUs = cpus
	}
	if e.memoryLimitBytes > 0 {
		if err := nodeprocess.CheckMemoryLimit(); err != nil {
			return fmt.Errorf("%w; --memory-limit 0 runs without the cap", err)
		}
	}
	if e.cacheDirectory, err = filepath.Abs(e.cacheDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(e.cacheDirectory, 0o700); err != nil {
		return err
	}
	e.workDirectory, err = os.MkdirTemp(e.cacheDirectory, "work-")
	return err
}

func (e *environment) logf(format string, arguments ...any) {
	fmt.Fprintf(e.progress, time.Now().Format(time.TimeOnly)+" "+format+"\n", arguments...)
}

// waitUntil polls condition until it holds or fails, or ctx ends.
func waitUntil(ctx context.Context, condition func() (bool, error)) error {
	for {
		if holds, err := condition(); holds || err != nil {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
