package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/history"
)

// scenario is a benchmark of dagkv alone, on one history and one link.
type scenario struct {
	env     *environment
	spec    history.Spec
	link    link
	dataset *dataset
}

// newScenarioCommand returns a command that calls run for each build, in alternation.
func newScenarioCommand(name, description, linkName string, writeCount int, run func(context.Context, *scenario) error) *cobra.Command {
	var datasetOptions datasetFlags
	var buildOptions buildFlags
	var shape string
	var repeatCount int
	command := newBenchmarkCommand(name, description, func(ctx context.Context, env *environment) error {
		spec, specError := datasetOptions.buildSpec(shape, writeCount)
		link, linkError := findLink(linkName)
		if err := errors.Join(specError, linkError); err != nil {
			return err
		}
		builds, err := buildOptions.prepareBuilds(ctx, env)
		if err != nil {
			return err
		}
		if len(builds) == 0 || repeatCount < 1 {
			return errors.New("--dagkv and --repeats leave nothing to measure")
		}
		for _, build := range slices.Repeat(builds, repeatCount) {
			dataset, err := build.loadDataset(ctx, spec)
			if err != nil {
				return err
			}
			fmt.Fprintf(env.output, "\n%s, %s, %s, %s: %d writes of %d keys\n", name, build.name, link.name, spec.Shape, spec.WriteCount, spec.KeyCount)
			runContext, cancel := context.WithTimeout(ctx, env.timeout)
			err = run(runContext, &scenario{env: env, spec: spec, link: link, dataset: dataset})
			cancel()
			if err != nil {
				return err
			}
		}
		return nil
	})
	flags := command.Flags()
	datasetOptions.register(flags, writeCount)
	buildOptions.register(flags)
	flags.StringVar(&shape, "shape", string(history.Chain), "chain or fleet")
	flags.StringVar(&linkName, "link", linkName, "link to the tablet")
	flags.IntVar(&repeatCount, "repeats", 1, "runs of each build, in alternation")
	return command
}

// printFigure prints one labelled line of a scenario's result.
func printFigure(output io.Writer, label, format string, arguments ...any) {
	fmt.Fprintf(output, "  %-34s %s\n", label, fmt.Sprintf(format, arguments...))
}
