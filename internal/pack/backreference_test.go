package pack_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

const laggingPackBlocks = 256

// buildLaggingPacks returns writes of one key by writers that are lagBlocks behind.
// Each links and supersedes siblingCount blocks of that age.
func buildLaggingPacks(t testing.TB, packCount, lagBlocks, siblingCount int) (packs []*pack.Pack) {
	t.Helper()
	var links []block.Link
	var builder pack.Builder
	for position := range packCount * laggingPackBlocks {
		content := block.Block{
			Time: uint64(1000 + position), Author: []byte("tablet"), Dot: block.Dot{Writer: 1 << 50, Sequence: uint64(position + 1)},
			Operations: []block.Operation{{Key: []byte("key"), Value: fmt.Append(nil, "value ", position)}},
		}
		var table []block.Hash
		var parents []block.Link
		var parentIndexes []uint16
		// Each writer has another view.
		last := position - lagBlocks - position*7919%lagBlocks
		for parent := max(0, last-5*siblingCount); parent < last; parent += 5 {
			parents, table = append(parents, links[parent]), append(table, links[parent].Hash)
			parentIndexes = append(parentIndexes, uint16(len(parentIndexes)))
			content.Operations[0].Supersedes = append(content.Operations[0].Supersedes, block.NewVersion(uint64(1000+parent), &links[parent].Hash))
		}
		slices.Reverse(parentIndexes)
		hash, err := new(block.Encoder).Hash(&content, table, parentIndexes)
		requireNoError(t, err)
		links = append(links, block.Link{Hash: hash, Dot: content.Dot})
		if builder.Add(hash, parents, &content); builder.Len() == laggingPackBlocks {
			p, err := builder.Build()
			requireNoError(t, err)
			packs = append(packs, p)
		}
	}
	return packs
}

// referenceStream sends packs as a relay does.
type referenceStream struct {
	index   *pack.ReferenceIndex
	encoder pack.StreamEncoder
	decoder pack.StreamDecoder
}

func (s *referenceStream) encodePack(t testing.TB, p *pack.Pack, position uint64) (header, payload []byte) {
	t.Helper()
	floor, isUseful := s.encoder.FindFloor(p, position)
	if !isUseful {
		return s.encoder.AppendHeader(nil, p), p.Payload
	}
	referenced, err := s.index.Encode(p, position, floor)
	requireNoError(t, err)
	return s.encoder.AppendReferencedHeader(nil, p, position, referenced), referenced.Payload
}

// sendPack returns the bytes per block, after it has checked the pack that the receiver would store.
func (s *referenceStream) sendPack(t *testing.T, packs []*pack.Pack, packIndex int) int {
	t.Helper()
	header, payload := s.encodePack(t, packs[packIndex], uint64(packIndex*laggingPackBlocks))
	received, err := receivePack(&s.decoder, header, payload)
	requireNoError(t, err)
	stored, err := readDiskForm(received.AppendHeader(nil), received.Payload)
	requireNoError(t, errors.Join(err, stored.ComputeHashes(new(block.Encoder))))
	if expected := packs[packIndex]; !slices.Equal(stored.Table, expected.Table) || !slices.Equal(stored.Dots, expected.Dots) {
		t.Fatalf("pack %d has other blocks or parents at the receiver", packIndex)
	}
	return (len(header) + len(payload)) / laggingPackBlocks
}

func TestBackReferencesKeepLaggingWritesSmall(t *testing.T) {
	const siblingCount, maxBytesPerSibling = 20, 3
	packs := buildLaggingPacks(t, 100, 2*pack.WindowSize, siblingCount)
	last, stream := len(packs)-1, referenceStream{index: new(pack.ReferenceIndex)}
	var size int
	for packIndex := range packs {
		size = stream.sendPack(t, packs, packIndex)
	}
	plainSize := (len(new(pack.StreamEncoder).AppendHeader(nil, packs[last])) + len(packs[last].Payload)) / laggingPackBlocks
	if t.Logf("%d bytes per block, and %d without back references", size, plainSize); size > siblingCount*maxBytesPerSibling {
		t.Errorf("a block takes %d bytes, expected at most %d", size, siblingCount*maxBytesPerSibling)
	}
}

func TestLongWindowNamesTheParentsOfLateBlocks(t *testing.T) {
	const siblingCount, maxBytesPerSibling = 20, 2
	packs := buildLaggingPacks(t, (pack.LongWindowSize+2*pack.WindowSize)/laggingPackBlocks, pack.LongWindowSize/3, siblingCount)
	var encoder pack.StreamEncoder
	var decoder pack.StreamDecoder
	encoder.UseLongWindow()
	decoder.UseLongWindow()
	for index, p := range packs {
		header := encoder.AppendHeader(nil, p)
		received, err := receivePack(&decoder, header, p.Payload)
		if requireNoError(t, err); !slices.Equal(received.Table, p.Table) || !slices.Equal(received.Dots, p.Dots) {
			t.Fatalf("pack %d has other blocks or parents at the receiver", index)
		}
		if size := (len(header) - len(p.Links)) / p.Len(); size > siblingCount*maxBytesPerSibling {
			t.Fatalf("a block of pack %d takes %d bytes of the header, expected at most %d", index, size, siblingCount*maxBytesPerSibling)
		}
	}
}

// The index has blocks that these streams lack: they start late, skip a pack, or are told to forget.
func TestBackReferencesStayWithinTheirRun(t *testing.T) {
	packs, index := buildLaggingPacks(t, 60, 500, 20), new(pack.ReferenceIndex)
	for _, first := range []int{0, 7, 30} {
		stream := referenceStream{index: index}
		for packIndex := first; packIndex < len(packs); packIndex++ {
			switch packIndex {
			case 20:
				continue
			case 40:
				stream.encoder.Forget()
			}
			stream.sendPack(t, packs, packIndex)
		}
		if !stream.encoder.IsInRun() {
			t.Errorf("the stream from pack %d uses no back references", first)
		}
	}
}

func TestRunOutlastsTheReceiversHistory(t *testing.T) {
	packs := buildLaggingPacks(t, (pack.MaxReferenceDistance+20_000)/laggingPackBlocks, pack.MaxReferenceDistance*9/16, 4)
	stream := referenceStream{index: new(pack.ReferenceIndex)}
	for packIndex, p := range packs {
		// The references are forced, since the first packs have nothing to save.
		position := uint64(packIndex * laggingPackBlocks)
		floor, _ := stream.encoder.FindFloor(p, position)
		referenced, err := stream.index.Encode(p, position, floor)
		requireNoError(t, err)
		_, err = receivePack(&stream.decoder, stream.encoder.AppendReferencedHeader(nil, p, position, referenced), referenced.Payload)
		requireNoError(t, err)
	}
}

func TestChangedBackReferencesNeverGiveOtherBlocks(t *testing.T) {
	const packCount, offsetStep = 4, 37
	packs := buildLaggingPacks(t, packCount, 100, 8)
	for offset := 0; ; offset += offsetStep {
		stream := referenceStream{index: new(pack.ReferenceIndex)}
		for packIndex := range packCount - 1 {
			stream.sendPack(t, packs, packIndex)
		}
		header, payload := stream.encodePack(t, packs[packCount-1], (packCount-1)*laggingPackBlocks)
		if offset >= len(header) {
			return
		}
		header[offset] ^= 1 << (offset % 8)
		received, err := receivePack(&stream.decoder, header, payload)
		if err == nil && !slices.Equal(received.Table, packs[packCount-1].Table) || err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("a change at offset %d gives other blocks, or the error %v", offset, err)
		}
	}
}
