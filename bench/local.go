package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

// localJob is what the worker process needs. The worker embeds the node, under a tablet's limits.
type localJob struct {
	DataDirectory, CredentialsFile string
	KeyCount                       int
	Duration                       time.Duration
	PeerAddress                    string
	// PeerBlockCount is the number of blocks that the peer has and the tablet lacks, the last one being PeerHead.
	PeerBlockCount int
	PeerHead       dagkv.BlockID
}

func newLocalCommand() *cobra.Command {
	var duration time.Duration
	command := newScenarioCommand("local", "Time Put and Get through the Go API, alone and during a catch-up", "loopback", 2_000_000,
		func(ctx context.Context, scenario *scenario) error { return runLocal(ctx, scenario, duration) })
	command.Flags().DurationVar(&duration, "duration", 3*time.Second, "length of each throughput measurement; 0 measures only the catch-up")
	return command
}

func runLocal(ctx context.Context, s *scenario, duration time.Duration) (err error) {
	if s.dataset.build.name != "dagkv" {
		return errors.New("local links this checkout's code and takes no --dagkv; run it in the other checkout")
	}
	job := localJob{KeyCount: s.spec.KeyCount, Duration: duration, PeerBlockCount: s.spec.WriteCount}
	// The identity changes whenever the dataset is seeded again.
	identity, err := fileutil.ReadIdentity(filepath.Join(s.dataset.directory, "data", fileutil.IdentityFileName))
	if err != nil {
		return err
	}
	extendedDirectory, head, err := loadCached(s.env, "extended", s.spec, identity, func(directory string) (dagkv.BlockID, error) {
		return extendHistory(ctx, s, filepath.Join(directory, "data"))
	})
	if err != nil {
		return err
	}
	job.PeerHead = head
	relayDirectory := filepath.Join(s.env.workDirectory, "relay")
	if err := nodeprocess.CloneDirectory(filepath.Join(extendedDirectory, "data"), relayDirectory, true); err != nil {
		return err
	}
	relay, err := s.dataset.startRelayIn(ctx, relayDirectory, s.env.sourceCPUs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, relay.stop(), os.RemoveAll(job.DataDirectory)) }()
	proxy, err := s.link.startProxy(ctx, relay.Config.ListenAddress)
	if err != nil {
		return err
	}
	job.PeerAddress = proxy.Address()
	if job.DataDirectory, err = s.dataset.copyData("tablet"); err != nil {
		return err
	}
	if job.CredentialsFile, err = s.dataset.enrollDevice(ctx, "tablet", "tablet"); err != nil {
		return err
	}
	return runLocalWorker(ctx, s.env, &job)
}

// extendHistory appends a chain of as many writes again, on new keys, and returns its last block.
func extendHistory(ctx context.Context, s *scenario, directory string) (_ dagkv.BlockID, err error) {
	credentialsFile, err := s.dataset.enrollDevice(ctx, "relay", "relay")
	if err != nil {
		return "", err
	}
	if err := nodeprocess.CloneDirectory(filepath.Join(s.dataset.directory, "data"), directory, true); err != nil {
		return "", err
	}
	node, err := dagkv.Open(dagkv.Options{DataDirectory: directory, CredentialsFile: credentialsFile, ForceReady: true, DisableDiscovery: true, DisableMDNS: true})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	generator := workload.NewGenerator(s.spec.Seed+1, s.spec.KeyCount)
	lastIndex := s.spec.KeyCount + s.spec.WriteCount - 1
	if _, err := node.Import(ctx, func(yield func(dagkv.Operation, error) bool) {
		for index := s.spec.KeyCount; index < lastIndex; index++ {
			if !yield(dagkv.Operation{Key: workload.FormatKey(index), Value: generator.GenerateValue(index)}, nil) {
				return
			}
		}
	}, 1); err != nil {
		return "", err
	}
	result, err := node.Put(ctx, workload.FormatKey(lastIndex), generator.GenerateValue(lastIndex))
	return result.Block, err
}

func runLocalWorker(ctx context.Context, env *environment, job *localJob) error {
	binary, logFile := filepath.Join(env.workDirectory, "worker"), filepath.Join(env.workDirectory, "worker.log")
	if _, err := runGo(ctx, ".", "build", "-o", binary, "."); err != nil {
		return err
	}
	argument, err := json.Marshal(job)
	if err != nil {
		return err
	}
	worker, err := nodeprocess.StartProcess(nodeprocess.Command{
		Binary: binary, Arguments: []string{localWorkerCommand, string(argument)}, LogFile: logFile,
		Limits: nodeprocess.Limits{CPUs: env.receiverCPUs, MemoryBytes: env.memoryLimitBytes},
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, worker.Kill)()
	exitError := worker.Wait()
	log, readError := os.ReadFile(logFile)
	_, writeError := env.output.Write(log)
	return errors.Join(ctx.Err(), exitError, readError, writeError, os.Remove(logFile))
}
