package pack_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/pack"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// generateHistory returns blocks of the reference workload.
func generateHistory(t testing.TB, shape history.Shape, count int) (entries []history.Entry) {
	t.Helper()
	_, err := history.Generate(history.Spec{Shape: shape, WriteCount: count, KeyCount: count / 2, Seed: 1}, block.Link{Hash: block.Hash{1}}, func(entry *history.Entry) error {
		entries = append(entries, history.Entry{Hash: entry.Hash, Parents: slices.Clone(entry.Parents), Block: entry.Block})
		return nil
	})
	requireNoError(t, err)
	return entries
}

// generateRandomDAG returns blocks of every kind, some with parents from beyond a stream's window.
func generateRandomDAG(t testing.TB, random *rand.Rand, count int) (entries []history.Entry) {
	t.Helper()
	var encoder block.Encoder
	lastSequences := make(map[block.Writer]uint64)
	for seen := map[block.Hash]bool{}; len(entries) < count; {
		var entry history.Entry
		for range min(len(entries), 1+random.IntN(1<<random.IntN(9))) {
			distance := random.IntN(min(len(entries), 2<<random.IntN(12)))
			if parent := getLink(&entries[len(entries)-1-distance]); !slices.Contains(entry.Parents, parent) {
				entry.Parents = append(entry.Parents, parent)
			}
		}
		dot := generateDot(random, lastSequences)
		if entry.Block.Dot = dot; random.IntN(20) > 0 {
			entry.Block = generateRandomBlock(random, dot)
		}
		var err error
		entry.Hash, err = encoder.HashWithParents(&entry.Block, entry.Parents)
		requireNoError(t, err)
		if !seen[entry.Hash] {
			entries, seen[entry.Hash] = append(entries, entry), true
		}
	}
	return entries
}

func getLink(entry *history.Entry) block.Link {
	return block.Link{Hash: entry.Hash, Dot: entry.Block.Dot}
}

// generateDot mostly continues a writer. A pack does not rely on that, so some sequence numbers are arbitrary.
func generateDot(random *rand.Rand, lastSequences map[block.Writer]uint64) block.Dot {
	writer := block.Writer(random.Uint64N(1 << random.IntN(64)))
	switch {
	case writer == 0:
	case random.IntN(10) == 0:
		lastSequences[writer] = []uint64{1, block.MaxSequence, 1 + random.Uint64N(block.MaxSequence)}[random.IntN(3)]
	default:
		lastSequences[writer] = lastSequences[writer]%block.MaxSequence + 1
	}
	return block.Dot{Writer: writer, Sequence: lastSequences[writer]}
}

func generateRandomBlock(random *rand.Rand, dot block.Dot) block.Block {
	content := block.Block{Dot: dot, Time: 10 + random.Uint64N(block.MaxTime-10), Author: []byte([]string{"", "a", "tablet-é"}[random.IntN(3)])}
	for i := range random.IntN(5) {
		operation := block.Operation{Key: fmt.Appendf(nil, "%d/%d", i, random.IntN(100)), Deleted: random.IntN(5) == 0}
		if !operation.Deleted {
			operation.Value = bytes.Repeat(fmt.Append(nil, random.Uint64()), random.IntN(1<<random.IntN(8)))
		}
		if !dot.IsLegacy() && random.IntN(8) == 0 {
			operation.Time = content.Time + 1 + random.Uint64N(block.MaxTime-content.Time)
		}
		for time := range random.Uint64N(4) {
			operation.Supersedes = append(operation.Supersedes, block.Version{Time: time, HashPrefix: random.Uint64()})
		}
		content.Operations = append(content.Operations, operation)
	}
	return content
}

// buildPacks packs entries in order. Each pack has at most getMaxBlocks blocks.
func buildPacks(t testing.TB, entries []history.Entry, getMaxBlocks func() int) (packs []*pack.Pack) {
	t.Helper()
	for len(entries) > 0 {
		var builder pack.Builder
		for maxBlocks := getMaxBlocks(); len(entries) > 0 && builder.Len() < maxBlocks && builder.HasRoom(&entries[0].Block, pack.TargetBytes); entries = entries[1:] {
			builder.Add(entries[0].Hash, entries[0].Parents, &entries[0].Block)
		}
		built, err := builder.Build()
		requireNoError(t, err)
		packs = append(packs, built)
	}
	return packs
}

func buildFullPacks(t testing.TB, entries []history.Entry) []*pack.Pack {
	t.Helper()
	return buildPacks(t, entries, func() int { return pack.MaxBlocks })
}

func receivePack(decoder *pack.StreamDecoder, header, payload []byte) (*pack.Pack, error) {
	incoming, err := decoder.Parse(header, payload)
	if err != nil {
		return nil, err
	}
	return incoming.Resolve()
}

// expectBlocks checks that p holds the first entries, by hashing what it decodes. It returns the other entries.
func expectBlocks(t testing.TB, p *pack.Pack, entries []history.Entry) []history.Entry {
	t.Helper()
	requireNoError(t, p.Decode())
	var encoder block.Encoder
	for i, stored := range p.Hashes() {
		computed, err := encoder.Hash(&p.Blocks[i], p.Table, p.Parents(i))
		if err != nil || stored != entries[i].Hash || computed != entries[i].Hash {
			t.Fatalf("block %d is named %s and hashes to %s (%v), expected %s", i, stored, computed, err, entries[i].Hash)
		}
		for _, parent := range p.Parents(i) {
			if link := p.GetLink(int(parent)); entries[i].Parents != nil && !slices.Contains(entries[i].Parents, link) {
				t.Fatalf("block %d has the parent %v, expected one of %v", i, link, entries[i].Parents)
			}
		}
	}
	return entries[p.Len():]
}
