package pack_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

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
func generateEditedPacks(t testing.TB, writeCount, keyCount, packSize int) (packs []editedPack) {
	t.Helper()
	var builder pack.Builder
	var edits, wholeEdits [][]pack.Edit
	values := make(map[block.Version][]byte)
	spec := history.Spec{Shape: history.Fleet, Workload: history.Orders, WriteCount: writeCount, KeyCount: keyCount, Seed: 7}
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
		built, err := builder.Build()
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
	header := encoder.AppendCompactHeader(nil, p.Pack, compact, isHeld)
	received, err := receivePack(decoder, header, compact.Payload)
	if err == nil && (!slices.Equal(received.Table, p.Table) || !bytes.Equal(received.Payload, p.Payload) || !bytes.Equal(received.Links, p.Links)) {
		err = errors.New("the received pack differs")
	}
	return len(header) + len(compact.Payload), err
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
		size, err := sendCompact(encoder, decoder, p, dictionary, dictionary != nil && slices.Contains(dictionaries.ListIDs(), dictionary.ID))
		if err != nil {
			t.Fatalf("pack %d: %v", index, err)
		}
		if index > trainingCount && size > len(p.Payload)/2 {
			t.Errorf("pack %d takes %d bytes, expected under half of %d", index, size, len(p.Payload))
		}
	}
}

func TestStreamGoesOnAfterAWrongBase(t *testing.T) {
	packs := generateEditedPacks(t, 400, 50, 100)
	for name, damage := range map[string]func(base *pack.Base){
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
			damage(&base)
			bases[ref] = base
		}
		if _, err := sendCompact(encoder, decoder, packs[1], nil, false); !errors.Is(err, pack.ErrMissingBase) {
			t.Errorf("wrong %s: error %v, expected ErrMissingBase", name, err)
		}
		encoder.Forget()
		for _, p := range packs[1:] {
			if received, err := receivePack(decoder, encoder.AppendHeader(nil, p.Pack), p.Payload); err != nil || !slices.Equal(received.Table, p.Table) {
				t.Errorf("wrong %s: a later pack differs, with error %v", name, err)
			}
		}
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

func FuzzCompactPack(f *testing.F) {
	packs := generateEditedPacks(f, 16, 2, 16)
	for _, dictionary := range []*pack.Dictionary{nil, pack.TrainDictionary([]*pack.Edited{packs[0].edited})} {
		compact := packs[0].edited.Encode(dictionary)
		f.Add(new(pack.StreamEncoder).AppendCompactHeader(nil, packs[0].Pack, compact, false), compact.Payload)
	}
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		received, err := receivePack(&pack.StreamDecoder{Bases: baseMap{}}, header, payload)
		if err != nil && !errors.Is(err, codec.ErrMalformed) && !errors.Is(err, pack.ErrMissingBase) {
			t.Errorf("error %v, expected ErrMalformed or ErrMissingBase", err)
		}
		if err == nil && received.RawSize() > pack.MaxRawBytes {
			t.Errorf("the pack has %d bytes", received.RawSize())
		}
	})
}

// BenchmarkCompact reports what bases and a dictionary gain, alone and together, without the stream header.
func BenchmarkCompact(b *testing.B) {
	const packSize, trainingCount, packCount = 75, 40, 100
	packs := generateEditedPacks(b, 75_000, 50_000, packSize)
	training, packs := packs[len(packs)-packCount-trainingCount:][:trainingCount], packs[len(packs)-packCount:]
	run := func(name string, getSize func(editedPack) int) {
		b.Run(name, func(b *testing.B) {
			size := 0
			for index := range b.N {
				size += getSize(packs[index%packCount])
			}
			b.ReportMetric(float64(size)/float64(b.N*packSize), "B/write")
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*packSize), "us/write")
		})
	}
	run("stored", func(p editedPack) int { return len(p.Payload) + len(p.Links) })
	for name, getForm := range map[string]func(editedPack) *pack.Edited{
		"whole": func(p editedPack) *pack.Edited { return p.whole }, "edited": func(p editedPack) *pack.Edited { return p.edited },
	} {
		var samples []*pack.Edited
		for _, p := range training {
			samples = append(samples, getForm(p))
		}
		dictionary := pack.TrainDictionary(samples)
		run(name, func(p editedPack) int { return len(getForm(p).Encode(nil).Payload) })
		run(name+"+dictionary", func(p editedPack) int { return len(getForm(p).Encode(dictionary).Payload) })
	}
}
