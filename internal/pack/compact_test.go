package pack_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/delta"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/pack"
)

// baseMap is a pack.BaseSource that keeps every value.
type baseMap map[pack.BaseRef]pack.Base

func (m baseMap) TakeBase(ref pack.BaseRef) (pack.Base, bool) {
	base, found := m[ref]
	return base, found
}

func (m baseMap) OfferBase(key []byte, base pack.Base) {
	m[pack.BaseRef{Key: string(key), Selector: pack.GetSelector(base.Version)}] = pack.Base{Version: base.Version, Value: bytes.Clone(base.Value)}
}

type editedPack struct {
	*pack.Pack
	// whole has the same values without bases.
	edited, whole *pack.Edited
}

// generateEditedPacks returns a history of Orders, in which each value is an edit of the last version that it supersedes.
func generateEditedPacks(t testing.TB, writeCount, keyCount, packSize int) []editedPack {
	t.Helper()
	return generateWorkloadPacks(t, history.Spec{Workload: history.Orders, WriteCount: writeCount, KeyCount: keyCount, Seed: 7}, packSize)
}

func generateWorkloadPacks(t testing.TB, spec history.Spec, packSize int) (packs []editedPack) {
	t.Helper()
	var builder pack.Builder
	var edits, wholeEdits [][]pack.Edit
	values := make(map[block.Version][]byte)
	spec.Shape = history.Fleet
	_, err := history.Generate(spec, block.Link{Hash: block.Hash{1}}, func(entry *history.Entry) error {
		operation := entry.Block.Operations[0]
		var edit, wholeEdit pack.Edit
		var base []byte
		if count := len(operation.Supersedes); count > 0 && !operation.Deleted {
			edit.BaseNumber, base = count, values[operation.Supersedes[count-1]]
		}
		if !operation.Deleted {
			edit.Instructions = new(delta.Differ).AppendEdit(nil, base, operation.Value)
			wholeEdit.Instructions = new(delta.Differ).AppendEdit(nil, nil, operation.Value)
		}
		values[entry.Block.GetVersion(0, &entry.Hash)], edits = operation.Value, append(edits, []pack.Edit{edit})
		wholeEdits = append(wholeEdits, []pack.Edit{wholeEdit})
		if builder.Add(entry.Hash, entry.Parents, &entry.Block); builder.Len() < packSize {
			return nil
		}
		built, err := builder.BuildAsRestored()
		packs, edits, wholeEdits = append(packs, editedPack{built, pack.NewEdited(built, edits), pack.NewEdited(built, wholeEdits)}), nil, nil
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return packs
}

// sendCompact also returns the wire size.
func sendCompact(encoder *pack.StreamEncoder, decoder *pack.StreamDecoder, p editedPack, dictionary *pack.Dictionary, isHeld bool) (int, error) {
	compact := p.edited.Encode(dictionary)
	header := encoder.AppendCompactHeader(nil, p.Pack, compact, 0, isHeld)
	return len(header) + len(compact.Payload), receiveCompact(decoder, header, compact.Payload, p)
}

func receiveCompact(decoder *pack.StreamDecoder, header, payload []byte, expected editedPack) error {
	p, err := receivePack(decoder, header, payload)
	if err == nil && (!slices.Equal(p.Table, expected.Table) || !bytes.Equal(p.Payload, expected.Payload) || !bytes.Equal(p.Links, expected.Links)) {
		err = errors.New("the received pack differs")
	}
	return err
}

func encodeSegment(packs []editedPack) [][]byte {
	var edited []*pack.Edited
	for _, p := range packs {
		edited = append(edited, p.edited)
	}
	return pack.EncodeSegment(edited)
}

func TestSegmentsRestoreTheStoredForm(t *testing.T) {
	for _, workload := range []history.Workload{history.Orders, history.IndentedOrders, history.Inventories, history.Rewrites} {
		packs := generateWorkloadPacks(t, history.Spec{Workload: workload, WriteCount: 1200, KeyCount: 300, Seed: 11}, 100)
		encoder, decoder := new(pack.StreamEncoder), &pack.StreamDecoder{Bases: baseMap{}}
		for segment := range slices.Chunk(packs, 4) {
			for index, payload := range encodeSegment(segment) {
				header := encoder.AppendCompactHeader(nil, segment[index].Pack, new(pack.Compact), index, false)
				if err := receiveCompact(decoder, header, payload, segment[index]); err != nil {
					t.Fatalf("workload %q, pack %d: %v", workload, index, err)
				}
			}
		}
		header := encoder.AppendCompactHeader(nil, packs[1].Pack, new(pack.Compact), 1, false)
		if _, err := decoder.Parse(header, encodeSegment(packs[:2])[1]); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("workload %q: error %v for a pack out of sequence, expected ErrMalformed", workload, err)
		}
	}
}

// A receiver reserves RawSize bytes before it knows the form of a payload.
func TestCompactPayloadsHaveNoRawSize(t *testing.T) {
	for segment := range slices.Chunk(generateEditedPacks(t, 2000, 400, 1), 100) {
		for _, payload := range encodeSegment(segment) {
			if rawSize := (&pack.Pack{Payload: payload}).RawSize(); rawSize > pack.MaxCompactRawBytes {
				t.Fatalf("RawSize = %d for a compact payload of %d bytes, expected at most %d", rawSize, len(payload), pack.MaxCompactRawBytes)
			}
		}
	}
}

var regenerate = flag.Bool("regenerate", false, "rewrite the fixture of the compact encoding")

// A change of the fixture needs a new segment format in package transfer, and after a release a new protocol version.
func TestCompactEncodingMatchesItsFixture(t *testing.T) {
	const path = "testdata/segment.bin"
	packs := generateEditedPacks(t, 60, 10, 20)
	if *regenerate {
		var fixture []byte
		for _, payload := range encodeSegment(packs) {
			fixture = codec.AppendBytes(fixture, payload)
		}
		if err := os.WriteFile(path, fixture, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	fixture, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	reader, encoder, decoder := codec.NewReader(fixture), new(pack.StreamEncoder), &pack.StreamDecoder{Bases: baseMap{}}
	for index, p := range packs {
		header := encoder.AppendCompactHeader(nil, p.Pack, new(pack.Compact), index, false)
		if err := receiveCompact(decoder, header, reader.Bytes(), p); err != nil {
			t.Fatalf("pack %d: %v", index, err)
		}
	}
}

func TestCompactPacksRestoreTheStoredForm(t *testing.T) {
	const packSize, trainingCount, reconnectAt = 50, 40, 60
	packs := generateEditedPacks(t, 4000, 500, packSize)
	var samples []*pack.Edited
	var dictionary *pack.Dictionary
	var dictionaries pack.DictionarySet
	bases := baseMap{}
	encoder, decoder := new(pack.StreamEncoder), &pack.StreamDecoder{Bases: bases, Dictionaries: &dictionaries}
	for index, p := range packs {
		switch samples = append(samples, p.edited); index {
		case trainingCount:
			dictionary = pack.TrainDictionary(samples[:index])
		case reconnectAt:
			encoder, decoder = new(pack.StreamEncoder), &pack.StreamDecoder{Bases: bases, Dictionaries: &dictionaries}
		}
		size, err := sendCompact(encoder, decoder, p, dictionary, dictionary != nil && slices.Contains(decoder.OfferDictionaries(), dictionary.ID))
		if err != nil {
			t.Fatalf("pack %d: %v", index, err)
		}
		if index > trainingCount && size > len(p.Payload)/2 {
			t.Errorf("pack %d takes %d bytes, expected under half of %d", index, size, len(p.Payload))
		}
	}
}

func TestUploadUsesOnlyAnAcceptedDictionary(t *testing.T) {
	packs := generateEditedPacks(t, 400, 50, 100)
	var trained []*pack.Dictionary
	for _, p := range packs[:3] {
		trained = append(trained, pack.TrainDictionary([]*pack.Edited{p.edited}))
	}
	download := &pack.StreamDecoder{Bases: baseMap{}}
	_, err := sendCompact(new(pack.StreamEncoder), download, packs[0], trained[1], false)
	requireNoError(t, err)
	if size, expected := len(packs[0].edited.Encode(download.GetDictionary()).Payload), len(packs[0].edited.Encode(trained[1]).Payload); size > expected*101/100 {
		t.Errorf("a pack takes %d bytes with the received dictionary, expected about %d", size, expected)
	}
	for name, test := range map[string]struct {
		dictionary         *pack.Dictionary
		isHeld, isAccepted bool
	}{
		"last": {trained[2], true, true}, "received": {download.GetDictionary(), true, true},
		"displaced": {trained[0], true, false}, "sent": {trained[0], false, false}, "none": {nil, false, false},
	} {
		upload := &pack.StreamDecoder{Bases: baseMap{}, IsUpload: true}
		for _, index := range []int{0, 1, 2, 2} {
			upload.AcceptDictionary(trained[index])
		}
		if _, err := sendCompact(new(pack.StreamEncoder), upload, packs[0], test.dictionary, test.isHeld); (err == nil) != test.isAccepted {
			t.Errorf("%s: error %v, expected acceptance: %t", name, err, test.isAccepted)
		}
	}
}

func TestOfferedDictionarySurvivesItsDisplacementByOtherStreams(t *testing.T) {
	packs := generateEditedPacks(t, 400, 50, 100)
	var dictionaries pack.DictionarySet
	var trained []*pack.Dictionary
	var waiting *pack.StreamDecoder
	for index := range pack.MaxHeldDictionaries + 1 {
		trained = append(trained, pack.TrainDictionary([]*pack.Edited{packs[index].edited}))
		decoder := &pack.StreamDecoder{Bases: baseMap{}, Dictionaries: &dictionaries}
		if _, err := sendCompact(new(pack.StreamEncoder), decoder, packs[0], trained[index], false); err != nil {
			t.Fatal(err)
		}
		if index == 0 {
			waiting = &pack.StreamDecoder{Bases: baseMap{}, Dictionaries: &dictionaries}
			waiting.OfferDictionaries()
		}
	}
	if _, err := sendCompact(new(pack.StreamEncoder), waiting, packs[0], trained[0], true); err != nil {
		t.Fatalf("a pack with the offered dictionary fails: %v", err)
	}
}

func TestSuppliedValuesReplaceMissingAndWrongBases(t *testing.T) {
	packs := generateEditedPacks(t, 400, 50, 100)
	for name, damage := range map[string]func(base *pack.Base){
		"missing": func(base *pack.Base) { base.Value = nil },
		"value":   func(base *pack.Base) { base.Value = bytes.Replace(base.Value, []byte("WO-"), []byte("XO-"), 1) },
		"version": func(base *pack.Base) { base.Version.Time-- },
		"shape":   func(base *pack.Base) { base.Value = []byte("other") },
	} {
		bases := baseMap{}
		encoder, decoder := new(pack.StreamEncoder), &pack.StreamDecoder{Bases: bases}
		if _, err := sendCompact(encoder, decoder, packs[0], nil, false); err != nil {
			t.Fatal(err)
		}
		for ref, base := range bases {
			if damage(&base); base.Value == nil {
				delete(bases, ref)
			} else {
				bases[ref] = base
			}
		}
		for index, p := range packs[1:] {
			compact := p.edited.Encode(nil)
			incoming, err := decoder.Parse(encoder.AppendCompactHeader(nil, p.Pack, compact, 0, false), compact.Payload)
			if err != nil {
				t.Fatal(err)
			}
			received, err := incoming.Resolve()
			if index == 0 && (!errors.Is(err, pack.ErrMissingBase) || name == "missing" && len(incoming.ListMissing()) >= len(incoming.Bases)) {
				t.Fatalf("%s: error %v, expected ErrMissingBase for the values whose bases are in the first pack", name, err)
			}
			for ; errors.Is(err, pack.ErrMissingBase); received, err = incoming.Resolve() {
				missing := incoming.ListMissing()
				incoming.SupplyValues(transmitValues(t, p.Pack, missing[:min(len(missing), 7)]))
			}
			if err != nil || !slices.Equal(received.Table, p.Table) || !bytes.Equal(received.Payload, p.Payload) {
				t.Fatalf("%s: pack %d differs, with error %v", name, 1+index, err)
			}
		}
	}
}

func transmitValues(t *testing.T, p *pack.Pack, missing []pack.MissingValue) []pack.WholeValue {
	t.Helper()
	var values []pack.WholeValue
	for _, ref := range missing {
		values = append(values, pack.GetWholeValue(&p.Blocks[ref.BlockIndex].Operations[ref.OperationIndex], ref.Selector))
	}
	values, err := pack.DecodeWholeValues(pack.EncodeWholeValues(values))
	if err != nil {
		t.Fatal(err)
	}
	return values
}

func TestWrongSuppliedValuesAreRejected(t *testing.T) {
	p := generateEditedPacks(t, 200, 50, 100)[1]
	compact, decoder := p.edited.Encode(nil), &pack.StreamDecoder{Bases: baseMap{}}
	incoming, err := decoder.Parse(new(pack.StreamEncoder).AppendCompactHeader(nil, p.Pack, compact, 0, false), compact.Payload)
	if err != nil {
		t.Fatal(err)
	}
	for _, err = incoming.Resolve(); errors.Is(err, pack.ErrMissingBase); _, err = incoming.Resolve() {
		incoming.SupplyValues(make([]pack.WholeValue, len(incoming.ListMissing())))
	}
	if !errors.Is(err, pack.ErrUnresolvable) {
		t.Errorf("error %v, expected ErrUnresolvable", err)
	}
}

func TestHexadecimalTextIsCompressed(t *testing.T) {
	var text []byte
	for index := range 200 {
		text = fmt.Appendf(text, "%x", block.Hash(sha256.Sum256(fmt.Append(nil, index))).ID())
	}
	if size := len(pack.AppendCompressed(nil, text)); size > len(text)*6/10 {
		t.Errorf("%d digits take %d bytes, expected about half", len(text), size)
	}
}

func FuzzSegment(f *testing.F) {
	payloads := encodeSegment(generateEditedPacks(f, 8, 2, 4))
	f.Add(payloads[0], payloads[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		packs, err := pack.DecodePayloads(nil, [][]byte{first, second})
		if err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("error %v, expected ErrMalformed", err)
		}
		if size := packs[len(packs)-1].CountEditBytes(); size > 8*pack.MaxCompactRawBytes {
			t.Errorf("decoded %d bytes", size)
		}
	})
}

func FuzzCompactPack(f *testing.F) {
	packs := generateEditedPacks(f, 16, 2, 16)
	for _, dictionary := range []*pack.Dictionary{nil, pack.TrainDictionary([]*pack.Edited{packs[0].edited})} {
		compact := packs[0].edited.Encode(dictionary)
		f.Add(new(pack.StreamEncoder).AppendCompactHeader(nil, packs[0].Pack, compact, 0, false), compact.Payload)
	}
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		received, err := receivePack(&pack.StreamDecoder{Bases: baseMap{}}, header, payload)
		if err != nil && !errors.Is(err, codec.ErrMalformed) && !errors.Is(err, pack.ErrMissingBase) && !errors.Is(err, pack.ErrUnresolvable) {
			t.Errorf("error %v, expected ErrMalformed, ErrMissingBase or ErrUnresolvable", err)
		}
		if err == nil && received.RawSize() > pack.MaxRawBytes {
			t.Errorf("the pack has %d bytes", received.RawSize())
		}
	})
}

// BenchmarkCompact reports the bytes and the times of live packs, with and without a dictionary, and of segments. It omits the stream header.
func BenchmarkCompact(b *testing.B) {
	const measuredCount = 16_200
	for _, workload := range []history.Workload{history.Orders, history.IndentedOrders, history.Inventories, history.Rewrites} {
		for _, packSize := range []int{12, 75} {
			b.Run(fmt.Sprintf("%s/%d", cmp.Or(workload, "rewrites"), packSize), func(b *testing.B) {
				var packs, samples []*pack.Edited
				for _, p := range generateWorkloadPacks(b, history.Spec{Workload: workload, WriteCount: 81_000, KeyCount: 50_000, Seed: 7}, packSize) {
					packs = append(packs, p.edited)
				}
				first := len(packs) - measuredCount/packSize
				for size := 0; size < pack.DictionaryEditBytes; size += samples[0].CountEditBytes() {
					samples = packs[first-len(samples)-1 : first]
				}
				dictionary := pack.TrainDictionary(samples)
				b.Logf("a dictionary of %d writes takes %d bytes", len(samples)*packSize, dictionary.WireSize())
				benchmarkCompact(b, "live", dictionary, packs[first:], packSize, 1)
				benchmarkCompact(b, "untrained", nil, packs[first:], packSize, 1)
				if packSize > 12 {
					benchmarkCompact(b, "segment", nil, packs[first:], packSize, len(samples))
				}
			})
		}
	}
}

func benchmarkCompact(b *testing.B, name string, dictionary *pack.Dictionary, packs []*pack.Edited, packSize, groupSize int) {
	b.Helper()
	b.Run(name, func(b *testing.B) {
		var size, writeCount float64
		var encoding, decoding time.Duration
		for b.Loop() {
			for group := range slices.Chunk(packs[:len(packs)/groupSize*groupSize], groupSize) {
				start := time.Now()
				payloads := pack.EncodePayloads(dictionary, group)
				encoded := time.Now()
				if _, err := pack.DecodePayloads(dictionary, payloads); err != nil {
					b.Fatal(err)
				}
				encoding, decoding = encoding+encoded.Sub(start), decoding+time.Since(encoded)
				size, writeCount = size+float64(len(slices.Concat(payloads...))), writeCount+float64(len(group)*packSize)
			}
		}
		b.ReportMetric(size/writeCount, "B/write")
		b.ReportMetric(1e6*encoding.Seconds()/writeCount, "encoding-us/write")
		b.ReportMetric(1e6*decoding.Seconds()/writeCount, "decoding-us/write")
	})
}
