package transfer

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/delta"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// A block with a larger value gets no edits, and its pack is sent as it is stored.
	maxStructuredValueBytes = 64 << 10
	maxOpaqueValueBytes     = 2 << 10
	// maxEditorBytes limits the values that one editor holds.
	maxEditorBytes = 32 << 20
	// maxBaseCandidates is how many of the versions that an operation supersedes are tried as its base.
	maxBaseCandidates = 2
	// An editor that lags behind the log looks for concurrent edits in this many times its own blocks.
	concurrencyScanFactor = 8
)

// blockEdits has an edit for each operation of the block with hashPrefix. edits is nil if the block has none.
type blockEdits struct {
	hashPrefix uint64
	edits      []pack.Edit
}

func (e *blockEdits) countBytes() int {
	size := editOverheadBytes
	for _, edit := range e.edits {
		size += editOverheadBytes + len(edit.Instructions)
	}
	return size
}

// editor computes the edits of a range of the log.
//
// A base must have been live just before the block, or else a receiver may have dropped its value.
// So the second of two concurrent edits has no base, as far as the value cache, the live versions and the preceding blocks show it.
// Behind the end of the log a conflict may have been resolved since, so a block that arrived late has one only if the value cache shows no conflict.
type editor struct {
	server    *Server
	positions store.Range
	// results is indexed by position - positions.First.
	results []blockEdits
	// candidates is indexed like bases.
	bases      []store.KeyVersion
	candidates []baseCandidate
	// firstSuperseders has the lowest position at which each base is known to be superseded.
	firstSuperseders map[uint64]uint64
	// lateBlocks has, by position, the last position that the author of each late block had received.
	lateBlocks map[uint64]uint64
	// unedited are the values that have no edit before the bases are read.
	unedited []editTarget
	differ   delta.Differ
	buffer   delta.Edit
}

type editTarget struct {
	value []byte
	edit  *pack.Edit
}

type baseCandidate struct {
	editTarget
	position   uint64
	baseNumber int
	writer     block.Writer
	isLate     bool
}

func hashKeyVersion(key []byte, version block.Version) uint64 {
	return xxhash.Sum64(key) ^ version.HashPrefix
}

// computeEdits returns the edits of the first maxEditorBytes of positions. It looks for concurrent edits in scanCount earlier blocks.
func (s *Server) computeEdits(positions store.Range, scanCount uint64) []blockEdits {
	e := &editor{server: s, positions: positions, results: make([]blockEdits, positions.Len()), firstSuperseders: make(map[uint64]uint64), lateBlocks: make(map[uint64]uint64)}
	size := 0
	s.visitBlocks(positions, (*pack.Pack).DecodeValues, func(stored *store.LogPack, index int) bool {
		position, b := stored.First+uint64(index), &stored.Blocks[index]
		e.addBlock(position, stored.Hashes()[index], b, scanCount > 0 && e.isLate(stored, index, scanCount))
		if size += b.Size(); size >= maxEditorBytes {
			e.results = e.results[:position+1-positions.First]
		}
		return size < maxEditorBytes
	})
	e.tryRecentBases()
	// The live versions show most conflicts, at less cost than the scan.
	if e.dropUnsafeBases(); len(e.bases) > 0 {
		s.visitBlocks(store.Range{First: positions.First - min(positions.First, scanCount), End: positions.First + uint64(len(e.results))}, (*pack.Pack).DecodeKeys, e.findSuperseders)
		e.retainBases(func(index int) bool {
			return e.firstSuperseders[hashKeyVersion(e.bases[index].Key, e.bases[index].Version)] == e.candidates[index].position
		})
		s.config.Store.VisitValues(e.bases, func(index int, base []byte) bool {
			e.tryBase(e.candidates[index], base)
			return true
		})
	}
	for _, target := range e.unedited {
		if target.edit.BaseNumber == 0 {
			e.buffer = e.differ.AppendEdit(e.buffer[:0], nil, target.value)
			target.edit.Instructions = bytes.Clone(e.buffer)
		}
	}
	return e.results
}

// tryBase gives a value its edit of base, unless it has a smaller one.
func (e *editor) tryBase(candidate baseCandidate, base []byte) {
	e.buffer = e.differ.AppendEdit(e.buffer[:0], base, candidate.value)
	if len(base) > 0 && (candidate.edit.BaseNumber == 0 || len(e.buffer) < len(candidate.edit.Instructions)) {
		*candidate.edit = pack.Edit{Instructions: bytes.Clone(e.buffer), BaseNumber: candidate.baseNumber}
	}
}

// tryRecentBases tries and removes the bases that, by the value cache, only one operation has superseded. Those need no read of the index.
// It also removes the other bases of late blocks.
func (e *editor) tryRecentBases() {
	names, isTried := make([]store.ValueName, len(e.bases)), make([]bool, len(e.bases))
	for index, base := range e.bases {
		names[index] = store.ValueName{Key: base.Key, Selector: uint16(pack.GetSelector(base.Version))}
	}
	e.server.config.Store.VisitRecentValues(names, func(index int, record store.RecentValue) bool {
		if isTried[index] = record.Version == e.bases[index].Version && record.SuccessorCount == 1; isTried[index] {
			e.tryBase(e.candidates[index], record.Value)
		}
		return true
	})
	e.retainBases(func(index int) bool { return !isTried[index] && !e.candidates[index].isLate })
}

func (e *editor) retainBases(isRetained func(index int) bool) {
	bases, candidates := e.bases[:0], e.candidates[:0]
	for index := range e.bases {
		if isRetained(index) {
			bases, candidates = append(bases, e.bases[index]), append(candidates, e.candidates[index])
		}
	}
	e.bases, e.candidates = bases, candidates
}

// visitBlocks skips what cannot be read.
func (s *Server) visitBlocks(positions store.Range, decode func(*pack.Pack) error, visit func(stored *store.LogPack, index int) bool) {
	for position := positions.First; position < positions.End; {
		stored, err := s.config.Store.ReadPack(position, store.DecodePayload)
		if unreadable, isKnown := store.FindUnreadable(err); isKnown {
			position = max(position+1, unreadable.End)
			continue
		}
		if err != nil || decode(stored.Pack) != nil {
			return
		}
		for ; position < min(positions.End, stored.Range().End); position++ {
			if !visit(stored, int(position-stored.First)) {
				return
			}
		}
	}
}

func isTooLargeToEdit(operation block.Operation) bool {
	return len(operation.Value) > maxStructuredValueBytes || len(operation.Value) > maxOpaqueValueBytes && !delta.IsStructured(operation.Value)
}

// isLate reports whether the author of a block lacked more than the scanCount blocks before it, as after a time offline.
// A concurrent edit may then be too far back to be found.
func (e *editor) isLate(stored *store.LogPack, index int, scanCount uint64) bool {
	var received uint64
	for _, parent := range stored.Parents(index) {
		position := stored.GetPosition(parent)
		if inherited, isLate := e.lateBlocks[position]; isLate {
			position = inherited
		}
		received = max(received, position)
	}
	position := stored.First + uint64(index)
	if position <= received+scanCount {
		return false
	}
	e.lateBlocks[position] = received
	return true
}

func (e *editor) addBlock(position uint64, hash block.Hash, b *block.Block, isLate bool) {
	result := &e.results[position-e.positions.First]
	if result.hashPrefix = hash.ID().HashPrefix(); b.Size() > pack.MaxCompactRawBytes || slices.ContainsFunc(b.Operations, isTooLargeToEdit) {
		return
	}
	result.edits = make([]pack.Edit, len(b.Operations))
	for i, operation := range b.Operations {
		if operation.Deleted {
			continue
		}
		target := editTarget{operation.Value, &result.edits[i]}
		if e.unedited = append(e.unedited, target); !delta.IsStructured(operation.Value) {
			continue
		}
		for index := max(0, len(operation.Supersedes)-maxBaseCandidates); index < len(operation.Supersedes); index++ {
			e.bases = append(e.bases, store.KeyVersion{Key: operation.Key, Version: operation.Supersedes[index]})
			e.candidates = append(e.candidates, baseCandidate{editTarget: target, position: position, baseNumber: index + 1, writer: b.Dot.Writer, isLate: isLate})
			e.firstSuperseders[hashKeyVersion(operation.Key, operation.Supersedes[index])] = position
		}
	}
}

func (e *editor) findSuperseders(stored *store.LogPack, index int) bool {
	position, b := stored.First+uint64(index), &stored.Blocks[index]
	for i := range b.Operations {
		for _, version := range b.Operations[i].Supersedes {
			if hash := hashKeyVersion(b.Operations[i].Key, version); position < e.firstSuperseders[hash] {
				e.firstSuperseders[hash] = position
			}
		}
	}
	return true
}

func (e *editor) dropUnsafeBases() {
	order := make([]int, len(e.bases))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(e.bases[a].Key, e.bases[b].Key) })
	var bases []store.KeyVersion
	var candidates []baseCandidate
	isRecent := e.server.config.Store.View().End <= e.positions.End+maxEditLagSegments*e.server.segments.segmentBlocks
	for _, index := range order {
		base, candidate := e.bases[index], e.candidates[index]
		entries, err := e.server.config.Store.FindVersions(base.Key)
		// An earlier version that is still live is concurrent with this operation.
		isConcurrent := slices.ContainsFunc(entries, func(entry store.Entry) bool { return entry.Position < candidate.position })
		// Another writer's edit after these positions may have superseded that version. In older history most keys have such an edit, so there the scan decides.
		mayBeResolved := isRecent && slices.ContainsFunc(entries, func(entry store.Entry) bool {
			return entry.Position >= e.positions.End && entry.Dot.Writer != candidate.writer
		})
		if err == nil && !isConcurrent && !mayBeResolved {
			bases, candidates = append(bases, base), append(candidates, candidate)
		}
	}
	e.bases, e.candidates = bases, candidates
}
