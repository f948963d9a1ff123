package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/workload"
)

// datasetFlags selects a history. Zero counts select defaults.
type datasetFlags struct {
	writeCount, keyCount int
	seed                 uint64
}

func (f *datasetFlags) register(flags *pflag.FlagSet, defaultWriteCount int) {
	flags.IntVar(&f.writeCount, "writes", defaultWriteCount, "number of writes, one per block")
	flags.IntVar(&f.keyCount, "keys", 0, "number of keys (default: the writes for a chain, half of them for a fleet)")
	flags.Uint64Var(&f.seed, "seed", 1, "seed of the workload")
}

func (f *datasetFlags) buildSpec(shape string, defaultWriteCount int) (history.Spec, error) {
	spec := history.Spec{Shape: history.Shape(shape), WriteCount: f.writeCount, KeyCount: f.keyCount, Seed: f.seed}
	if spec.WriteCount == 0 {
		spec.WriteCount = defaultWriteCount
	}
	if spec.KeyCount == 0 {
		spec.KeyCount = spec.WriteCount
		if spec.Shape == history.Fleet {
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
	_, summary, err := loadCached(e, "writes", spec, fingerprintWorkload(), func(string) (writesSummary, error) {
		meter, recordHashes := workload.NewFloorMeter(), make([]uint64, spec.KeyCount)
		for write := range spec.GenerateWrites() {
			meter.AddWrite(write.Key, write.Value)
			recordHashes[write.KeyIndex] = workload.HashRecord(write.Key, write.Value)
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
func fingerprintWorkload() string {
	var digest workload.StateDigest
	for write := range workload.GenerateWrites(0, 10_000, 5000) {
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
	directory := filepath.Join(env.cacheDirectory, fmt.Sprintf("%s-%s-%d-%d-%d", name, spec.Shape, spec.WriteCount, spec.KeyCount, spec.Seed))
	manifestFile := filepath.Join(directory, "manifest.json")
	if data, err := os.ReadFile(manifestFile); err == nil && json.Unmarshal(data, &manifest) == nil && manifest.Fingerprint == fingerprint {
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
func syncDirectory(directory string) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return file.Sync()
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
