package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/workload"
)

// datasetFlags selects a history. Zero counts select defaults.
type datasetFlags struct {
	writeCount, keyCount int
	seed                 uint64
	workload             history.Workload
}

const rewritesName = "rewrites"

// workloadValue is the flag that selects a workload.
type workloadValue history.Workload

func registerWorkload(flags *pflag.FlagSet, selected *history.Workload) {
	flags.Var((*workloadValue)(selected), "workload", "rewrites, orders, indented-orders or inventories")
}

func formatWorkload(selected history.Workload) string { return cmp.Or(string(selected), rewritesName) }

func (v *workloadValue) String() string { return formatWorkload(history.Workload(*v)) }

func (v *workloadValue) Type() string { return "name" }

func (v *workloadValue) Set(name string) error {
	if *v = workloadValue(name); name == rewritesName {
		*v = workloadValue(history.Rewrites)
	}
	return history.Spec{Shape: history.Chain, WriteCount: 1, KeyCount: 1, Workload: history.Workload(*v)}.Validate()
}

func (f *datasetFlags) register(flags *pflag.FlagSet, defaultWriteCount int) {
	flags.IntVar(&f.writeCount, "writes", defaultWriteCount, "number of writes, one per block")
	flags.IntVar(&f.keyCount, "keys", 0, "number of keys (default: the writes for a chain of rewrites, else half of them)")
	flags.Uint64Var(&f.seed, "seed", 1, "seed of the workload")
	registerWorkload(flags, &f.workload)
}

func (f *datasetFlags) buildSpec(shape string, defaultWriteCount int) (history.Spec, error) {
	spec := history.Spec{Shape: history.Shape(shape), WriteCount: f.writeCount, KeyCount: f.keyCount, Seed: f.seed, Workload: f.workload}
	if spec.WriteCount == 0 {
		spec.WriteCount = defaultWriteCount
	}
	if spec.KeyCount == 0 {
		spec.KeyCount = spec.WriteCount
		if spec.Shape == history.Fleet || spec.Workload != history.Rewrites {
			spec.KeyCount = (spec.WriteCount + 1) / 2
		}
	}
	return spec, spec.Validate()
}

// writesSummary describes the writes of a history, apart from any system.
type writesSummary struct {
	RawBytes   int64
	FloorBytes int64
	// LastWriteState is the state when the last write of each key wins.
	LastWriteState workload.StateDigest
}

func (e *environment) summarizeWrites(spec history.Spec) (writesSummary, error) {
	_, summary, err := loadCached(e, "writes", spec, fingerprintWorkload(spec.Workload), func(string) (writesSummary, error) {
		meter, recordHashes := workload.NewFloorMeter(), make(map[int]uint64, spec.KeyCount)
		for write := range spec.GenerateWrites() {
			meter.AddWrite(write.Key, write.Value)
			recordHashes[write.KeyIndex] = workload.HashRecord(write.Key, write.Value)
			if write.IsDelete {
				delete(recordHashes, write.KeyIndex)
			}
		}
		summary := writesSummary{RawBytes: meter.RawBytes(), FloorBytes: meter.FloorBytes()}
		for _, recordHash := range recordHashes {
			summary.LastWriteState.AddHash(recordHash)
		}
		return summary, nil
	})
	return summary, err
}

// fingerprintWorkload changes when the generator's output does.
func fingerprintWorkload(selected history.Workload) string {
	var digest workload.StateDigest
	for write := range (history.Spec{Workload: selected, WriteCount: 10_000, KeyCount: 5000}).GenerateWrites() {
		digest.AddHash(workload.HashRecord(write.Key, write.Value))
	}
	return fmt.Sprint(digest.Sum)
}

// loadCached returns a cache entry's directory and summary. It calls create
// with an empty directory unless the entry is complete and has this fingerprint.
func loadCached[Summary any](env *environment, name string, spec history.Spec, fingerprint string,
	create func(directory string) (Summary, error),
) (string, Summary, error) {
	var manifest struct {
		Fingerprint string
		Summary     Summary
	}
	directory := filepath.Join(env.cacheDirectory, fmt.Sprintf("%s-%s-%s-%d-%d-%d", name, formatWorkload(spec.Workload), spec.Shape, spec.WriteCount, spec.KeyCount, spec.Seed))
	manifestFile := filepath.Join(directory, "manifest.json")
	if data, err := os.ReadFile(manifestFile); err == nil && json.Unmarshal(data, &manifest) == nil && strings.HasSuffix(manifest.Fingerprint, fingerprint) {
		return directory, manifest.Summary, nil
	}
	env.logf("creating %s", directory)
	err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
	if err == nil {
		manifest.Summary, err = create(directory)
	}
	if err == nil {
		err = syncDirectory(directory)
	}
	if err != nil {
		return "", manifest.Summary, fmt.Errorf("create %s: %w", directory, err)
	}
	manifest.Fingerprint = fingerprint
	data, err := json.Marshal(manifest)
	return directory, manifest.Summary, errors.Join(err, os.WriteFile(manifestFile, data, 0o600))
}

// syncDirectory flushes every file, so that no writeback competes with a measurement.
func syncDirectory(directory string) error { return visitFiles(directory, (*os.File).Sync) }

// visitFiles opens directory, and each file and directory below it.
func visitFiles(directory string, visit func(*os.File) error) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return visit(file)
	})
}

// measureDirectory returns the size of all files. It skips those that a running node deletes meanwhile.
func measureDirectory(directory string) (totalBytes int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				totalBytes += info.Size()
			}
		}
		return nil
	})
	return totalBytes
}
