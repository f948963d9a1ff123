package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

var testTime = time.UnixMilli(1_700_000_000_000)

// Some keys are prefixes of others, and some have the bytes that the index encoding treats specially.
var testKeys = []string{"a", "a\x00", "a\x00b", "a\x01", "a/1", "a/2", "a/20", "ab", "b", "b/é", "b/\U0010ffff", "c"}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type testBlock struct {
	block.Block
	hash    block.Hash
	parents []block.Hash
	links   []block.Link
}

func (b *testBlock) getLink() block.Link { return block.Link{Hash: b.hash, Dot: b.Dot} }

func (b *testBlock) getRef() block.Ref { return b.getLink().Ref() }

// history is a DAG in topological order, and the model of the merge.
type history struct {
	blocks []*testBlock
	byHash map[block.Hash]*testBlock
	// lastBlocks has the last block of each writer, from writer 1 on.
	lastBlocks []*testBlock
	// legacyCount is the number of first blocks that have format 1.
	legacyCount int
}

type blockSet = map[block.Hash]bool

func newHistory(t testing.TB) *history { return newMixedHistory(t, 0) }

func newMixedHistory(t testing.TB, legacyCount int) *history {
	h := &history{byHash: make(map[block.Hash]*testBlock), legacyCount: legacyCount}
	h.add(t, block.Block{Time: 1, Author: []byte("founder")})
	return h
}

// add continues the writer of a parent, or starts a new one.
func (h *history) add(t testing.TB, content block.Block, parents ...block.Hash) *testBlock {
	return h.addByWriter(t, content, parents, slices.IndexFunc(h.lastBlocks, func(last *testBlock) bool { return slices.Contains(parents, last.hash) }))
}

// addByWriter continues lastBlocks[writerIndex], or starts a new writer if writerIndex is negative.
func (h *history) addByWriter(t testing.TB, content block.Block, parents []block.Hash, writerIndex int) *testBlock {
	if len(h.blocks) < h.legacyCount {
		return h.addUnchanged(t, content, parents...)
	}
	if writerIndex < 0 {
		writerIndex, h.lastBlocks = len(h.lastBlocks), append(h.lastBlocks, &testBlock{})
	}
	content.Dot = block.Dot{Writer: block.Writer(1 + writerIndex), Sequence: h.lastBlocks[writerIndex].Dot.Sequence + 1}
	h.lastBlocks[writerIndex] = h.addUnchanged(t, content, parents...)
	return h.lastBlocks[writerIndex]
}

// addUnchanged keeps the dot of content.
func (h *history) addUnchanged(t testing.TB, content block.Block, parents ...block.Hash) *testBlock {
	links := make([]block.Link, len(parents))
	for i, parent := range parents {
		links[i] = h.byHash[parent].getLink()
	}
	hash, err := new(block.Encoder).HashWithParents(&content, links)
	requireNoError(t, errors.Join(err, content.Validate()))
	if h.byHash[hash] == nil {
		h.byHash[hash] = &testBlock{content, hash, parents, links}
		h.blocks = append(h.blocks, h.byHash[hash])
	}
	return h.byHash[hash]
}

// generateHistory starts one history in four with blocks of format 1.
func generateHistory(t testing.TB, random *rand.Rand, count int) *history {
	return newMixedHistory(t, max(0, random.IntN(4*count)-3*count)).extend(t, random, count)
}

// extend makes each new block supersede exactly the versions that are live among its ancestors.
func (h *history) extend(t testing.TB, random *rand.Rand, count int) *history {
	return h.extendWith(t, random, count, func(modelState) (operations []block.Operation) {
		for _, key := range testKeys {
			if random.IntN(6) > 0 {
				continue
			}
			operation := block.Operation{Key: []byte(key), Deleted: random.IntN(5) == 0}
			if !operation.Deleted {
				operation.Value = bytes.Repeat(fmt.Appendf(nil, "%x", random.Uint32()), random.IntN(10))
			}
			operations = append(operations, operation)
		}
		return operations
	})
}

// extendWith is extend with the ascending operations that drawOperations returns for the state of the ancestors.
func (h *history) extendWith(t testing.TB, random *rand.Rand, count int, drawOperations func(modelState) []block.Operation) *history {
	for len(h.blocks) < count {
		parents := make(blockSet)
		for range 1 + random.IntN(3) {
			parents[h.blocks[max(0, len(h.blocks)-1-random.IntN(8))].hash] = true
		}
		ancestors := maps.Clone(parents)
		for _, b := range slices.Backward(h.blocks) {
			for _, parent := range b.parents {
				if ancestors[b.hash] {
					ancestors[parent] = true
				}
			}
		}
		state := h.mergeBlocks(ancestors)
		content := block.Block{Time: uint64(2 + random.IntN(500)), Author: fmt.Appendf(nil, "writer%d", random.IntN(3))}
		for _, operation := range drawOperations(state) {
			for _, live := range slices.Backward(state[string(operation.Key)]) {
				operation.Supersedes, content.Time = append(operation.Supersedes, live.version), max(content.Time, live.version.Time+1)
			}
			content.Operations = append(content.Operations, operation)
		}
		writerIndex := random.IntN(len(h.lastBlocks) + 1)
		if writerIndex == len(h.lastBlocks) || !ancestors[h.lastBlocks[writerIndex].hash] {
			writerIndex = -1
		}
		h.addByWriter(t, content, slices.SortedFunc(maps.Keys(parents), block.CompareHashes), writerIndex)
	}
	return h
}

type modelVersion struct {
	version       block.Version
	deleted       bool
	author, value string
}

// modelState has the live versions of each key, the winner first.
type modelState map[string][]modelVersion

func (h *history) mergeBlocks(merged blockSet) modelState {
	state := make(modelState)
	for _, b := range h.blocks {
		for i, operation := range b.Operations {
			if key := string(operation.Key); merged[b.hash] {
				live := slices.DeleteFunc(state[key], func(v modelVersion) bool { return slices.Contains(operation.Supersedes, v.version) })
				state[key] = append(live, modelVersion{b.GetVersion(i, &b.hash), operation.Deleted, string(b.Author), string(operation.Value)})
				slices.SortFunc(state[key], func(a, b modelVersion) int { return b.version.Compare(a.version) })
			}
		}
	}
	return state
}

// findMergeable returns the stored blocks whose ancestors are all stored.
func (h *history) findMergeable(stored blockSet) blockSet {
	merged := make(blockSet)
	for _, b := range h.blocks {
		if stored[b.hash] && !slices.ContainsFunc(b.parents, func(parent block.Hash) bool { return !merged[parent] }) {
			merged[b.hash] = true
		}
	}
	return merged
}

func (h *history) findTips(set blockSet) blockSet {
	tips := maps.Clone(set)
	for hash := range set {
		for _, parent := range h.byHash[hash].parents {
			delete(tips, parent)
		}
	}
	return tips
}

func makeSet(blocks []*testBlock) blockSet {
	set := make(blockSet)
	for _, b := range blocks {
		set[b.hash] = true
	}
	return set
}

func buildPack(t testing.TB, blocks []*testBlock) *pack.Pack {
	var builder pack.Builder
	for _, b := range blocks {
		builder.Add(b.hash, b.links, &b.Block)
	}
	built, err := builder.Build()
	requireNoError(t, err)
	return built
}

// testStore is a manual store that can be reopened.
type testStore struct {
	*Store
	t       testing.TB
	options Options
	// carryCount counts the calls of carry.
	carryCount int
}

func makeTestOptions(fs vfs.FS, memtableEntries int) Options {
	return Options{FS: fs, Directory: "/data", Author: "local", Manual: true, MemtableEntries: memtableEntries, ValueRunBytes: 4 << 10, CacheBytes: 1 << 20}
}

func openTestStore(t testing.TB, options Options) *testStore {
	t.Helper()
	s := &testStore{t: t, options: options}
	s.open()
	t.Cleanup(s.close)
	return s
}

func (s *testStore) open() {
	s.t.Helper()
	var err error
	s.Store, err = Open(s.options)
	requireNoError(s.t, err)
}

func (s *testStore) close() {
	s.t.Helper()
	if opened := s.Store; opened != nil {
		s.Store = nil
		requireNoError(s.t, opened.Close())
	}
}

func (s *testStore) reopen() {
	s.t.Helper()
	s.close()
	s.open()
}

// deliver ingests blocks in packs of packSize, each with its own fsync.
func (s *testStore) deliver(blocks []*testBlock, packSize int) {
	s.t.Helper()
	for chunk := range slices.Chunk(blocks, packSize) {
		_, err := s.Ingest(buildPack(s.t, chunk), nil, testTime)
		requireNoError(s.t, errors.Join(err, s.Sync()))
	}
}

// settle runs all deferred work.
func (s *testStore) settle() {
	s.t.Helper()
	for worked := true; worked; {
		var err error
		worked, err = s.Maintain()
		requireNoError(s.t, errors.Join(err, s.Sync()))
	}
}

// flushToIndex moves every commit and every value into the index.
func (s *Store) flushToIndex() error { return errors.Join(s.Checkpoint(), s.copyAllValues()) }

func (s *Store) copyAllValues() error {
	for end := s.View().End; s.state.GetCopiedEnd() < end; {
		if err := s.state.CopyValues(); err != nil {
			return err
		}
	}
	return s.syncIndex()
}

func makePut(key, value string) *Write {
	return &Write{Author: "local", Now: testTime, Operations: []Operation{{Key: []byte(key), Value: []byte(value)}}}
}

// copyLog adds the blocks of the log from position first on to h.
func (s *testStore) copyLog(h *history, first uint64) (added []*testBlock) {
	s.t.Helper()
	for position := first; position < s.View().End; position++ {
		source, err := s.ReadPack(position, mergelog.DecodeValues)
		requireNoError(s.t, err)
		index := int(position - source.First)
		var parents []block.Hash
		for _, parent := range source.Parents(index) {
			parents = append(parents, source.Table[parent])
		}
		added = append(added, h.addUnchanged(s.t, source.Blocks[index], parents...))
	}
	return added
}

// scanKeys adds up to limit keys of scanner to state.
func scanKeys(t testing.TB, scanner *Scanner, state modelState, limit int) {
	t.Helper()
	for range limit {
		key, live, err := scanner.Next()
		if requireNoError(t, err); key == nil {
			return
		}
		for previous := range state {
			if previous >= string(key) {
				t.Fatalf("key %q follows %q", key, previous)
			}
		}
		for _, entry := range slices.Backward(live) {
			content, err := scanner.ReadContent(entry)
			requireNoError(t, err)
			state[string(key)] = slices.Insert(state[string(key)], 0, modelVersion{entry.Version, entry.Deleted, string(content.Author), string(content.Value)})
		}
	}
}

func requireEqualStates(t testing.TB, actual, expected modelState) {
	t.Helper()
	if !maps.EqualFunc(actual, expected, slices.Equal) {
		t.Fatalf("state = %v, expected %v", actual, expected)
	}
}

// requireState compares both a scan and point reads with expected.
func (s *testStore) requireState(expected modelState) {
	s.t.Helper()
	scanner, err := s.NewScanner(nil, nil)
	requireNoError(s.t, err)
	scanned, read := make(modelState), make(modelState)
	scanKeys(s.t, scanner, scanned, len(expected)+1)
	requireNoError(s.t, scanner.Close())
	requireEqualStates(s.t, scanned, expected)
	for _, key := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(testKeys), maps.Keys(expected))))) {
		live, err := s.FindVersions([]byte(key))
		requireNoError(s.t, err)
		for _, entry := range live {
			content, err := s.ReadContent([]byte(key), entry)
			requireNoError(s.t, err)
			read[key] = append(read[key], modelVersion{entry.Version, entry.Deleted, string(content.Author), string(content.Value)})
		}
	}
	requireEqualStates(s.t, read, expected)
}

// listMerged returns the blocks of h that are merged and durable.
func (s *testStore) listMerged(h *history) blockSet {
	s.t.Helper()
	merged := make(blockSet)
	for _, b := range h.blocks {
		_, found, err := s.FindPosition(b.hash.ID())
		if requireNoError(s.t, err); found {
			merged[b.hash] = true
		}
	}
	return merged
}

// requireStored checks a settled store that has been given exactly the blocks of stored.
func (s *testStore) requireStored(h *history, stored blockSet) {
	s.t.Helper()
	s.requireFrontier(h, stored)
	requireSet(s.t, "merged blocks", slices.Collect(maps.Keys(s.listMerged(h))), h.findMergeable(stored))
}

// requireFrontier is the part of requireStored that also holds behind a horizon.
func (s *testStore) requireFrontier(h *history, stored blockSet) {
	s.t.Helper()
	merged, missing, stagedTips := h.findMergeable(stored), make(blockSet), h.findTips(stored)
	maps.DeleteFunc(stagedTips, func(hash block.Hash, _ bool) bool { return merged[hash] })
	for hash := range stored {
		for _, parent := range h.byHash[hash].parents {
			if !stored[parent] {
				missing[parent] = true
			}
		}
	}
	view, tips := s.View(), s.Tips()
	if view.End != uint64(len(merged)) || view.StagedCount != uint64(len(stored)-len(merged)) {
		s.t.Fatalf("%d blocks are merged and %d staged, expected %d and %d", view.End, view.StagedCount, len(merged), len(stored)-len(merged))
	}
	var missingHashes, stagedHashes []block.Hash
	for _, link := range tips.Staged {
		stagedHashes = append(stagedHashes, link.Hash)
	}
	for _, entry := range tips.Missing {
		missingHashes = append(missingHashes, entry.Hash)
	}
	requireSet(s.t, "heads", ListHashes(view.Heads), h.findTips(merged))
	requireSet(s.t, "staged tips", stagedHashes, stagedTips)
	requireSet(s.t, "missing blocks", missingHashes, missing)
	s.requireState(h.mergeBlocks(merged))
}

func requireSet(t testing.TB, name string, actual []block.Hash, expected blockSet) {
	t.Helper()
	if len(actual) != len(expected) || slices.ContainsFunc(actual, func(hash block.Hash) bool { return !expected[hash] }) {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

func (s *testStore) requireVerified() {
	s.t.Helper()
	result, err := s.Verify(s.t.Context())
	if requireNoError(s.t, err); result.ProblemCount > 0 {
		s.t.Fatalf("Verify found:\n%s", strings.Join(result.Problems, "\n"))
	}
}

func (s *testStore) isSalvaged() bool { return s.IsRebuilt() }

// flipByte damages the byte at offset, which counts from the end of the file if it is negative.
func flipByte(t testing.TB, fs vfs.FS, path string, offset int64) {
	t.Helper()
	content, err := fileutil.ReadFile(fs, path)
	requireNoError(t, err)
	offset = (offset + int64(len(content))) % int64(len(content))
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte{^content[offset]}, offset)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func runSeeds(t *testing.T, count uint64, test func(t *testing.T, random *rand.Rand)) {
	t.Parallel()
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}
