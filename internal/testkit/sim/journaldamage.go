package sim

import (
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/norvane/dagkv/internal/store/layout"
)

// The seeds from firstJournalSeed on are random ones in which half of the faults are journalFaults. An addition to faults would renumber all other seeds.
const firstJournalSeed = 4_000_000_000

var journalFaults = []fault{
	{name: "corrupted journal", maxCount: 12, inject: (*scenario).corruptJournal},
	{name: "corrupted journal before a restart", maxCount: 4, inject: func(s *scenario) { s.corruptJournal(); s.killDamagedNode() }},
	{name: "corrupted journal and log", maxCount: 4, inject: func(s *scenario) { s.corruptJournal(); s.corruptLog() }},
	{name: "corrupted journal and index", maxCount: 1, inject: func(s *scenario) { s.corruptJournal(); s.corruptIndex() }},
}

func (s *scenario) configureJournalDamage(seed uint64) (description string) {
	description = s.drawConfiguration(seed)
	s.faults = append(s.faults, slices.Repeat(journalFaults, 1+len(s.faults)/len(journalFaults))...)
	for _, n := range s.nodes {
		n.observed.forbidsDuplicates = false // These faults are not stall-free.
	}
	return description + ", with damage to the journal"
}

// corruptJournal changes one byte of a frame in a segment of the journal, under a running node.
func (s *scenario) corruptJournal() {
	n := s.chooseDamagedNode()
	if n == nil {
		return
	}
	p := n.process
	p.execute(func() {
		err := errors.Join(p.store.Sync(), p.store.GetJournal().Sync())
		sizes := listFileSizes(n.disk, path.Join(dataDirectory, layout.JournalDirectoryName))
		if err != nil || p.hasCrashed || len(sizes) == 0 {
			return
		}
		name := drawElement(s.world, slices.Sorted(maps.Keys(sizes))...)
		content, _ := n.disk.UnsafeGetFileDataBuffer(name) // The file was just listed.
		if copies := listIntactCopies(name, content); len(copies) > 0 {
			target := drawElement(s.world, copies...)
			offset := target.offset + s.random.IntN(target.size)
			s.corruptStore(n, name, int64(offset))
			s.counts[countJournalCorruption]++
		}
	})
}
