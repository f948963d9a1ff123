package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// Seed writes the history of spec into a data directory that holds only a
// genesis block, as after dagkv.Init. No node may have the directory open.
// The blocks are stored in full packs, as after a catch-up.
func Seed(ctx context.Context, dataDirectory string, spec Spec) (Summary, error) {
	return SeedInStages(ctx, dataDirectory, spec, nil)
}

// SeedInStages is Seed with pauses. stages maps a write count to a function that
// runs while the directory is closed, with that many writes and no deferred work.
func SeedInStages(ctx context.Context, dataDirectory string, spec Spec, stages map[int]func() error) (summary Summary, err error) {
	s := &seeder{options: store.Options{Directory: dataDirectory, ValueRunBytes: 128 << 20}, builder: &pack.Builder{}}
	defer func() { err = errors.Join(err, s.close()) }()
	genesis, err := s.readGenesis()
	if err != nil {
		return summary, err
	}
	writeCount := 0
	summary, err = Generate(spec, genesis, func(entry *Entry) (err error) {
		if !s.builder.HasRoom(&entry.Block, pack.TargetBytes) {
			err = errors.Join(s.startIngest(), ctx.Err())
		}
		s.builder.Add(entry.Hash, entry.Parents, &entry.Block)
		if writeCount++; stages[writeCount] != nil && err == nil {
			if err = errors.Join(s.finishMaintenance(), s.close()); err == nil {
				err = stages[writeCount]()
			}
		}
		return err
	})
	return summary, errors.Join(err, s.startIngest())
}

// seeder compresses and stores one pack while the next is generated.
type seeder struct {
	options store.Options
	// target is nil while the directory is closed.
	target  *store.Store
	builder *pack.Builder
	ingest  errgroup.Group
}

func (s *seeder) readGenesis() (genesis block.Link, err error) {
	if s.target, err = store.Open(s.options); err != nil {
		return genesis, err
	}
	if blockCount := s.target.LatestEnd(); blockCount != 1 {
		return genesis, fmt.Errorf(`%s has %d blocks, expected only the genesis block of "dagkv init"`, s.options.Directory, blockCount)
	}
	return s.target.ReadLink(0)
}

func (s *seeder) startIngest() (err error) {
	if err = s.ingest.Wait(); err != nil || s.builder.Len() == 0 {
		return err
	}
	if s.target == nil {
		if s.target, err = store.Open(s.options); err != nil {
			return err
		}
	}
	builder := s.builder
	s.builder = &pack.Builder{}
	s.ingest.Go(func() error {
		built, err := builder.Build()
		if err == nil {
			_, err = s.target.Ingest(built, nil, time.Now())
		}
		return err
	})
	return nil
}

func (s *seeder) finishMaintenance() error {
	err := errors.Join(s.startIngest(), s.ingest.Wait(), s.target.Sync())
	for more := true; more && err == nil; {
		more, err = s.target.Maintain()
	}
	return err
}

func (s *seeder) close() error {
	err := s.ingest.Wait()
	if s.target != nil {
		err, s.target = errors.Join(err, s.target.Close()), nil
	}
	return err
}
