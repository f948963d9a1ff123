package historyfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// importDotRunLength keeps the dots of an import within 8 MiB of memory.
const importDotRunLength = 64 << 10

// maxImportedHeads is the number of heads above which an import joins them, since every node keeps all heads in memory and exchanges them.
const maxImportedHeads = 16 << 10

var errUnplacedBlocks = fmt.Errorf("%w: the file has format 1 blocks that this node may have merged and pruned: import it on a node with complete history", api.ErrInvalid)

// Import implements dagkv.Node.ImportHistory. genesis is that of the dataset's descriptor, or zero.
func Import(ctx context.Context, table *keyvalue.Table, genesis block.ID, input io.Reader) (int, error) {
	im := &historyImporter{
		table: table, genesis: genesis, dots: car.NewDotTable(table.DataDirectory, importDotRunLength),
		entries: make(map[block.Hash]tableEntry), hashPrefixes: make(map[uint64]bool), unplacedTips: make(map[block.Hash]bool),
	}
	defer im.dots.Close()
	err := im.importFile(ctx, input)
	if im.savedCount > 0 {
		err = errors.Join(err, table.UseStoreToWrite(func() error { return table.Store.JoinDotlessHeads() }))
	}
	if errors.Is(err, codec.ErrMalformed) && !errors.Is(err, api.ErrDamaged) || errors.Is(err, store.ErrForeignDataset) {
		err = fmt.Errorf("%w: %w", api.ErrInvalid, err)
	}
	return im.savedCount, err
}

type tableEntry struct {
	dot         block.Dot
	isInBuilder bool
}

type historyImporter struct {
	table   *keyvalue.Table
	genesis block.ID
	builder pack.Builder
	// dots has each earlier block of the file.
	dots *car.DotTable
	// table has the blocks in builder and their parents.
	entries map[block.Hash]tableEntry
	// hashPrefixes has the blocks in builder.
	hashPrefixes map[uint64]bool
	// unplacedTips are the skipped blocks with the zero dot that have no child so far. A hole may contain them,
	// and a merged descendant proves that it does.
	unplacedTips map[block.Hash]bool
	savedCount   int
}

func (im *historyImporter) importFile(ctx context.Context, input io.Reader) error {
	reader, err := car.NewReader(input)
	if err != nil {
		return err
	}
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
	if len(im.unplacedTips) > 0 {
		return errUnplacedBlocks
	}
	return im.table.UseStore(func() error { return im.checkRoots(reader.Roots) })
}

func (im *historyImporter) checkRoots(roots []block.Hash) error {
	for _, root := range roots {
		if _, isStored, err := im.findStored(root); err != nil {
			return err
		} else if !isStored {
			return fmt.Errorf("%w: the file is truncated: its root %s is absent", api.ErrInvalid, root)
		}
	}
	return nil
}

func (im *historyImporter) addBlock(ctx context.Context, hash block.Hash, canonical []byte) error {
	content, parents, err := block.Decode(canonical)
	if err != nil {
		return fmt.Errorf("it is not a block that this release of dagkv reads; the file may be from another program: %w", err)
	}
	// An empty store takes any block without parents for its genesis.
	if len(parents) == 0 && im.genesis != (block.ID{}) && hash.ID() != im.genesis {
		return fmt.Errorf("%w: %s is not the genesis block of the descriptor of %q", store.ErrForeignDataset, hash, im.table.DatasetName)
	}
	// A pack names each hash once.
	if _, isNamed := im.entries[hash]; isNamed || !im.builder.HasRoom(content, pack.TargetBytes) {
		if err := im.saveBlocks(ctx); err != nil {
			return err
		}
	}
	link := block.Link{Hash: hash, Dot: content.Dot}
	if err := errors.Join(ctx.Err(), im.table.UseStore(func() error { return im.placeBlock(link, parents, content) })); err != nil {
		return err
	}
	return im.dots.Add(link.Ref())
}

// placeBlock adds a block to builder, unless it is merged or may be so.
func (im *historyImporter) placeBlock(link block.Link, parents []block.Hash, content *block.Block) error {
	hasUnplacedParent := false
	for _, parent := range parents {
		hasUnplacedParent = hasUnplacedParent || im.unplacedTips[parent]
		delete(im.unplacedTips, parent)
	}
	if view := im.table.Store.View(); len(view.Holes) > 0 {
		if isMerged, err := im.table.Store.IsMerged(link.Ref()); isMerged || err != nil || link.Hash == view.Genesis {
			return err
		}
		if link.Dot.IsLegacy() && len(parents) > 0 {
			im.unplacedTips[link.Hash] = true
			return nil
		}
		if link.Dot.IsLegacy() {
			return fmt.Errorf("%w: %s is a second genesis block", store.ErrForeignDataset, link.Hash)
		}
	}
	if hasUnplacedParent {
		return errUnplacedBlocks
	}
	links := make([]block.Link, len(parents))
	for i, parent := range parents {
		dot, isStored, err := im.findStored(parent)
		if err != nil {
			return err
		}
		// Staging the block would keep those of another dataset forever.
		if !isStored {
			return im.describeAbsentParent(parent)
		}
		links[i], im.entries[parent] = block.Link{Hash: parent, Dot: dot}, tableEntry{dot, im.entries[parent].isInBuilder}
	}
	if err := im.checkSuperseded(content); err != nil {
		return err
	}
	im.builder.Add(link.Hash, links, content)
	im.hashPrefixes[link.Hash.ID().HashPrefix()] = true
	if content.IsCarrier() {
		im.hashPrefixes[content.Origin.HashPrefix] = true
	}
	im.entries[link.Hash] = tableEntry{link.Dot, true}
	return nil
}

// checkSuperseded refuses a block that supersedes a version which is not merged before it. Replicas that got the version later
// would keep it, and the others would not. A node with holes or staged blocks cannot tell whether the version exists,
// and a carrier may supersede a version that is lost.
func (im *historyImporter) checkSuperseded(content *block.Block) error {
	if view := im.table.Store.View(); len(view.Holes) > 0 || view.StagedCount > 0 || content.IsCarrier() {
		return nil
	}
	for _, operation := range content.Operations {
		for _, version := range operation.Supersedes {
			if im.hashPrefixes[version.HashPrefix] {
				continue
			}
			if isMerged, err := im.isVersionMerged(operation.Key, version); err != nil {
				return err
			} else if !isMerged {
				return fmt.Errorf("%w: it supersedes version %s of key %.64q, which is not among its ancestors", api.ErrInvalid, version, operation.Key)
			}
		}
	}
	return nil
}

// isVersionMerged tries the live versions of key first: recent keys share index blocks, while positions are spread by their hashes.
func (im *historyImporter) isVersionMerged(key []byte, version block.Version) (bool, error) {
	live, err := im.table.Store.FindVersions(key)
	if isLive := slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Version == version }); isLive || err != nil {
		return isLive, err
	}
	positions, err := im.table.Store.FindVersionPositions(key, version)
	return len(positions) > 0, err
}

// findStored returns the dot of a block that is in builder, staged or merged.
func (im *historyImporter) findStored(hash block.Hash) (dot block.Dot, isStored bool, err error) {
	if entry, found := im.entries[hash]; found {
		return entry.dot, true, nil
	}
	dot, isInFile, err := im.dots.Find(hash.ID())
	if err != nil {
		return dot, false, err
	}
	if isInFile {
		isStored, err = im.table.Store.IsStored(block.Ref{ID: hash.ID(), Dot: dot})
		return dot, isStored, err
	}
	if dot, isStored, err = im.table.Store.FindStoredDot(hash.ID()); errors.Is(err, store.ErrPruned) {
		return dot, false, nil
	}
	return dot, isStored, err
}

func (im *historyImporter) describeAbsentParent(parent block.Hash) error {
	err := fmt.Errorf("%w: parent %s is neither stored nor earlier in the file", api.ErrInvalid, parent)
	if len(im.table.Store.View().Holes) > 0 {
		return fmt.Errorf("%w; this node's history is incomplete, so the file must also have the parents that it has pruned", err)
	}
	return err
}

func (im *historyImporter) saveBlocks(ctx context.Context) error {
	if im.builder.Len() == 0 {
		return nil
	}
	clear(im.entries)
	clear(im.hashPrefixes)
	built, err := im.builder.Build()
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	return im.table.UseStoreToWrite(func() error {
		if len(im.table.Store.View().Heads) > maxImportedHeads {
			if err := im.table.Store.JoinHeads(); err != nil {
				return err
			}
		}
		result, err := im.table.Store.Ingest(built, nil, time.Now())
		if err = errors.Join(err, im.table.Store.Sync()); err != nil {
			return err
		}
		im.savedCount += result.Merged + result.Staged
		return nil
	})
}
