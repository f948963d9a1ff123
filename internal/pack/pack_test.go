package pack_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/pack"
)

func readDiskForm(header, payload []byte) (*pack.Pack, error) {
	reader := codec.NewReader(header)
	p := pack.ReadHeader(reader)
	p.Payload = payload
	return p, reader.Finish()
}

// expectRoundTrip passes packs from disk to a stream and to disk again.
func expectRoundTrip(t *testing.T, packs []*pack.Pack, entries []history.Entry) {
	t.Helper()
	var encoder pack.StreamEncoder
	var decoder pack.StreamDecoder
	var received []*pack.Incoming
	for _, built := range packs {
		stored, err := readDiskForm(built.AppendHeader(nil), built.Payload)
		requireNoError(t, errors.Join(err, stored.DecodeLinks()))
		incoming, err := decoder.Parse(encoder.AppendHeader(nil, stored), stored.Payload)
		requireNoError(t, err)
		if received = append(received, incoming); len(received)%3 == 0 {
			go incoming.Resolve() //nolint:errcheck // The call below gets the same result.
		}
	}
	for _, incoming := range received {
		p, err := incoming.Resolve()
		requireNoError(t, err)
		expectBlocks(t, p, entries)
		stored, err := readDiskForm(p.AppendHeader(nil), p.Payload)
		requireNoError(t, err)
		entries = expectBlocks(t, stored, entries)
	}
	if len(entries) > 0 {
		t.Fatalf("%d blocks did not arrive", len(entries))
	}
}

func TestRandomDAGsRoundTrip(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries := generateRandomDAG(t, random, 2*pack.WindowSize)
		expectRoundTrip(t, buildPacks(t, entries, func() int { return 1 + random.IntN(1<<random.IntN(13)) }), entries)
	}
}

func TestLargePacksShareNoValueBuffer(t *testing.T) {
	entries := generateHistory(t, history.Chain, 3000)
	var encoder pack.StreamEncoder
	var decoder pack.StreamDecoder
	var received []*pack.Pack
	for _, sent := range buildFullPacks(t, entries) {
		p, err := receivePack(&decoder, encoder.AppendHeader(nil, sent), sent.Payload)
		requireNoError(t, err)
		received = append(received, p)
	}
	if first := received[0]; first.HasValues() || first.Blocks[0].Operations[0].Value != nil {
		t.Fatal("the first pack still has its values")
	}
	for _, p := range received {
		entries = expectBlocks(t, p, entries)
	}
}

func TestSelectKeepsBlocksAndLinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	entries := generateRandomDAG(t, random, 2000)
	for _, p := range buildFullPacks(t, entries) {
		var expected []history.Entry
		selected, err := p.Select(func(index int) bool {
			if random.IntN(3) == 0 {
				return false
			}
			expected = append(expected, entries[index])
			return true
		})
		requireNoError(t, err)
		expectRoundTrip(t, []*pack.Pack{selected}, expected)
		entries = entries[p.Len():]
	}
}

func TestLargestBlockFitsAPack(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	entry := history.Entry{Block: block.Block{Dot: block.Dot{Writer: 1, Sequence: block.MaxSequence}, Time: block.MaxTime - 1, Author: bytes.Repeat([]byte("a"), block.MaxAuthorBytes)}}
	for i := range block.MaxOperations {
		operation := block.Operation{Key: fmt.Appendf(nil, "%05d", i), Value: make([]byte, block.MaxBytes/block.MaxOperations-5), Time: block.MaxTime}
		_, _ = random.Read(operation.Value)
		for time := range uint64(block.MaxSupersedes / block.MaxOperations) {
			operation.Supersedes = append(operation.Supersedes, block.Version{Time: time, HashPrefix: random.Uint64()})
		}
		entry.Block.Operations = append(entry.Block.Operations, operation)
	}
	entry.Parents = make([]block.Link, block.MaxParents)
	for i := range entry.Parents {
		_, _ = random.Read(entry.Parents[i].Hash[:])
		entry.Parents[i].Dot = block.Dot{Writer: block.Writer(1 + random.Uint64()>>2), Sequence: block.MaxSequence}
	}
	var err error
	entry.Hash, err = new(block.Encoder).HashWithParents(&entry.Block, entry.Parents)
	requireNoError(t, err)
	expectRoundTrip(t, buildFullPacks(t, []history.Entry{entry}), []history.Entry{entry})
}

// Empty blocks with many parents reach the limits on blocks and links before that on bytes.
func TestBuilderStaysWithinTheLimits(t *testing.T) {
	for _, parentCount := range []int{1, block.MaxParents} {
		var encoder block.Encoder
		var entries []history.Entry
		links := []block.Link{{Hash: block.Hash{1}}}
		for range pack.MaxBlocks + 1 {
			entry := history.Entry{Parents: links[max(0, len(links)-parentCount):]}
			entry.Hash, _ = encoder.HashWithParents(&entry.Block, entry.Parents)
			entries, links = append(entries, entry), append(links, getLink(&entry))
		}
		expectRoundTrip(t, buildFullPacks(t, entries), entries)
	}
}

func TestStreamWindow(t *testing.T) {
	entries := generateHistory(t, history.Chain, 3*pack.WindowSize)
	var encoder pack.StreamEncoder
	for _, p := range buildFullPacks(t, entries) {
		encoder.AppendHeader(nil, p)
	}
	for i, entry := range entries {
		if expected := i >= len(entries)-pack.WindowSize; encoder.Knows(getLink(&entry)) != expected {
			t.Fatalf("Knows(block %d of %d) is not %t", i, len(entries), expected)
		}
	}
	if encoder.Forget(); encoder.Knows(getLink(&entries[len(entries)-1])) {
		t.Fatal("the last block is known after Forget")
	}
}

func TestChangedBytesNeverGiveOtherBlocks(t *testing.T) {
	entries := generateHistory(t, history.Fleet, 100)[94:]
	p := buildFullPacks(t, entries)[0]
	header := new(pack.StreamEncoder).AppendHeader(nil, p)
	for offset := range len(header) + len(p.Payload) {
		data := slices.Concat(header, p.Payload)
		data[offset] ^= 1 << (offset % 8)
		// A zstd frame has bits that do not affect its content.
		if received, err := receivePack(new(pack.StreamDecoder), data[:len(header)], data[len(header):]); err == nil {
			expectBlocks(t, received, entries)
		} else if !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("a change at offset %d gives %v, expected ErrMalformed", offset, err)
		}
	}
}

func TestRepeatedBlockIsRefused(t *testing.T) {
	entry := generateHistory(t, history.Chain, 2)[0]
	p := buildFullPacks(t, []history.Entry{entry, entry})[0]
	if _, err := receivePack(new(pack.StreamDecoder), new(pack.StreamEncoder).AppendHeader(nil, p), p.Payload); !errors.Is(err, codec.ErrMalformed) {
		t.Fatalf("error is %v, expected ErrMalformed", err)
	}
}

func TestDecompressionBombsAreRefused(t *testing.T) {
	const bombBytes = 8 * pack.MaxRawBytes
	reader := codec.NewReader(pack.AppendCompressed(nil, make([]byte, bombBytes)))
	reader.Uint()
	frame := reader.Bytes()
	valid := buildFullPacks(t, generateHistory(t, history.Chain, 2))[0]
	for _, declaredSize := range []uint64{0, 1000, pack.MaxLinkBytes, pack.MaxRawBytes, bombBytes} {
		bomb, empty := codec.AppendBytes(codec.AppendUints(nil, declaredSize), frame), pack.AppendCompressed(nil, nil)
		for name, sections := range map[string][2][]byte{
			"links":   {bomb, valid.Payload},
			"numbers": {valid.Links, slices.Concat(bomb, empty, empty, []byte{0})},
			"names":   {valid.Links, slices.Concat(empty, bomb, empty, []byte{0})},
		} {
			p := &pack.Pack{Table: valid.Table, Dots: valid.Dots, ExternalCount: valid.ExternalCount, Links: sections[0], Payload: sections[1]}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := p.Decode()
			runtime.ReadMemStats(&after)
			if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, codec.ErrMalformed) || allocated > 3*pack.MaxRawBytes {
				t.Errorf("%s declared as %d bytes: error %v after allocating %d bytes", name, declaredSize, err, allocated)
			}
		}
	}
}

func TestDictionaryShrinksLivePacks(t *testing.T) {
	entries := generateHistory(t, history.Fleet, 10_000)
	var sampler pack.Sampler
	// The second stream joins late, and skips packs as a tablet does with its own writes.
	var streams [2]struct {
		encoder, plainEncoder pack.StreamEncoder
		decoder               pack.StreamDecoder
		sentBytes, plainBytes int
	}
	position := 0
	for index, p := range buildPacks(t, entries, func() int { return 25 }) {
		shared := sampler.Share(p, uint64(position))
		for i := range streams {
			if i == 1 && (index < 100 || index%50 == 49) {
				continue
			}
			stream := &streams[i]
			header, payload := stream.encoder.EncodeShared(shared)
			if stream.sentBytes == 0 && !bytes.Equal(payload, p.Payload) {
				t.Fatalf("stream %d starts with a dictionary", i)
			}
			stream.sentBytes, stream.plainBytes = stream.sentBytes+len(header)+len(payload), stream.plainBytes+len(stream.plainEncoder.AppendHeader(nil, p))+len(p.Payload)
			received, err := receivePack(&stream.decoder, header, payload)
			requireNoError(t, err)
			stored, err := readDiskForm(received.AppendHeader(nil), received.Payload)
			requireNoError(t, err)
			expectBlocks(t, stored, entries[position:])
		}
		position += p.Len()
	}
	for i := range streams {
		if stream := &streams[i]; stream.sentBytes > stream.plainBytes*5/6 {
			t.Errorf("stream %d took %d bytes, and %d without a dictionary", i, stream.sentBytes, stream.plainBytes)
		}
	}
}

func addFuzzSeeds(f *testing.F, appendHeader func(*pack.Pack) []byte) {
	for _, entries := range [][]history.Entry{generateHistory(f, history.Fleet, 60)[50:], generateRandomDAG(f, rand.New(rand.NewPCG(1, 0)), 6)} {
		for _, p := range buildPacks(f, entries, func() int { return 4 }) {
			f.Add(appendHeader(p), p.Payload)
		}
	}
}

// expectRebuild checks that the blocks of an accepted pack encode again with the same hashes.
func expectRebuild(t *testing.T, p *pack.Pack) {
	requireNoError(t, p.Decode())
	var builder pack.Builder
	entries := make([]history.Entry, p.Len())
	for i := range entries {
		builder.AddFrom(p, i)
		entries[i].Hash = p.Hashes()[i]
	}
	rebuilt, err := builder.Build()
	requireNoError(t, err)
	expectRoundTrip(t, []*pack.Pack{rebuilt}, entries)
}

func FuzzDiskForm(f *testing.F) {
	addFuzzSeeds(f, func(p *pack.Pack) []byte { return p.AppendHeader(nil) })
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		if p, err := readDiskForm(header, payload); err == nil && p.ComputeHashes(new(block.Encoder)) == nil {
			expectRebuild(t, p)
		}
	})
}

func FuzzStream(f *testing.F) {
	addFuzzSeeds(f, func(p *pack.Pack) []byte { return new(pack.StreamEncoder).AppendHeader(nil, p) })
	// One seed introduces a dictionary.
	var sampler pack.Sampler
	var encoder pack.StreamEncoder
	for index, p := range buildPacks(f, generateHistory(f, history.Chain, 400), func() int { return 2 }) {
		if header, payload := encoder.EncodeShared(sampler.Share(p, uint64(2*index))); len(header) > 1000 {
			f.Add(header, payload)
		}
		encoder.Forget()
	}
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		// The second pass has a window to refer to.
		var decoder pack.StreamDecoder
		for range 2 {
			if p, err := receivePack(&decoder, header, payload); err == nil {
				expectRebuild(t, p)
			}
		}
	})
}
