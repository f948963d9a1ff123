package pack_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/pack"
)

func readDots(encoded []byte, count int) ([]block.Dot, error) {
	dots, reader := make([]block.Dot, count), codec.NewReader(encoded)
	pack.ReadDots(reader, dots)
	return dots, reader.Finish()
}

// The longest lists have more writers than the table, which is then emptied.
func TestDotsRoundTrip(t *testing.T) {
	for seed := range uint64(60) {
		random, lastSequences := rand.New(rand.NewPCG(seed, 0)), make(map[block.Writer]uint64)
		dots := make([]block.Dot, random.IntN(2<<(seed%16)))
		for i := range dots {
			if dots[i] = generateDot(random, lastSequences); seed%3 == 0 && i > 0 {
				dots[i] = block.Dot{Writer: 1, Sequence: uint64(i)}
			}
		}
		if decoded, err := readDots(pack.AppendDots(nil, dots), len(dots)); err != nil || !slices.Equal(decoded, dots) {
			t.Fatalf("seed %d: %d dots of %d writers change in a round trip, with error %v", seed, len(dots), len(lastSequences), err)
		}
	}
}

func TestStreamWithMoreWritersThanItsTableRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	entries := generateRandomDAG(t, random, 12_000)
	expectRoundTrip(t, buildPacks(t, entries, func() int { return 1 + random.IntN(500) }), entries)
}

func TestKnownWritersTakeAtMostTwoBytesInAStream(t *testing.T) {
	const blockCount = 30_000
	var encoder, legacyEncoder pack.StreamEncoder
	var dotBytes, measuredCount int
	for i, p := range buildPacks(t, generateHistory(t, history.Fleet, blockCount), func() int { return 25 }) {
		legacy := *p
		legacy.Dots = make([]block.Dot, len(p.Table))
		// A block without a dot takes one byte.
		if size := len(encoder.AppendHeader(nil, p)) - len(legacyEncoder.AppendHeader(nil, &legacy)) + p.Len(); i*25 > blockCount*9/10 {
			dotBytes, measuredCount = dotBytes+size, measuredCount+p.Len()
		}
	}
	if dotBytes > measuredCount*21/10 {
		t.Errorf("%d dots take %d bytes", measuredCount, dotBytes)
	}
}

// A stream names a parent by its number only if it has carried the same dot for it.
func TestStreamKeepsEachPacksDotOfAParent(t *testing.T) {
	entries := generateHistory(t, history.Chain, 2)
	entries[1].Parents[0].Dot = block.Dot{}
	expectRoundTrip(t, buildPacks(t, entries, func() int { return 1 }), entries)
}

func makeGoldenPack(t testing.TB) (*pack.Pack, []history.Entry) {
	t.Helper()
	dots := []block.Dot{{Writer: 0x07a0b1c2d3e4f506, Sequence: 300}, {Writer: 0x07a0b00102030405, Sequence: 1}, {Writer: 0x07a0b1c2d3e4f506, Sequence: 301}}
	entries, parent := make([]history.Entry, 2), block.Link{Hash: block.Hash(bytes.Repeat([]byte{0xaa}, 32)), Dot: dots[0]}
	for i := range entries {
		operation := block.Operation{Key: []byte("k"), Value: []byte("v"), Supersedes: []block.Version{{Time: 5, HashPrefix: 6}}}
		if i == 1 {
			operation.Time = 4000
		}
		entry := &entries[i]
		entry.Parents, entry.Block = []block.Link{parent}, block.Block{Dot: dots[1+i], Time: uint64(1000 + i), Author: []byte("a"), Operations: []block.Operation{operation}}
		var err error
		entry.Hash, err = new(block.Encoder).HashWithParents(&entry.Block, entry.Parents)
		requireNoError(t, err)
		parent = getLink(entry)
	}
	return buildFullPacks(t, entries)[0], entries
}

// These bytes must never change. The pack is too small for compression, so they do not depend on the zstd encoder.
func TestGoldenEncodings(t *testing.T) {
	p, entries := makeGoldenPack(t)
	for _, test := range []struct {
		name     string
		actual   []byte
		expected string
	}{
		{"disk header", p.AppendHeader(nil), "020102aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaabd1e728203c533b2e5968e81922c05e2bf56dd93a85c17aeb9" +
			"8980bf2e203145436c17f62324ecd5c91ae3340cba9e36364db5faa5fc91536d706320f4155b8b131303e2823d06f5e4d3c2d6040201050403020104" +
			"080606010000010000"},
		{"stream header", new(pack.StreamEncoder).AppendHeader(nil, p), "0201022c17264581110a672baf6372a187b1c40806060100000100000000aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa" +
			"aaaa131303e2823d06f5e4d3c2d6040201050403020104"},
		{"payload", p.Payload, "1e1e020103d00f0202020002010102010102020202010104e3079b1f0301a01f0303616b6b020276761000000000000000060000000000000006"},
	} {
		if hex.EncodeToString(test.actual) != test.expected {
			t.Errorf("%s is %x, expected %s", test.name, test.actual, test.expected)
		}
	}
	expectRoundTrip(t, []*pack.Pack{p}, entries)
}

func FuzzDots(f *testing.F) {
	random, lastSequences := rand.New(rand.NewPCG(1, 0)), make(map[block.Writer]uint64)
	for dots := []block.Dot{{}}; len(dots) < 8; dots = append(dots, generateDot(random, lastSequences)) {
		f.Add(pack.AppendDots(nil, dots), uint16(len(dots)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, count uint16) {
		dots, err := readDots(encoded, int(count))
		if err != nil {
			if !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("error %v does not match ErrMalformed", err)
			}
			return
		}
		again, err := readDots(pack.AppendDots(nil, dots), len(dots))
		if err != nil || !slices.Equal(again, dots) || slices.ContainsFunc(dots, func(dot block.Dot) bool { return !dot.IsValid() }) {
			t.Fatalf("the dots %v are invalid or change in a round trip, with error %v", dots, err)
		}
	})
}
