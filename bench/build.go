package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

// currentCheckout is the repository, seen from bench/, where "go run" and "go test" start this program.
const currentCheckout = ".."

// buildFlags selects the dagkv builds to measure.
type buildFlags struct {
	paths []string
}

func (f *buildFlags) register(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.paths, "dagkv", []string{currentCheckout},
		"`path` of a dagkv binary that reads this checkout's data format, or of a checkout to build, or none; repeatable")
}

// build is a dagkv binary and the checkout whose "bench seed" writes its data format.
type build struct {
	env                    *environment
	name, binary, checkout string
}

func (f *buildFlags) prepareBuilds(ctx context.Context, env *environment) ([]*build, error) {
	var builds []*build
	for index, path := range f.paths {
		if path == "none" {
			continue
		}
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		next := &build{env: env, name: "dagkv " + path, checkout: currentCheckout}
		if path == currentCheckout {
			next.name = "dagkv"
		}
		if info.IsDir() {
			next.binary, next.checkout = filepath.Join(env.workDirectory, fmt.Sprint("dagkv-", index)), path
			_, err = runGo(ctx, path, "build", "-o", next.binary, "./cmd/dagkv")
		} else {
			next.binary, err = filepath.Abs(path)
		}
		if err != nil {
			return nil, err
		}
		builds = append(builds, next)
	}
	return builds, nil
}

// runGo runs the go command in directory, without cgo as in a release, and returns its standard output.
func runGo(ctx context.Context, directory string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("go %v in %s: %w", arguments, directory, err)
	}
	return output, nil
}

// dataset is a cached fleet CA and a data directory that holds a history.
type dataset struct {
	build     *build
	directory string
	summary   history.Summary
}

// loadDataset seeds the cache again whenever the code that writes it has changed.
func (b *build) loadDataset(ctx context.Context, spec history.Spec) (*dataset, error) {
	buildIDs, err := runGo(ctx, b.checkout, "list", "-deps", "-export", "-f", "{{.BuildID}}", "./internal/history")
	checkout, pathError := filepath.Abs(b.checkout)
	if err := errors.Join(err, pathError); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("dagkv-%.4x", sha256.Sum256([]byte(checkout)))
	d := &dataset{build: b}
	d.directory, d.summary, err = loadCached(b.env, name, spec, fmt.Sprintf("%x", sha256.Sum256(buildIDs)), func(directory string) (history.Summary, error) {
		d.directory = directory
		return d.seed(ctx, spec)
	})
	return d, err
}

// initialize creates the fleet, and returns a data directory with only the genesis block.
func (d *dataset) initialize(ctx context.Context) (string, error) {
	if err := nodeprocess.RunCommand(ctx, d.build.binary, "fleet", "init", filepath.Join(d.directory, "fleet")); err != nil {
		return "", err
	}
	credentialsFile, err := d.enrollDevice(ctx, "seed", "relay")
	if err != nil {
		return "", err
	}
	dataDirectory := filepath.Join(d.directory, "data")
	return dataDirectory, nodeprocess.RunCommand(ctx, d.build.binary, "init", "--data", dataDirectory, "--credentials", credentialsFile)
}

func (d *dataset) seed(ctx context.Context, spec history.Spec) (summary history.Summary, err error) {
	dataDirectory, err := d.initialize(ctx)
	if err != nil {
		return summary, err
	}
	return d.seedDirectory(ctx, dataDirectory, spec)
}

// runSeedCommand runs "bench seed" of the build's checkout. That of the current one needs no Go toolchain.
func (b *build) runSeedCommand(ctx context.Context, dataDirectory string, spec history.Spec) (summary history.Summary, err error) {
	if b.checkout == currentCheckout {
		return history.Seed(ctx, dataDirectory, spec)
	}
	arguments := []string{
		"run", ".", "seed", "--data", dataDirectory,
		"--shape", string(spec.Shape), "--writes", fmt.Sprint(spec.WriteCount), "--keys", fmt.Sprint(spec.KeyCount), "--seed", fmt.Sprint(spec.Seed),
	}
	// A checkout of the first release has only Rewrites, and no such flag.
	if spec.Workload != history.Rewrites {
		arguments = append(arguments, "--workload", string(spec.Workload))
	}
	output, err := runGo(ctx, filepath.Join(b.checkout, "bench"), arguments...)
	if err == nil {
		err = json.Unmarshal(output, &summary)
	}
	return summary, err
}

// seedDirectory writes the history into a result of initialize, in the data format of the build's checkout.
func (d *dataset) seedDirectory(ctx context.Context, dataDirectory string, spec history.Spec) (history.Summary, error) {
	summary, err := d.build.runSeedCommand(ctx, dataDirectory, spec)
	if err != nil {
		return summary, err
	}
	// A relay indexes the values once here, instead of during every measurement.
	relay, err := d.startRelayIn(ctx, dataDirectory, nil)
	if err != nil {
		return summary, err
	}
	relay.client.Close()
	_, _, err = waitUntilIdle(ctx, relay.readUsage)
	return summary, errors.Join(err, relay.Stop())
}

// enrollDevice returns a new credentials file.
func (d *dataset) enrollDevice(ctx context.Context, name, role string) (string, error) {
	directory, err := os.MkdirTemp(d.build.env.workDirectory, "credentials-")
	if err != nil {
		return "", err
	}
	file := filepath.Join(directory, name+".pem")
	return file, nodeprocess.RunCommand(ctx, d.build.binary, "fleet", "enroll", filepath.Join(d.directory, "fleet"), "--name", name, "--role", role, "--out", file)
}

// copyData returns a new data directory with the history. A node opens it with ForceReady, since it looks restored.
func (d *dataset) copyData(name string) (string, error) {
	directory := filepath.Join(d.build.env.workDirectory, name)
	return directory, nodeprocess.CloneDirectory(filepath.Join(d.directory, "data"), directory, true)
}
