package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	// lastKey ends the backlog. Its block descends from all the others.
	lastKey = "last"
	// ownWriteInterval spaces the receiver's own writes during a catch-up.
	ownWriteInterval       = 100 * time.Millisecond
	confirmedWriteInterval = 500 * time.Millisecond
)

type linksOptions struct {
	builds                         buildFlags
	linkNames                      []string
	writeCount, repeatCount        int
	seed                           uint64
	workload                       history.Workload
	isUpload, isCubicOnly, isAlone bool
	hasSplittingProxy              bool
	competitorLead                 time.Duration
}

// transferRuns collects the runs of one system on one link.
type transferRuns struct {
	name                                                  string
	seconds, competitorRates                              []float64
	ownWriteLatencies, confirmedLatencies, probeLatencies latencies
	byteCount, connectionCount                            int64
}

func newLinksCommand() *cobra.Command {
	options := &linksOptions{}
	command := newBenchmarkCommand("links", "Time a catch-up next to bare TCP on packet-level links, and what it costs other traffic", options.run)
	flags := command.Flags()
	options.builds.register(flags)
	flags.StringSliceVar(&options.linkNames, "link", []string{"clean", "loss=1%", "loss=3%", "jitter=200ms"}, "packet-level links to measure")
	flags.IntVar(&options.writeCount, "writes", packetLinkWriteCount, "number of writes in the backlog, one per block")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the workload")
	registerWorkload(flags, &options.workload)
	flags.IntVar(&options.repeatCount, "repeats", 3, "runs of each system, in alternation")
	flags.BoolVar(&options.isUpload, "upload", false, "the tablet has the backlog instead of the relay")
	flags.BoolVar(&options.isCubicOnly, "no-bbr", false, "keep dagkv's sockets on CUBIC, as on a system without BBR")
	flags.DurationVar(&options.competitorLead, "competitor", 0, "start another app's endless CUBIC transfer in the same direction this long before")
	flags.BoolVar(&options.hasSplittingProxy, "split", false, "end the link's TCP connection at a proxy in front of the relay, which uses CUBIC and its own buffers")
	flags.BoolVar(&options.isAlone, "alone", false, "leave out the own writes and the other app's requests, which would fill a very slow link")
	return command
}

// buildSpec gives each write of Rewrites a key of its own, and makes half of the writes of another workload edits.
func (o *linksOptions) buildSpec() history.Spec {
	spec := history.Spec{Workload: o.workload, Seed: o.seed, WriteCount: o.writeCount, KeyCount: o.writeCount}
	if o.workload != history.Rewrites {
		spec.KeyCount = (o.writeCount + 1) / 2
	}
	return spec
}

func (o *linksOptions) getDirection() packetlink.Direction {
	if o.isUpload {
		return packetlink.Up
	}
	return packetlink.Down
}

func (o *linksOptions) run(ctx context.Context, env *environment) error {
	if !packetlink.IsInNamespace() {
		return env.rerunInNamespace(ctx)
	}
	builds, err := o.builds.prepareBuilds(ctx, env)
	if err != nil {
		return err
	}
	if len(builds) == 0 || o.repeatCount < 1 || o.writeCount < 1 {
		return errors.New("--dagkv, --repeats and --writes leave nothing to measure")
	}
	for _, linkName := range o.linkNames {
		settings, err := parsePacketLink(linkName)
		if err != nil {
			return fmt.Errorf("link %q: %w", linkName, err)
		}
		runs := make([]transferRuns, len(builds)+1)
		bare := &runs[len(builds)]
		bare.name = "bare TCP with BBR"
		for range o.repeatCount {
			for index, build := range builds {
				runs[index].name = build.name
				if err := o.measureCatchUp(ctx, build, settings, &runs[index]); err != nil {
					return fmt.Errorf("%s, %s: %w", build.name, linkName, err)
				}
				env.logf("%s, %s: %.2f s", build.name, linkName, runs[index].seconds)
			}
			if err := o.measureBareTCP(ctx, settings, runs[0].byteCount, bare); err != nil {
				return fmt.Errorf("%s, %s: %w", bare.name, linkName, err)
			}
		}
		o.printRuns(env.output, linkName, runs)
	}
	return nil
}

// timeTransfer applies settings to path, which has had no limits so far, and times transfer beside the other traffic.
func (o *linksOptions) timeTransfer(ctx context.Context, path *packetPath, settings packetlink.Settings, runs *transferRuns, transfer func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probeClient, probeServer, err := path.connectEnds(ctx)
	if err != nil {
		return err
	}
	var other otherTraffic
	path.SetSettings(settings)
	if o.competitorLead > 0 {
		go func() { _ = path.transferBytes(ctx, o.getDirection(), "cubic", math.MaxInt64, &other.competitorBytes) }()
		time.Sleep(o.competitorLead)
	}
	before, start, warmUpBytes := path.Statistics(), time.Now(), other.competitorBytes.Load()
	if !o.isAlone {
		other.startProbes(ctx, probeClient, probeServer)
	}
	if err := transfer(); err != nil {
		return err
	}
	seconds, after, competitorBytes := time.Since(start).Seconds(), path.Statistics(), other.competitorBytes.Load()-warmUpBytes
	runs.seconds, runs.competitorRates = append(runs.seconds, seconds), append(runs.competitorRates, 8*float64(competitorBytes)/megabyte/seconds)
	runs.connectionCount = max(runs.connectionCount, after.ConnectionCount-before.ConnectionCount)
	runs.probeLatencies.addAll(&other.probeLatencies)
	return nil
}

func (o *linksOptions) measureBareTCP(ctx context.Context, settings packetlink.Settings, byteCount int64, runs *transferRuns) error {
	path, err := newPacketPath(packetlink.Settings{}, false)
	if err != nil {
		return err
	}
	return o.timeTransfer(ctx, path, settings, runs, func() error {
		return path.transferBytes(ctx, o.getDirection(), "bbr", byteCount, new(atomic.Int64))
	})
}

// measureCatchUp times a tablet that has been offline, from the start of its process until the backlog has crossed.
func (o *linksOptions) measureCatchUp(ctx context.Context, b *build, settings packetlink.Settings, runs *transferRuns) (err error) {
	ctx, cancel := context.WithTimeout(ctx, b.env.timeout)
	defer cancel()
	path, err := newPacketPath(packetlink.Settings{}, o.isCubicOnly)
	if err != nil {
		return err
	}
	fleet := &dataset{build: b, directory: filepath.Join(b.env.workDirectory, "links")}
	defer func() { err = errors.Join(err, os.RemoveAll(fleet.directory)) }()
	directory, err := fleet.initialize(ctx)
	if err != nil {
		return err
	}
	relay, err := fleet.startRelayIn(ctx, directory, b.env.sourceCPUs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, relay.stop()) }()
	tablet, err := o.startTablet(ctx, relay, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tablet.stop()) }()
	sender, receiver := relay.node, tablet
	if o.isUpload {
		sender, receiver = receiver, sender
	}
	path.Cut()
	path.SetTargetBlocked(path.id, true)
	if fleet.summary.State, err = importBacklog(ctx, sender, o.buildSpec()); err != nil {
		return err
	}
	if err := tablet.Stop(); err != nil {
		return err
	}
	path.SetTargetBlocked(path.id, false)
	writeContext, stopWriting := context.WithCancel(ctx)
	var writers errgroup.Group
	err = o.timeTransfer(ctx, path, settings, runs, func() error {
		if err := errors.Join(tablet.Start(), tablet.WaitUntilReady(ctx)); err != nil {
			return err
		}
		if !o.isAlone {
			writers.Go(func() error {
				visibility, err := measureVisibility(ctx, receiver, sender, ownWriteInterval, func() error { <-writeContext.Done(); return nil })
				if err == nil {
					runs.ownWriteLatencies.addAll(visibility)
				}
				return err
			})
		}
		if !o.isAlone && !o.isUpload {
			writers.Go(func() error { return timeConfirmedWrites(ctx, writeContext, tablet, &runs.confirmedLatencies) })
		}
		return waitUntil(ctx, func() (bool, error) {
			_, err := receiver.client.Get(ctx, lastKey)
			if errors.Is(err, dagkv.ErrNotFound) {
				return false, nil
			}
			return true, err
		})
	})
	stopWriting()
	status, statusError := tablet.readStatus(ctx)
	if err := errors.Join(err, statusError, writers.Wait()); err != nil {
		return err
	}
	runs.byteCount = int64([]uint64{packetlink.Up: status.Counters.BytesSent, packetlink.Down: status.Counters.BytesReceived}[o.getDirection()])
	return verifyTablets(ctx, relay, []*node{tablet, relay.node})
}

// timeConfirmedWrites starts writes until writeContext ends. Each waits for the relay's reply, which queues behind the backlog.
func timeConfirmedWrites(ctx, writeContext context.Context, tablet *node, result *latencies) error {
	samples, err := callAtInterval(writeContext, confirmedWriteInterval, func() func() error {
		return func() error {
			_, err := tablet.client.Put(ctx, fmt.Sprint("confirmed/", time.Now().UnixNano()), nil, client.WithRelayWait(), client.WithTimeout(time.Minute))
			return err
		}
	})
	result.addAll(samples)
	return err
}

// startTablet returns a ready tablet that reaches relay over path.
func (o *linksOptions) startTablet(ctx context.Context, relay *relay, path *packetPath) (*node, error) {
	target := relay.Config.ListenAddress
	if o.hasSplittingProxy {
		var err error
		if target, err = startSplittingProxy(ctx, target); err != nil {
			return nil, err
		}
	}
	address, err := path.mapAddress(target)
	if err != nil {
		return nil, err
	}
	tablet, err := relay.dataset.newTablet(ctx, "tablet", relay.dataset.build.env.receiverCPUs, address)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(tablet.Start(), tablet.WaitUntilReady(ctx)); err != nil {
		return nil, errors.Join(err, tablet.stop())
	}
	return tablet, nil
}

// importBacklog makes the writes of spec and then writes lastKey, and returns the digest of the former's state.
func importBacklog(ctx context.Context, target *node, spec history.Spec) (state workload.StateDigest, err error) {
	reader, writer := io.Pipe()
	defer reader.Close()
	generated := make(chan struct{})
	go func() {
		defer close(generated)
		buffer := bufio.NewWriter(writer)
		recordHashes := make(map[int]uint64)
		for write := range spec.GenerateWrites() {
			recordHashes[write.KeyIndex] = workload.HashRecord(write.Key, write.Value)
			if write.IsDelete {
				delete(recordHashes, write.KeyIndex)
			}
			_, _ = buffer.Write(formatImportLine(write)) // Flush reports a failure.
		}
		for _, recordHash := range recordHashes {
			state.AddHash(recordHash)
		}
		writer.CloseWithError(buffer.Flush())
	}()
	if _, err := target.client.Import(ctx, reader, 1); err != nil {
		return workload.StateDigest{}, err
	}
	<-generated
	_, err = target.client.Put(ctx, lastKey, nil)
	return state, err
}

func formatImportLine(write workload.Write) []byte {
	line := map[string]any{"key": write.Key, "value": string(write.Value)}
	if write.IsDelete {
		line = map[string]any{"key": write.Key, "delete": true}
	}
	encoded, _ := json.Marshal(line) //nolint:errchkjson // It has only strings and a bool.
	return append(encoded, '\n')
}

// formatSpread returns the median, the greater one of an even count, and the range.
func formatSpread(values []float64) string {
	return fmt.Sprintf("%.2f (%.2f to %.2f)", findMedian(values), slices.Min(values), slices.Max(values))
}

func findMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func (o *linksOptions) printRuns(output io.Writer, linkName string, runs []transferRuns) {
	fmt.Fprintf(output, "\n%s: %d writes, %.1f MB, %d runs each\n\n", linkName, o.writeCount, float64(runs[0].byteCount)/megabyte, o.repeatCount)
	fmt.Fprintln(output, "| System | Time, s (min to max) | Over bare TCP | Connections | Receiver's own write to visible, ms | To confirmed, ms | Another app's request, ms | Competitor, Mbit/s |")
	fmt.Fprintln(output, "|---|---|---|---|---|---|---|---|")
	for index := range runs {
		run := &runs[index]
		fmt.Fprintf(output, "| %s | %s | %.2f | %d | %s | %s | %s | %.1f |\n", run.name, formatSpread(run.seconds), findMedian(run.seconds)/findMedian(runs[len(runs)-1].seconds),
			run.connectionCount, run.ownWriteLatencies.formatBriefly(), run.confirmedLatencies.formatBriefly(), run.probeLatencies.formatBriefly(), findMedian(run.competitorRates))
	}
}
