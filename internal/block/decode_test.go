package block

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/codec"
)

func encodeBlock(t testing.TB, b *Block, parents []Hash) []byte {
	t.Helper()
	canonical, err := new(Encoder).Encode(b, parents, listIndexes(len(parents)))
	if err != nil {
		t.Fatal(err)
	}
	return canonical
}

func listCanonicalExamples(t testing.TB) [][]byte {
	parents := makeHashes(rand.New(rand.NewPCG(1, 0)), 30)
	return [][]byte{
		encodeBlock(t, &Block{Time: 1, Author: []byte("founder")}, nil),
		encodeBlock(t, &Block{}, parents),
		encodeBlock(t, &Block{Time: 1 << 40, Author: []byte("é"), Operations: []Operation{
			{Key: []byte("deleted"), Deleted: true, Supersedes: []Version{{1, 2}, {3, 4}}},
			{Key: []byte("empty")},
			{Key: []byte("long"), Value: make([]byte, 300)},
		}}, parents[:2]),
		encodeBlock(t, &Block{Dot: Dot{1, 1}}, parents[:2]),
		encodeBlock(t, makeExampleWrite(), parents[:1]),
	}
}

func TestDecodeAcceptsCanonicalBytesOnly(t *testing.T) {
	examples := listCanonicalExamples(t)
	join, firstLink := examples[1], bytes.Index(examples[1], []byte(linkPrefix))
	invalid := map[string][]byte{
		"trailing byte":    append(slices.Clone(join), 0),
		"long integer":     bytes.Replace(join, []byte("format\x01"), []byte("format\x18\x01"), 1),
		"newer format":     bytes.Replace(join, []byte("format\x01"), []byte("format\x03"), 1),
		"unsorted parents": slices.Concat(join[:firstLink], join[firstLink+linkBytes:], join[firstLink:firstLink+linkBytes]),
		"unsorted keys":    bytes.Replace(examples[2], []byte("empty"), []byte("aaaaa"), 1),
	}
	for _, canonical := range examples {
		b, parents, err := Decode(canonical)
		if err != nil || !bytes.Equal(encodeBlock(t, b, parents), canonical) {
			t.Fatalf("%x changes in a round trip, with error %v", canonical, err)
		}
		for size := range canonical {
			if _, _, err := Decode(canonical[:size]); !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("Decode of %d of %d bytes = %v, expected ErrMalformed", size, len(canonical), err)
			}
		}
	}
	for name, encoded := range invalid {
		if _, _, err := Decode(encoded); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: Decode = %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, canonical := range listCanonicalExamples(f) {
		f.Add(canonical)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		b, parents, err := Decode(encoded)
		if err == nil && (b.Validate() != nil || !bytes.Equal(encodeBlock(t, b, parents), encoded)) || err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("Decode = %+v, %v", b, err)
		}
	})
}
