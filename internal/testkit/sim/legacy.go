package sim

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/bits-and-blooms/bitset"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/compatibility"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/layout"
)

// A fleet that starts from format 1 has the directories that the released version wrote: a whole history with
// a staged branch, or a pruned one. Each node with the whole history also has format 1 blocks that only some of the others had received.
// Its first process runs the migration.

const legacyFixtures = "testdata/v1"

// loadLegacyDisk returns a disk with the fixture directory of the given name.
func loadLegacyDisk(name string) (*vfs.MemFS, error) {
	disk := vfs.NewCrashableMem()
	root := path.Join(legacyFixtures, name)
	err := fs.WalkDir(compatibility.Fixtures, root, func(source string, entry fs.DirEntry, err error) error {
		target := dataDirectory + source[len(root):]
		if err != nil || entry.IsDir() {
			return errors.Join(err, disk.MkdirAll(target, 0o700))
		}
		content, err := compatibility.Fixtures.ReadFile(source)
		return errors.Join(err, createFile(disk, target, content))
	})
	return cloneDisk(disk), err
}

// importLegacyHistory ingests the CAR fixture, which has the block that the other fixtures lack.
func (s *scenario) importLegacyHistory(target *store.Store) error {
	file, err := compatibility.Fixtures.Open(path.Join(legacyFixtures, "history.car"))
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := car.NewReader(file)
	var builder pack.Builder
	for err == nil {
		hash, canonical, readError := reader.Next()
		if errors.Is(readError, io.EOF) {
			return s.ingestBlocks(target, &builder)
		}
		content, parents, decodeError := block.Decode(slices.Clone(canonical))
		if err = errors.Join(readError, decodeError); err == nil {
			links := make([]block.Link, len(parents))
			for i, parent := range parents {
				links[i].Hash = parent
			}
			builder.Add(hash, links, content)
		}
	}
	return err
}

// ingestBlocks ingests the blocks of builder, and merges the staged blocks that waited for them.
func (s *scenario) ingestBlocks(target *store.Store, builder *pack.Builder) error {
	built, err := builder.Build()
	if err == nil {
		_, err = target.Ingest(built, nil, s.getTime())
	}
	for more := true; more && err == nil; {
		more, err = target.Maintain()
	}
	return errors.Join(err, target.Sync())
}

// useLegacyStore opens the disk of n for action, while n has no process.
func (n *node) useLegacyStore(action func(*store.Store) error) error {
	opened, err := n.openStore(n.disk)
	if err != nil {
		return err
	}
	return errors.Join(action(opened), opened.Close())
}

// createLegacyFleet replaces createDataset. The first node has the whole history, and some others stay empty.
func (s *scenario) createLegacyFleet() (err error) {
	source := &node{world: s.world}
	if source.disk, err = loadLegacyDisk("relay"); err != nil {
		return err
	}
	ready := store.Setting{Name: "state"} // The pruned fixture lacks it.
	if err := source.useLegacyStore(func(log *store.Store) (err error) {
		ready.Value, err = log.GetSetting(ready.Name)
		return errors.Join(err, s.importLegacyHistory(log), s.model.importLog(log))
	}); err != nil {
		return err
	}
	s.hasLostBlocks = s.drawBool(0.5)
	var branches []*pack.Builder
	for _, n := range s.nodes {
		fixture := drawElement(s.world, "relay", "relay", "pruned", "pruned", "")
		if n.index == 0 || n.isRelay && fixture != "" {
			fixture = "relay"
		}
		if fixture == "" {
			continue
		}
		if n.disk, err = loadLegacyDisk(fixture); err != nil {
			return err
		}
		n.observed.isCatchingUp = false
		if s.drawBool(0.3) {
			n.startCrashCountdown = s.drawInt(1, 150)
		}
		if fixture == "relay" && n.index > 0 && s.drawBool(0.2) {
			continue // No earlier Open has migrated this disk.
		}
		if err := n.useLegacyStore(func(target *store.Store) (err error) {
			if fixture == "relay" { // A store with a hole merges no block of format 1.
				branches, err = s.addLegacyBlocks(n, target, branches)
			}
			return errors.Join(err, target.JoinDotlessHeads(), target.PutSettings(ready))
		}); err != nil {
			return err
		}
		if err := (layout.Directory{FS: n.disk, Path: dataDirectory}).WriteFormat(layout.MakeMigratingFormatText()); err != nil {
			return err
		}
	}
	return nil
}

// addLegacyBlocks gives n some of the earlier branches, which may leave a gap, and appends one that n writes.
func (s *scenario) addLegacyBlocks(n *node, target *store.Store, branches []*pack.Builder) (_ []*pack.Builder, err error) {
	if n.index == 0 && !s.hasLostBlocks {
		err = s.importLegacyHistory(target)
	}
	for _, branch := range branches {
		if s.drawBool(0.6) {
			err = errors.Join(err, s.ingestBlocks(target, branch))
		}
	}
	if err != nil || s.drawBool(0.2) {
		return branches, err
	}
	branch, err := s.buildLegacyBranch(n, target, drawElement(s.world, 1, 5, 300, 1000))
	if err == nil {
		err = s.ingestBlocks(target, branch)
	}
	if err == nil {
		_, err = s.model.findHistory(target, target.View().Heads)
	}
	return append(branches, branch), err
}

// buildLegacyBranch returns a chain of format 1 blocks above those of target, as the released version wrote them.
func (s *scenario) buildLegacyBranch(n *node, target *store.Store, blockCount int) (*pack.Builder, error) {
	merged, err := s.model.findHistory(target, target.View().Heads)
	if err != nil {
		return nil, err
	}
	builder, history, written := &pack.Builder{}, &bitset.BitSet{}, make(map[string][]block.Version)
	var parents []block.Link
	for _, b := range slices.Backward(s.model.blocks) {
		if b.Dot.IsLegacy() && merged.Test(b.index) && !history.Test(b.index) {
			parents = append(parents, b.Link)
			history.InPlaceUnion(b.history)
		}
	}
	var encoder block.Encoder
	for ; blockCount > 0 && err == nil; blockCount-- {
		operations := s.drawOperations(40)
		content := &block.Block{Time: uint64(s.getTime().UnixMilli()), Author: []byte(n.name)}
		for _, operation := range operations {
			key := string(operation.Key)
			if written[key] == nil {
				written[key] = s.model.getKey(key).listLive(history)
				slices.Reverse(written[key])
			}
			for _, version := range written[key] {
				content.Time = max(content.Time, version.Time+1)
			}
			content.Operations = append(content.Operations, block.Operation{Key: operation.Key, Value: operation.Value, Deleted: operation.Deleted, Supersedes: written[key]})
		}
		slices.SortFunc(content.Operations, func(a, b block.Operation) int { return slices.Compare(a.Key, b.Key) })
		var hash block.Hash
		hash, err = encoder.HashWithParents(content, parents)
		builder.Add(hash, parents, content)
		s.model.submitContent(hash, content)
		for _, operation := range operations {
			written[string(operation.Key)] = []block.Version{block.NewVersion(content.Time, &hash)}
		}
		parents = []block.Link{{Hash: hash}}
	}
	return builder, err
}
