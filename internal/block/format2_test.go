package block

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/datamodel"
	"github.com/ipld/go-ipld-prime/fluent/qp"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/node/basicnode"

	"github.com/norvane/dagkv/internal/codec"
)

// encodeWithIPLD follows docs/formats.md with another DAG-CBOR encoder. parents are sorted.
func encodeWithIPLD(t *testing.T, b *Block, parents []Hash) []byte {
	t.Helper()
	listOf := func(count int, getElement func(index int) qp.Assemble) qp.Assemble {
		return qp.List(int64(count), func(list datamodel.ListAssembler) {
			for i := range count {
				qp.ListEntry(list, getElement(i))
			}
		})
	}
	getOperation := func(index int) qp.Assemble {
		return qp.Map(-1, func(fields datamodel.MapAssembler) {
			o, value := &b.Operations[index], qp.Null()
			if !o.Deleted {
				value = qp.Bytes(o.Value)
			}
			qp.MapEntry(fields, "key", qp.String(string(o.Key)))
			qp.MapEntry(fields, "value", value)
			qp.MapEntry(fields, "supersedes", listOf(len(o.Supersedes), func(i int) qp.Assemble { return qp.Bytes(o.Supersedes[i].Append(nil)) }))
			if o.Time != 0 {
				qp.MapEntry(fields, "time", qp.Int(int64(o.Time)))
			}
		})
	}
	node, err := qp.BuildMap(basicnode.Prototype.Any, -1, func(fields datamodel.MapAssembler) {
		qp.MapEntry(fields, "format", qp.Int(Format))
		qp.MapEntry(fields, "writer", qp.Bytes(b.Dot.Append(nil)[:8]))
		qp.MapEntry(fields, "sequence", qp.Int(int64(b.Dot.Sequence)))
		qp.MapEntry(fields, "parents", listOf(len(parents), func(i int) qp.Assemble { return qp.Link(cidlink.Link{Cid: parents[i].CID()}) }))
		if !b.IsJoin() {
			qp.MapEntry(fields, "time", qp.Int(int64(b.Time)))
			qp.MapEntry(fields, "author", qp.String(string(b.Author)))
			qp.MapEntry(fields, "operations", listOf(len(b.Operations), getOperation))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := ipld.Encode(node, dagcbor.Encode)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

var exampleParents = []Hash{Hash(bytes.Repeat([]byte{0xaa}, 32)), Hash(bytes.Repeat([]byte{0xbb}, 32))}

func makeExampleWrite() *Block {
	return &Block{Dot: Dot{0x07a0b1c2d3e4f506, 300}, Time: 1772431200000, Author: []byte("tablet-1"), Operations: []Operation{
		{Key: []byte("a"), Value: []byte("v"), Time: 4070908800001, Supersedes: []Version{{5, 6}, {4070908800000, 7}}},
		{Key: []byte("b"), Deleted: true},
	}}
}

// These bytes and CIDs must never change.
func TestFormat2CanonicalBytesAndCID(t *testing.T) {
	for _, test := range []struct {
		block         *Block
		hexBytes, cid string
	}{
		{&Block{Dot: Dot{1, 1}}, "a466666f726d6174026677726974657248000000000000000167706172656e747382d82a58250001711220aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa" +
			"aaaaaaaaaaaaaaaaaaaaaaaaaaaaaad82a58250001711220bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb68736571" +
			"75656e636501", "bafyreiaan4n7jk73kbjk4xyqghxnzakcc2tlvhneajltml7gx7f3xogzaa"},
		{makeExampleWrite(), "a76474696d651b0000019cad21cf0066617574686f72687461626c65742d3166666f726d617402667772697465724807a0b1c2d3e4f5066770617265" +
			"6e747382d82a58250001711220aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaad82a58250001711220bbbbbbbbbbbb" +
			"bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb6873657175656e636519012c6a6f7065726174696f6e7382a4636b65796161647469" +
			"6d651b000003b3d512ac016576616c756541766a7375706572736564657382500000000000000005000000000000000650000003b3d512ac00000000" +
			"0000000007a3636b657961626576616c7565f66a7375706572736564657380", "bafyreic3lbfc5vfof5ah5ekdzmbj2cwsinqxi4pulgmkrznuallvagy3xu"},
	} {
		canonical := encodeBlock(t, test.block, exampleParents)
		hash, err := new(Encoder).HashWithParents(test.block, listLinks(exampleParents))
		if err != nil || hex.EncodeToString(canonical) != test.hexBytes || hash.String() != test.cid || !bytes.Equal(canonical, encodeWithIPLD(t, test.block, exampleParents)) {
			t.Errorf("block %s encodes as %x with CID %s (%v), expected %s and %s", test.block.Dot, canonical, hash, err, test.hexBytes, test.cid)
		}
	}
}

func TestRandomBlocksEncodeLikeIPLDAndDecode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	drawUpTo := func(limit uint64) uint64 { return 1 + random.Uint64N(limit)>>random.IntN(64) }
	for range 2000 {
		b := &Block{Dot: Dot{Writer(drawUpTo(singleWriterBit - 1)), drawUpTo(MaxSequence)}}
		if random.IntN(10) > 0 {
			b.Time, b.Operations = drawUpTo(MaxTime-1), makeOperations(random.IntN(4), random.IntN(30))
		}
		for i := range b.Operations {
			operation := &b.Operations[i]
			if random.IntN(2) == 0 {
				operation.Time = b.Time + drawUpTo(MaxTime-b.Time)
			}
			operation.Supersedes = []Version{{max(b.Time, operation.Time) - 1, random.Uint64()}}[:random.IntN(2)]
		}
		parents := exampleParents[:random.IntN(3)]
		canonical := encodeBlock(t, b, parents)
		if expected := encodeWithIPLD(t, b, parents); !bytes.Equal(canonical, expected) {
			t.Fatalf("%+v encodes as %x, expected %x", b, canonical, expected)
		}
		if decoded, _, err := Decode(canonical); err != nil || decoded.Dot != b.Dot || !bytes.Equal(encodeBlock(t, decoded, parents), canonical) {
			t.Fatalf("%+v decodes as %+v, %v", b, decoded, err)
		}
	}
}

func TestInvalidDotsAndOperationTimesAreRefused(t *testing.T) {
	for name, change := range map[string]func(b *Block){
		"sequence 0":                   func(b *Block) { b.Dot.Sequence = 0 },
		"sequence above the limit":     func(b *Block) { b.Dot.Sequence = MaxSequence + 1 },
		"single writer":                func(b *Block) { b.Dot.Writer = NewSingleWriter(1) },
		"sequence without a writer":    func(b *Block) { b.Dot.Writer = 0 },
		"operation time in format 1":   func(b *Block) { b.Dot = Dot{} },
		"operation time of the block":  func(b *Block) { b.Operations[1].Time = b.Time },
		"operation time above limit":   func(b *Block) { b.Operations[1].Time = MaxTime + 1 },
		"time of a superseded version": func(b *Block) { b.Operations[0].Time-- },
	} {
		b := makeExampleWrite()
		change(b)
		if _, _, err := Decode(encodeBlock(t, b, exampleParents)); err == nil || b.Validate() == nil {
			t.Errorf("%s: Decode = %v and Validate = %v, expected two errors", name, err, b.Validate())
		}
	}
}

func TestNewWritersSortByHourAndAreValidUnderAnyClock(t *testing.T) {
	var previous Writer
	for _, year := range []int{1900, 1971, 2027, 2099, 9999} {
		now := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		low, high := NewWriter(now, 0), NewWriter(now, 1<<64-1)
		dot := Dot{high, MaxSequence}
		if low <= previous || high-low != 1<<WriterRandomBits-1 || !dot.IsValid() || ReadDot(codec.NewReader(dot.Append(nil))) != dot {
			t.Errorf("the writers of %d are %x to %x, after %x", year, low, high, previous)
		}
		previous = high
	}
}

func TestWriterIndexEqualsAMap(t *testing.T) {
	random, indexes := rand.New(rand.NewPCG(1, 6)), make(map[Writer]int)
	var table WriterIndex
	for range 20_000 {
		writer := Writer(random.Uint64N(1<<random.IntN(14)) << random.IntN(50))
		expected, isKnown := indexes[writer]
		if index, found := table.Find(writer); found != isKnown || found && index != expected {
			t.Fatalf("Find(%x) = %d, %t, expected %d, %t", writer, index, found, expected, isKnown)
		}
		if !isKnown {
			expected, indexes[writer] = len(indexes), len(indexes)
		}
		if index, isNew := table.Add(writer); index != expected || isNew == isKnown || table.Len() != len(indexes) {
			t.Fatalf("Add(%x) = %d, %t, expected %d, %t", writer, index, isNew, expected, !isKnown)
		}
	}
}
