package transfer

import (
	"fmt"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/delta"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

func makeEditedPack(t *testing.T, key string) *pack.Edited {
	t.Helper()
	var builder pack.Builder
	value := []byte(`{"status":"open"}`)
	content := &block.Block{Dot: block.Dot{Writer: 1, Sequence: 1}, Author: []byte("writer"), Operations: []block.Operation{{Key: []byte(key), Value: value}}}
	builder.Add(block.Hash{1}, nil, content)
	built, err := builder.BuildUncompressed()
	requireNoError(t, err)
	return pack.NewEdited(built, [][]pack.Edit{{{Instructions: new(delta.Differ).AppendEdit(nil, nil, value)}}})
}

func TestDictionaryOfBulkPacksIsReplacedByOneOfLivePacks(t *testing.T) {
	var trainer dictionaryTrainer
	config, position := &Config{Synchronous: true, DictionaryEditBytes: 1}, uint64(0)
	for index, step := range []struct {
		blockCount       uint64
		expectedToChange bool
	}{{minBulkPackBlocks, true}, {minBulkPackBlocks, false}, {1, true}, {1, false}} {
		previous := trainer.getDictionary()
		trainer.addSample(config, makeEditedPack(t, fmt.Sprint("key-", index)), store.Range{First: position, End: position + step.blockCount})
		if position += step.blockCount; (trainer.getDictionary() != previous) != step.expectedToChange {
			t.Errorf("pack %d of %d blocks: a new dictionary is expected to be %t", index, step.blockCount, step.expectedToChange)
		}
	}
}
