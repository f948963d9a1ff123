package fleet

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/workload"
)

// Names inside a prepared directory.
const (
	authorityDirectoryName   = "authority"
	credentialsDirectoryName = "credentials"
	seedDirectoryName        = "seed"
	manifestFileName         = "manifest.json"
	seedNodeName             = "seed"
)

const (
	// minKeysWithDeferredWork and minKeysWithCompaction spare small datasets the seconds of WaitUntilIdle.
	minKeysWithDeferredWork = 10_000
	minKeysWithCompaction   = 150_000
	// Each start draws a compaction threshold. After this many, few clones draw a lower one and compact at start-up.
	seedRestartCount = 12
)

// manifest describes the seed directory. It is written last, so it marks a complete one.
type manifest struct {
	KeyCount   uint64 `json:"key_count"`
	BlockCount uint64 `json:"block_count"`
}

func readManifest(directory string) (result manifest, err error) {
	content, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	return result, err
}

// Prepare fills directory with what all machines of a run share: a data directory with the initial
// dataset, and the secret from which each run derives its CA. It keeps what an earlier call left there.
func Prepare(ctx context.Context, s *scenario.Scenario, binary, directory string) error {
	existing, err := readManifest(directory)
	if err == nil && existing.KeyCount != uint64(s.DatasetKeys) {
		return fmt.Errorf("%s was prepared with %d keys, but dataset_keys is %d", directory, existing.KeyCount, s.DatasetKeys)
	}
	if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	authorityDirectory := filepath.Join(directory, authorityDirectoryName)
	if err := nodeprocess.RunCommand(ctx, binary, "fleet", "init", authorityDirectory); err != nil {
		return err
	}
	if err := nodeprocess.RunCommand(ctx, binary, "fleet", "enroll", authorityDirectory,
		"--role", "relay", "--name", seedNodeName, "--out-dir", filepath.Dir(getSeedCredentialsFile(directory))); err != nil {
		return err
	}
	return createSeed(ctx, s, binary, directory)
}

func getSeedCredentialsFile(directory string) string {
	return filepath.Join(directory, credentialsDirectoryName, "relay", seedNodeName+".pem")
}

func createSeed(ctx context.Context, s *scenario.Scenario, binary, directory string) error {
	seed, err := nodeprocess.NewNode(nodeprocess.Config{
		Binary:           binary,
		DataDirectory:    filepath.Join(directory, seedDirectoryName),
		CredentialsFile:  getSeedCredentialsFile(directory),
		DisableDiscovery: true,
		LogFile:          filepath.Join(directory, "seed.log"),
	})
	if err != nil {
		return err
	}
	if err := nodeprocess.RunCommand(ctx, binary, "init", "--data", seed.Config.DataDirectory, "--credentials", seed.Config.CredentialsFile); err != nil {
		return err
	}
	if err := seed.Start(); err != nil {
		return err
	}
	defer seed.Kill()
	if err := seed.WaitUntilReady(ctx); err != nil {
		return err
	}
	api := newAPIClient(seed.Config)
	if err := api.importKeys(ctx, newGenerator(s, 0, 1, 0), 0, s.DatasetKeys, s.DatasetBatchSize, false); err != nil {
		return fmt.Errorf("import the initial dataset: %w", err)
	}
	api.transport.CloseIdleConnections()
	if err := finishDeferredWork(ctx, seed, s.DatasetKeys); err != nil {
		return err
	}
	status, err := api.getStatus(ctx)
	if err = errors.Join(err, seed.Stop()); err != nil {
		return err
	}
	content, err := json.Marshal(manifest{KeyCount: uint64(s.DatasetKeys), BlockCount: status.MergedBlocks})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, manifestFileName), content, 0o600)
}

func finishDeferredWork(ctx context.Context, seed *nodeprocess.Node, keyCount int) error {
	if keyCount < minKeysWithDeferredWork {
		return nil
	}
	for restartCount := 0; ; restartCount++ {
		if err := seed.Process().WaitUntilIdle(ctx); err != nil || keyCount < minKeysWithCompaction || restartCount == seedRestartCount {
			return err
		}
		if err := errors.Join(seed.Stop(), seed.Start(), seed.WaitUntilReady(ctx)); err != nil {
			return err
		}
	}
}

// importKeys imports keyCount work orders from firstKeyIndex on, batchSize per block. With overwrites, it also writes a value that its key has.
func (c *apiClient) importKeys(ctx context.Context, generator *workload.Generator, firstKeyIndex, keyCount, batchSize int, overwrites bool) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		buffered := bufio.NewWriterSize(writer, 64<<10)
		encoder := json.NewEncoder(buffered)
		var err error
		for keyIndex := firstKeyIndex; keyIndex < firstKeyIndex+keyCount && err == nil; keyIndex++ {
			key := workload.FormatKey(keyIndex)
			err = encoder.Encode(newPut(key, record.EncodeValue(key, record.BulkWriteID, generator.GenerateValue(keyIndex))))
		}
		writer.CloseWithError(errors.Join(err, buffered.Flush()))
	}()
	var response struct{ Imported int }
	path := fmt.Sprintf("/v1/import?batch_size=%d", batchSize)
	if overwrites {
		path += "&overwrite=true"
	}
	err := c.sendJSONRequest(ctx, http.MethodPost, path, reader, &response)
	if err == nil && response.Imported != keyCount {
		return fmt.Errorf("the node imported %d keys, expected %d", response.Imported, keyCount)
	}
	return err
}
