package dagkv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// exportWriteBytes is how much of an export is buffered.
const exportWriteBytes = 256 << 10

// ExportHistory writes the merged history as a CARv1 file: the heads are its roots,
// and each block follows its parents. A pruned replica returns ErrInvalid.
func (n *Node) ExportHistory(ctx context.Context, output io.Writer) error {
	run := n.getRun()
	view := run.store.View()
	if err := n.useData(ctx, n.checkUnpruned); err != nil {
		return err
	}
	release, err := n.readBudget.acquirePackReader()
	if err != nil {
		return err
	}
	defer release()
	var encoder block.Encoder
	buffer := car.AppendHeader(nil, store.ListHashes(view.Heads))
	var source *store.LogPack
	for position := range view.End {
		if source == nil || !source.Range().Contains(position) {
			if err := n.useRun(run, func() (err error) {
				if err := ctx.Err(); err != nil {
					return err
				}
				// DepthValues would fill the cache with packs that are read once.
				if source, err = n.store.ReadPack(position, store.DepthPayload); err != nil {
					return err
				}
				return source.DecodeValues()
			}); err != nil {
				return err
			}
		}
		index := int(position - source.First)
		canonical, err := encoder.Encode(&source.Blocks[index], source.Table, source.Parents(index))
		if err != nil {
			return err
		}
		if buffer = car.AppendBlock(buffer, source.Hashes()[index], canonical); len(buffer) >= exportWriteBytes || position+1 == view.End {
			if _, err := output.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	return nil
}

// checkUnpruned refuses a replica that has no old blocks to export, and could not recognise them in an import.
func (n *Node) checkUnpruned() error {
	if prunedCount := n.store.View().Horizon.End; prunedCount > 0 {
		return fmt.Errorf("%w: this node has pruned %d blocks of its history: use a relay, which keeps all of it", ErrInvalid, prunedCount)
	}
	return nil
}

// ImportHistory merges the blocks of a CARv1 file in which each block follows
// those of its parents that this replica lacks. It also works on a joining node.
// It returns the number of new blocks on stable storage, also after an error.
// A malformed file, another dataset or a pruned replica gives ErrInvalid.
func (n *Node) ImportHistory(ctx context.Context, input io.Reader) (int, error) {
	im := &historyImporter{node: n}
	err := im.importFile(ctx, input)
	if errors.Is(err, codec.ErrMalformed) && !errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrForeignDataset) {
		err = fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return im.savedCount, err
}

type historyImporter struct {
	node    *Node
	builder pack.Builder
	// referenced holds the dots of the blocks in builder and their parents.
	referenced map[block.Hash]block.Dot
	savedCount int
}

func (im *historyImporter) importFile(ctx context.Context, input io.Reader) error {
	if err := im.node.useStore(im.node.checkUnpruned); err != nil {
		return err
	}
	reader, err := car.NewReader(input)
	if err != nil {
		return err
	}
	im.referenced = make(map[block.Hash]block.Dot)
	for number := 1; ; number++ {
		hash, canonical, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = im.addBlock(ctx, hash, canonical)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("at block %d of the file: %w", number, err), im.saveBlocks(ctx))
		}
	}
	if err := im.saveBlocks(ctx); err != nil {
		return err
	}
	return im.node.useStore(func() error { return im.checkStored(reader.Roots, "the file is truncated: its root %s is absent") })
}

func (im *historyImporter) addBlock(ctx context.Context, hash block.Hash, canonical []byte) error {
	content, parents, err := block.Decode(canonical)
	if err != nil {
		return fmt.Errorf("it is not a block that this release of dagkv reads; the file may be from another program: %w", err)
	}
	// A pack names each hash once.
	if _, isNamed := im.referenced[hash]; isNamed || !im.builder.HasRoom(content, pack.TargetBytes) {
		if err := im.saveBlocks(ctx); err != nil {
			return err
		}
	}
	links := make([]block.Link, len(parents))
	for i, parent := range parents {
		dot, isKnown := im.referenced[parent]
		if !isKnown {
			// A CAR file names parents by hash alone. saveBlocks refuses one that is not stored.
			if err := im.node.useStore(func() (err error) { dot, _, err = im.node.store.FindStoredDot(parent.ID()); return err }); err != nil {
				return err
			}
		}
		links[i], im.referenced[parent] = block.Link{Hash: parent, Dot: dot}, dot
	}
	im.builder.Add(hash, links, content)
	im.referenced[hash] = content.Dot
	return nil
}

func (im *historyImporter) saveBlocks(ctx context.Context) error {
	if im.builder.Len() == 0 {
		return nil
	}
	clear(im.referenced)
	built, err := im.builder.Build()
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	return im.node.useStore(func() error {
		// Staging such blocks would keep those of another dataset forever.
		if err := errors.Join(im.node.checkUnpruned(), im.checkStored(built.Externals(), "parent %s is neither stored nor earlier in the file")); err != nil {
			return err
		}
		result, err := im.node.store.Ingest(built, nil, time.Now())
		if err = errors.Join(err, im.node.store.Sync()); err == nil {
			im.savedCount += result.Merged + result.Staged
		}
		return err
	})
}

func (im *historyImporter) checkStored(hashes []block.Hash, format string) error {
	for _, hash := range hashes {
		if isStored, err := im.node.store.IsStored(block.Ref{ID: hash.ID()}); err != nil {
			return err
		} else if !isStored {
			return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, hash))
		}
	}
	return nil
}
