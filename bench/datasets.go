package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	// A depot is a sixtieth of the Orders workload.
	depotOrderCount      = 33_278
	depotWriteInterval   = 240 * time.Millisecond
	depotImportBatchSize = 1000
	// maxOfficeStartDuration is how long the live writes last besides their measurement.
	maxOfficeStartDuration = 4 * time.Minute
)

// company is a relay in this process that has depots, and a device that holds all of them in a process of its own.
type company struct {
	env       *environment
	directory string
	relay     *dagkv.Node
	depots    []*dagkv.Node
	job       datasetJob
	// laterWrites continue each depot's workload after fillDepots, which generates countLaterWrites of them unless that is nil.
	laterWrites      [][]dagkv.Operation
	countLaterWrites func(depotIndex int) int
}

func (c *company) enroll(name string, role identity.Role) (options dagkv.Options, err error) {
	options = dagkv.Options{DataDirectory: filepath.Join(c.env.workDirectory, name), CredentialsFile: filepath.Join(c.env.workDirectory, name+".pem"), DisableMDNS: true}
	fleet, err := identity.OpenFleet(c.directory)
	if err != nil {
		return options, err
	}
	credentials, err := fleet.Enroll(name, role)
	return options, errors.Join(err, os.WriteFile(options.CredentialsFile, credentials, 0o600))
}

// startCompany also grants a depot to each of tabletCount devices that never start.
func startCompany(ctx context.Context, env *environment, role identity.Role, depotCount, tabletCount int, path link, relayDirectory string) (_ *company, err error) {
	c := &company{env: env, directory: filepath.Join(env.workDirectory, "fleet")}
	if err := identity.InitFleet(c.directory); err != nil {
		return nil, err
	}
	options, relayError := c.enroll("relay", identity.RoleRelay)
	device, deviceError := c.enroll("device", role)
	options.DataDirectory = filepath.Join(relayDirectory, "relay")
	if err := errors.Join(relayError, deviceError, dagkv.Init(options.DataDirectory, options.CredentialsFile)); err != nil {
		return nil, err
	}
	options.ListenAddress, options.AdvertiseAddress = "127.0.0.1:0", "127.0.0.1:1" // The device must use the link.
	if c.relay, err = dagkv.Open(options); err != nil {
		return nil, err
	}
	address, _, err := path.startPath(ctx, c.relay.Address())
	c.job = datasetJob{DataDirectory: device.DataDirectory, CredentialsFile: device.CredentialsFile, Seed: address, IsTablet: role == identity.RoleTablet}
	if err == nil {
		err = c.createDepots(depotCount, tabletCount)
	}
	if err != nil {
		return nil, errors.Join(err, c.relay.Close())
	}
	return c, nil
}

func getDepotName(index int) string { return fmt.Sprintf("depot-%03d", index) }

func (c *company) createDepots(depotCount, tabletCount int) error {
	signer, err := authority.Open(c.directory)
	if err != nil {
		return err
	}
	defer signer.Close()
	var statements []byte
	grants := []authority.GrantRequest{{Device: "device"}}
	for index := -1; index < depotCount; index++ {
		name := dagkv.DefaultDataset
		if index >= 0 {
			name = getDepotName(index)
			grants[0].Entries = append(grants[0].Entries, statement.Entry{Dataset: name, Access: statement.AccessWrite})
		}
		genesis, createError := c.relay.CreateDataset(name)
		descriptor, err := signer.SignDescriptor(name, string(genesis), []statement.Relay{{Name: "relay", Address: c.job.Seed}})
		if err = errors.Join(createError, err); err != nil {
			return err
		}
		statements = append(statements, descriptor...)
	}
	if !c.job.IsTablet {
		grants[0].Entries = []statement.Entry{{Dataset: statement.AllDatasets, Access: statement.AccessWrite}}
	}
	names := []byte("relay\ndevice\n")
	for index := range tabletCount {
		request := authority.GrantRequest{Device: "tablet-" + strconv.Itoa(index), Entries: []statement.Entry{{Dataset: getDepotName(index % depotCount), Access: statement.AccessWrite}}}
		grants, names = append(grants, request), append(names, request.Device+"\n"...)
	}
	if err := os.WriteFile(filepath.Join(c.directory, "enrolled.txt"), names, 0o600); err != nil {
		return err
	}
	signed, err := signer.SignGrants(grants...)
	start := time.Now()
	if err = errors.Join(err, c.relay.AddStatement(append(statements, signed...))); err != nil {
		return err
	}
	printFigure(c.env.output, "the relay takes the statements", "%.1f s for %d grants and %d datasets", time.Since(start).Seconds(), len(grants), depotCount)
	for index := range depotCount {
		depot, err := c.relay.Dataset(getDepotName(index))
		if c.depots = append(c.depots, depot); err != nil {
			return err
		}
	}
	return nil
}

// fillDepots gives each depot the writes from first up to end of its own Orders workload.
func (c *company) fillDepots(ctx context.Context, initialCount, first, end, batchSize int) error {
	c.laterWrites = make([][]dagkv.Operation, len(c.depots))
	return c.visitDepots(ctx, func(ctx context.Context, index int, depot *dagkv.Node) error {
		laterCount := 0
		if c.countLaterWrites != nil {
			laterCount = c.countLaterWrites(index)
		}
		_, err := depot.Import(ctx, func(yield func(dagkv.Operation, error) bool) {
			number := 0
			for write := range workload.GenerateOrders(uint64(index), end+laterCount, initialCount) {
				operation := dagkv.Operation{Key: write.Key, Value: write.Value, Delete: write.IsDelete, Overwrite: true}
				if number++; number > end {
					c.laterWrites[index] = append(c.laterWrites[index], operation)
				} else if number > first && !yield(operation, nil) {
					return
				}
			}
		}, batchSize)
		return err
	})
}

// recordExpected enters each depot's block count in the job, and with includesState also its state.
func (c *company) recordExpected(ctx context.Context, includesState bool) error {
	c.job.Expected, c.job.ChecksState = make([]expectedDataset, len(c.depots)), includesState
	return c.visitDepots(ctx, func(ctx context.Context, index int, depot *dagkv.Node) (err error) {
		if c.job.Expected[index] = (expectedDataset{Name: depot.DatasetName(), BlockCount: depot.Status().MergedBlocks}); includesState {
			c.job.Expected[index].State, err = digestDataset(ctx, depot)
		}
		return err
	})
}

func (c *company) visitDepots(ctx context.Context, visit func(ctx context.Context, index int, depot *dagkv.Node) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(statement.MaxGrantedDatasets)
	for index, depot := range c.depots {
		group.Go(func() error { return visit(ctx, index, depot) })
	}
	return group.Wait()
}

// runDevice prints title and the device's figures.
func (c *company) runDevice(ctx context.Context, title string) error {
	fmt.Fprintln(c.env.output, title)
	binary, executableError := os.Executable()
	job, err := json.Marshal(c.job)
	jobFile, logFile := filepath.Join(c.env.workDirectory, "job.json"), filepath.Join(c.env.workDirectory, "device.log")
	if err := errors.Join(executableError, err, os.WriteFile(jobFile, job, 0o600)); err != nil {
		return err
	}
	command := nodeprocess.Command{Binary: binary, Arguments: []string{datasetWorkerCommand, jobFile}, LogFile: logFile, Limits: nodeprocess.Limits{CPUs: c.env.receiverCPUs}}
	if c.job.IsTablet {
		command.Limits.MemoryBytes = c.env.memoryLimitBytes
	}
	worker, err := nodeprocess.StartProcess(command)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.env.timeout)
	defer cancel()
	defer context.AfterFunc(ctx, worker.Kill)()
	exitError := worker.Wait()
	log, readError := os.ReadFile(logFile)
	_, writeError := c.env.output.Write(log)
	return errors.Join(ctx.Err(), exitError, readError, writeError, os.Remove(logFile))
}

func newDatasetsCommand() *cobra.Command {
	var depotCount, awayCount int
	var idleDuration time.Duration
	command := newBenchmarkCommand("datasets", "Measure a tablet that holds several depots", func(ctx context.Context, env *environment) (err error) {
		path := link{settings: linkproxy.Settings{Delay: 50 * time.Millisecond, BitsPerSecond: 20e6}}
		c, err := startCompany(ctx, env, identity.RoleTablet, depotCount, 0, path, env.workDirectory)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, c.relay.Close()) }()
		c.job.IdleDuration = idleDuration
		if err := errors.Join(c.fillDepots(ctx, depotOrderCount, 0, depotOrderCount, 1), c.recordExpected(ctx, true), c.runDevice(ctx, "A new tablet")); err != nil {
			return err
		}
		return errors.Join(c.fillDepots(ctx, depotOrderCount, depotOrderCount, depotOrderCount+awayCount, 1), c.recordExpected(ctx, true), c.runDevice(ctx, "After an absence"))
	})
	command.Flags().IntVar(&depotCount, "datasets", statement.MaxGrantedDatasets, "number of depots")
	command.Flags().IntVar(&awayCount, "writes", int(12*time.Hour/depotWriteInterval), "writes in each depot during the absence")
	command.Flags().DurationVar(&idleDuration, "idle", time.Minute, "duration of each idle measurement")
	return command
}

func newOfficeCommand() *cobra.Command {
	var depotCount, orderCount, tabletCount int
	var duration time.Duration
	var sourceDirectory string
	command := newBenchmarkCommand("office", "Measure a head-office relay that holds every depot", func(ctx context.Context, env *environment) (err error) {
		relayDirectory, err := os.MkdirTemp(cmp.Or(sourceDirectory, env.workDirectory), "dagkv-depots-")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(relayDirectory)) }()
		c, err := startCompany(ctx, env, identity.RoleRelay, depotCount, tabletCount, link{}, relayDirectory)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, c.relay.Close()) }()
		c.job.IdleDuration = duration / 2
		c.countLaterWrites = func(index int) int { return int((duration + maxOfficeStartDuration) / getMeanWriteInterval(index)) }
		if err := errors.Join(c.fillDepots(ctx, orderCount, 0, orderCount, depotImportBatchSize), c.recordExpected(ctx, false), c.runDevice(ctx, "A new relay")); err != nil {
			return err
		}
		loadContext, stopLoad := context.WithCancel(ctx)
		var group errgroup.Group
		for index, depot := range c.depots {
			group.Go(func() error { return writeLive(loadContext, depot, index, c.laterWrites[index]) })
		}
		c.job.IdleDuration, c.job.LiveDuration = 0, duration
		err = c.runDevice(ctx, "After a restart, with live writes")
		stopLoad()
		if err := errors.Join(err, group.Wait()); err != nil {
			return err
		}
		c.job.LiveDuration = 0
		return errors.Join(c.recordExpected(ctx, true), c.runDevice(ctx, "After a restart, with a check of every state"))
	})
	command.Flags().IntVar(&depotCount, "datasets", 600, "number of depots")
	command.Flags().IntVar(&orderCount, "orders", 1000, "initial orders in each depot")
	command.Flags().IntVar(&tabletCount, "grants", 30_000, "grants of other devices")
	command.Flags().DurationVar(&duration, "duration", time.Minute, "duration of the live measurement")
	command.Flags().StringVar(&sourceDirectory, "source-directory", "", "directory for the depots' relay, such as a tmpfs, since real ones do not share the disk of the head office (default: --cache)")
	return command
}

// getMeanWriteInterval gives a tenth of the depots half of the writes.
func getMeanWriteInterval(depotIndex int) time.Duration {
	if depotIndex%10 == 0 {
		return depotWriteInterval / 5
	}
	return depotWriteInterval * 9 / 5
}

// writeLive applies operations at random intervals until ctx ends.
func writeLive(ctx context.Context, depot *dagkv.Node, index int, operations []dagkv.Operation) error {
	random, dueTime := rand.New(rand.NewPCG(1, uint64(index))), time.Now()
	for _, operation := range operations {
		dueTime = dueTime.Add(time.Duration(random.ExpFloat64() * float64(getMeanWriteInterval(index))))
		time.Sleep(time.Until(dueTime))
		if _, err := depot.Apply(ctx, []dagkv.Operation{operation}); ctx.Err() != nil {
			return nil //nolint:nilerr // That is the end of the load.
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("%s has used its %d live writes before the end of the measurement", depot.DatasetName(), len(operations))
}
