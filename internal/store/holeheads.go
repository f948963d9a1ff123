package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/state"
)

// An index has the only local copy of the effects of the blocks in holes. layout.HoleHeadsFileName tells so without opening the index, and names
// the blocks that a peer must have before the index may be removed. If the file is empty or damaged, those blocks are unknown.

// With hasDotless, the heads include the zero one, which no peer confirms. A peer may count the others and lack versions with the zero dot.
func encodeHoleHeads(history History, hasDotless bool) []byte {
	all := Prefix{End: history.Horizon.End}
	if hasDotless {
		all.Heads = []Head{{}}
	}
	for _, hole := range history.Holes {
		all.Heads = append(all.Heads, hole.Heads...)
	}
	return appendChecksum(all.Append(nil))
}

func decodeHoleHeads(content []byte) (heads []block.Ref, isValid bool) {
	reader := codec.NewReader(stripChecksum(content))
	heads = ListRefs(frontier.ReadPrefix(reader).Heads)
	return heads, reader.Err() == nil
}

// saveHoleHeads precedes the commit of history, and the removal of any block in its holes. It needs no free data block. The caller holds commitMutex.
func (s *Store) saveHoleHeads(history History) error {
	if len(history.Holes) == 0 {
		return nil
	}
	fileSystem, content := s.options.FS, encodeHoleHeads(history, s.frontier.HasDotless)
	if bytes.Equal(content, s.savedHoleHeads) {
		return nil
	}
	s.savedHoleHeads = nil
	// This file protects an index whose entries are unreadable. OpenReadWrite keeps the content of WriteHoleRecord.
	err := syncCreatedFile(s.directory, func() (vfs.File, error) {
		return fileSystem.OpenReadWrite(s.directory.Join(layout.HolesFileName), vfs.WriteCategoryUnspecified)
	})
	if err != nil && !s.mayHaveHoles() {
		return fmt.Errorf("create %s: %w", layout.HolesFileName, err)
	}
	s.unsavedHoleHeads.Store(&content)
	if s.writeUnsavedHoleHeads() == nil {
		return nil
	}
	return s.markHoleHeadsUnknown()
}

// writeUnsavedHoleHeads does nothing unless unsavedHoleHeads is set. The caller holds commitMutex.
func (s *Store) writeUnsavedHoleHeads() error {
	content := s.unsavedHoleHeads.Load()
	if content == nil {
		return nil
	}
	if err := fileutil.WriteFile(s.options.FS, s.indexDirectory.Join(layout.HoleHeadsFileName), *content); err != nil {
		return err
	}
	s.savedHoleHeads = *content
	s.unsavedHoleHeads.Store(nil)
	return nil
}

// RetryHoleHeads repeats a failed write of the heads of the holes, if there is one.
func (s *Store) RetryHoleHeads() error {
	if s.unsavedHoleHeads.Load() == nil {
		return nil
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.writeUnsavedHoleHeads()
}

// markHoleHeadsUnknown leaves an empty file, which needs no free data block.
func (s *Store) markHoleHeadsUnknown() error {
	return syncCreatedFile(s.indexDirectory, func() (vfs.File, error) {
		return s.options.FS.Create(s.indexDirectory.Join(layout.HoleHeadsFileName), vfs.WriteCategoryUnspecified)
	})
}

// protectUninspectedIndex makes DiscardIndex retain an index of an earlier release or of a backup that no start has loaded, if it may have holes.
// Each start that loads an index calls repairHoleHeads, and then creates layout.ReleasedFileName.
func (s *Store) protectUninspectedIndex() error {
	if s.frontier != nil {
		return nil
	}
	names, err := s.indexDirectory.List()
	hasTables := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	if err != nil || !hasTables || slices.Contains(names, layout.ReleasedFileName) || slices.Contains(names, layout.HoleHeadsFileName) {
		return err
	}
	// A failed read leaves end at 0.
	if end, _ := s.files.FindGaplessEnd(); end > 0 && state.IsDerivedFromLog(layout.Directory{FS: s.retryFS, Path: s.indexDirectory.Path}, end) {
		return nil
	}
	return s.markHoleHeadsUnknown()
}

// syncCreatedFile makes the result of create durable in directory.
func syncCreatedFile(directory layout.Directory, create func() (vfs.File, error)) error {
	file, err := create()
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), directory.Sync())
}

// repairHoleHeads runs at a start. It covers a damaged or empty file, a restored backup and the index of an earlier release.
func (s *Store) repairHoleHeads() {
	if s.savedHoleHeads = nil; len(s.frontier.Holes) > 0 {
		s.savedHoleHeads, _ = fileutil.ReadFile(s.options.FS, s.indexDirectory.Join(layout.HoleHeadsFileName)) // An unreadable file is replaced.
		_ = s.saveHoleHeads(s.frontier.History)                                                                // A failing disk must not prevent a start.
	}
}

// hasHoleHeadsFile holds also if the lookup fails.
func (s *Store) hasHoleHeadsFile() bool {
	found, err := s.indexDirectory.Contains(layout.HoleHeadsFileName)
	return found || err != nil
}
