package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

// system is one build or setting of a replicated store.
type system interface {
	getName() string
	// startSource returns a running server that holds the history.
	startSource(ctx context.Context, spec history.Spec, link link) (source, error)
}

type server interface {
	readUsage() (nodeprocess.Usage, error)
	stop() error
}

type source interface {
	server
	getAddress() string
	// startReceiver starts an empty replica that reaches the source at peerAddress.
	startReceiver(ctx context.Context, directory, peerAddress string) (receiver, error)
}

type receiver interface {
	server
	// readProgress returns the fraction of the history that has arrived. At 1 it is readable.
	readProgress(ctx context.Context) (float64, error)
	// verifyState reads every record and compares it with the generator's.
	verifyState(ctx context.Context) error
}

type compareOptions struct {
	dataset      datasetFlags
	builds       buildFlags
	linkNames    []string
	shapes       []string
	natsSettings []string
	repeatCount  int
	jsonFile     string
	waitsForIdle bool
}

func newCompareCommand() *cobra.Command {
	options := &compareOptions{}
	command := newBenchmarkCommand("compare", "Time catch-up side by side: dagkv builds and NATS KV mirrors", options.run)
	flags := command.Flags()
	options.dataset.register(flags, 0)
	options.builds.register(flags)
	flags.StringSliceVar(&options.linkNames, "link", []string{"loopback", "wan", "wan-cuts", "slow"}, "links to measure")
	flags.StringSliceVar(&options.shapes, "shape", []string{"chain", "fleet"}, "histories to measure")
	flags.StringArrayVar(&options.natsSettings, "nats", []string{"default", "fastest"}, "NATS `setting`: default, fastest, none or a list of options; repeatable")
	flags.IntVar(&options.repeatCount, "repeats", 3, "runs of each system, in alternation")
	flags.StringVar(&options.jsonFile, "json", os.DevNull, "`file` to which each run is appended as a JSON line")
	flags.BoolVar(&options.waitsForIdle, "idle", false, "also measure the receiver when its background work has ended")
	return command
}

func (o *compareOptions) run(ctx context.Context, env *environment) error {
	if o.repeatCount < 1 {
		return fmt.Errorf("--repeats is %d, expected at least 1", o.repeatCount)
	}
	usesPackets := slices.ContainsFunc(o.linkNames, func(name string) bool { return links[name] == link{} })
	if usesPackets && !packetlink.IsInNamespace() {
		return env.rerunInNamespace(ctx)
	}
	systems, err := o.buildSystems(ctx, env)
	if err != nil {
		return err
	}
	if len(systems) == 0 {
		return errors.New("--dagkv none and --nats none leave nothing to measure")
	}
	jsonFile, err := os.OpenFile(o.jsonFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer jsonFile.Close()
	for _, linkName := range o.linkNames {
		link, err := findLink(linkName)
		if err != nil {
			return err
		}
		for _, shape := range o.shapes {
			spec, err := o.dataset.buildSpec(shape, link.defaultWriteCount)
			if err != nil {
				return err
			}
			if err := o.runCase(ctx, env, systems, spec, link, jsonFile); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *compareOptions) buildSystems(ctx context.Context, env *environment) ([]system, error) {
	builds, err := o.builds.prepareBuilds(ctx, env)
	if err != nil {
		return nil, err
	}
	var systems []system
	for _, build := range builds {
		systems = append(systems, build)
	}
	if len(o.natsSettings) == 1 && o.natsSettings[0] == "none" {
		return systems, nil
	}
	binary := filepath.Join(env.workDirectory, "nats-server")
	for _, setting := range o.natsSettings {
		systems = append(systems, &natsSystem{env: env, binary: binary, setting: setting})
	}
	return systems, nodeprocess.RunCommand(ctx, "go", "build", "-o", binary, "github.com/nats-io/nats-server/v2")
}

func (o *compareOptions) runCase(ctx context.Context, env *environment, systems []system, spec history.Spec, link link, jsonOutput io.Writer) error {
	writes, err := env.summarizeWrites(spec)
	if err != nil {
		return err
	}
	results := make([][]result, len(systems))
	for range o.repeatCount {
		for index, system := range systems {
			run := result{System: system.getName(), Link: link.name, Spec: spec, FloorBytes: writes.FloorBytes, BitsPerSecond: link.getBitsPerSecond()}
			if err := o.measureCatchUp(ctx, env, system, link, &run); err != nil {
				return fmt.Errorf("%s, %s, %s: %w", run.System, link.name, spec.Shape, err)
			}
			env.logf("%s, %s, %s: %.0f%% in %.2f s", run.System, link.name, spec.Shape, 100*run.Progress, run.Seconds)
			results[index] = append(results[index], run)
			if err := json.NewEncoder(jsonOutput).Encode(run); err != nil {
				return err
			}
		}
	}
	printResults(env.output, writes, results)
	return nil
}

// measureCatchUp times an empty receiver from its start until it has the whole
// history or the timeout passes. Only a complete state is verified.
func (o *compareOptions) measureCatchUp(ctx context.Context, env *environment, system system, link link, run *result) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source, err := system.startSource(ctx, run.Spec, link)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.stop()) }()
	sourceBefore, err := source.readUsage()
	if err != nil {
		return err
	}
	address, getStatistics, err := link.startPath(ctx, source.getAddress())
	if err != nil {
		return err
	}
	directory := filepath.Join(env.workDirectory, "receiver")
	start := time.Now()
	receiver, err := source.startReceiver(ctx, directory, address)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, receiver.stop(), os.RemoveAll(directory)) }()
	err = waitUntil(ctx, func() (isDone bool, err error) {
		run.Progress, err = receiver.readProgress(ctx)
		return run.Progress >= 1 || time.Since(start) > env.timeout, err
	})
	if err != nil {
		return err
	}
	run.Seconds, run.Wire = time.Since(start).Seconds(), getStatistics()
	receiverUsage, receiverError := receiver.readUsage()
	sourceAfter, sourceError := source.readUsage()
	run.Receiver, run.SourceCPUTime = receiverUsage, sourceAfter.CPUTime-sourceBefore.CPUTime
	run.DiskBytes = measureDirectory(directory)
	if err := errors.Join(receiverError, sourceError); err != nil || run.Progress < 1 {
		return err
	}
	if o.waitsForIdle {
		lastBusy, usage, err := waitUntilIdle(ctx, receiver.readUsage)
		if err != nil {
			return err
		}
		run.Idle = &idleResult{lastBusy.Sub(start).Seconds(), usage, measureDirectory(directory)}
	}
	start = time.Now()
	err = receiver.verifyState(ctx)
	run.VerifySeconds = time.Since(start).Seconds()
	return err
}

func expectEqual[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
	return nil
}
