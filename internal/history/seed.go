package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// Seed writes the history of spec into a data directory that holds only a
// genesis block, as after dagkv.Init. No node may have the directory open.
// The blocks are stored in full packs, as after a catch-up.
func Seed(ctx context.Context, dataDirectory string, spec Spec) (summary Summary, err error) {
	target, err := store.Open(store.Options{Directory: dataDirectory})
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	if blockCount := target.LatestEnd(); blockCount != 1 {
		return summary, fmt.Errorf(`%s has %d blocks, expected only the genesis block of "dagkv init"`, dataDirectory, blockCount)
	}
	genesis, err := target.ReadHash(0)
	if err != nil {
		return summary, err
	}

	var builder pack.Builder
	ingestPack := func() error {
		built, err := builder.Build()
		if err == nil {
			_, err = target.Ingest(built, nil, time.Now())
		}
		if err == nil {
			err = target.Sync()
		}
		return errors.Join(err, ctx.Err())
	}
	summary, err = Generate(spec, genesis, func(entry *Entry) (err error) {
		if !builder.HasRoom(&entry.Block, pack.TargetBytes) {
			err = ingestPack()
		}
		builder.Add(entry.Hash, entry.Parents, &entry.Block)
		return err
	})
	if err != nil {
		return summary, err
	}
	return summary, ingestPack()
}
