package dagkv

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// stagedWindowBytes is what one pass over the staged packs sorts. It holds up to twice that, and one pack more.
	stagedWindowBytes = 2 << 20
	// stagedWriteOverhead is the memory of a stagedWrite without its key and value.
	stagedWriteOverhead = 120
	// stagedVersionBytes is the memory of a block.Version.
	stagedVersionBytes = 16
)

// StagedWrites yields the writes that are stored here but hidden behind a missing block, in ascending order of their
// versions, so each follows those that it supersedes. They are not part of the state: it serves to rescue them when that
// block is lost for good, by an Import with Operation.Staged. It works in every state of the node.
func (n *Node) StagedWrites(ctx context.Context) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		release, err := n.gate.ReadBudget.AcquirePackReader()
		if err != nil {
			yield(Record{}, err)
			return
		}
		defer release()
		sorter := stagedSorter{node: n, spans: make(map[stagedCursor]stagedSpan)}
		for more := true; more; more = sorter.hasLimit {
			if err := sorter.readWindow(ctx); err != nil {
				yield(Record{}, err)
				return
			}
			for _, write := range sorter.window {
				if !yield(write.makeRecord(), nil) {
					return
				}
			}
		}
	}
}

type stagedWrite struct {
	version    block.Version
	key        string
	value      []byte
	isDeleted  bool
	supersedes []block.Version
}

func (w stagedWrite) makeRecord() Record {
	staged := &StagedVersion{Version: Version(w.version.String())}
	for _, version := range w.supersedes {
		staged.Supersedes = append(staged.Supersedes, Version(version.String()))
	}
	return Record{Key: w.key, Value: w.value, Version: staged.Version, Deleted: w.isDeleted, Staged: staged}
}

func (w stagedWrite) getSize() int {
	return stagedWriteOverhead + len(w.key) + len(w.value) + stagedVersionBytes*len(w.supersedes)
}

// stagedCursor is a position among the unmerged blocks of the journal, and then among the staged packs.
type stagedCursor struct {
	blockNumber, packNumber uint64
	hasReadJournal          bool
}

// stagedSpan has the lowest and the highest version of a staged pack, and the cursor after it.
type stagedSpan struct {
	first, last block.Version
	nextCursor  stagedCursor
}

// stagedSorter reads the staged writes in windows of ascending versions, so that its memory does not grow with their size.
type stagedSorter struct {
	node *Node
	// spans, by the cursor that has read each pack, let a pass skip the packs outside its window.
	spans map[stagedCursor]stagedSpan
	// window has the writes above the version after, up to limit if hasLimit. windowBytes is their size.
	window       []stagedWrite
	windowBytes  int
	after, limit block.Version
	hasLimit     bool
}

// readWindow replaces window with the next one. A state merge moves packs to higher numbers, so each pass reads to the current end.
func (s *stagedSorter) readWindow(ctx context.Context) error {
	s.window, s.windowBytes, s.after, s.hasLimit = nil, 0, s.limit, false
	for cursor := (stagedCursor{}); ; {
		if span, found := s.spans[cursor]; found && !s.overlapsWindow(span.first, span.last) {
			cursor = span.nextCursor
			continue
		}
		var staged *pack.Pack
		var first, last block.Version
		packCursor := cursor
		if err := s.node.gate.UseStore(func() (err error) {
			if err = ctx.Err(); err == nil {
				staged, err = s.readPack(&cursor)
			}
			if staged != nil && err == nil {
				first, last, err = s.addWrites(staged)
			}
			return err
		}); err != nil {
			return err
		}
		if staged == nil {
			s.trimWindow()
			return nil
		}
		if s.spans[packCursor] = (stagedSpan{first, last, cursor}); s.windowBytes > 2*stagedWindowBytes {
			s.trimWindow()
		}
	}
}

// readPack returns the next pack and advances cursor, or returns nil at the end.
func (s *stagedSorter) readPack(cursor *stagedCursor) (*pack.Pack, error) {
	if !cursor.hasReadJournal {
		if unmerged, err := s.node.gate.Store.ReadUnmergedWrites(&cursor.blockNumber); unmerged != nil || err != nil {
			return unmerged, err
		}
		*cursor = stagedCursor{hasReadJournal: true}
	}
	return s.node.gate.Store.ReadStaged(&cursor.packNumber)
}

func (s *stagedSorter) overlapsWindow(first, last block.Version) bool {
	return last.Compare(s.after) > 0 && (!s.hasLimit || first.Compare(s.limit) <= 0)
}

// addWrites adds the writes of source that belong to the window, and returns the lowest and the highest version of all.
// It omits those that a carrier has merged, since their import would overwrite later writes.
func (s *stagedSorter) addWrites(source *pack.Pack) (first, last block.Version, err error) {
	for i, hash := range source.Hashes() {
		isUnknown, err := s.node.gate.Store.ListUnknownOperations(&source.Blocks[i], &hash)
		if err != nil {
			return first, last, err
		}
		for index, operation := range source.Blocks[i].Operations {
			if operation.Purged || !isUnknown[index] {
				continue
			}
			version := source.Blocks[i].GetVersion(index, &hash)
			if first == (block.Version{}) || version.Compare(first) < 0 {
				first = version
			}
			if version.Compare(last) > 0 {
				last = version
			}
			if s.overlapsWindow(version, version) {
				value := keyvalue.CopyValue(store.Entry{Deleted: operation.Deleted}, store.Content{Value: operation.Value})
				write := stagedWrite{version, string(operation.Key), value, operation.Deleted, slices.Clone(operation.Supersedes)}
				s.window, s.windowBytes = append(s.window, write), s.windowBytes+write.getSize()
			}
		}
	}
	return first, last, nil
}

// trimWindow sorts the window, and ends it with the version that reaches stagedWindowBytes.
func (s *stagedSorter) trimWindow() {
	compareWrites := func(a, b stagedWrite) int { return cmp.Or(a.version.Compare(b.version), cmp.Compare(a.key, b.key)) }
	slices.SortFunc(s.window, compareWrites)
	s.window, s.windowBytes = slices.CompactFunc(s.window, func(a, b stagedWrite) bool { return compareWrites(a, b) == 0 }), 0
	for i, write := range s.window {
		if s.windowBytes >= stagedWindowBytes && write.version != s.window[i-1].version {
			s.limit, s.hasLimit = s.window[i-1].version, true
			s.window = slices.Delete(s.window, i, len(s.window))
			return
		}
		s.windowBytes += write.getSize()
	}
}
