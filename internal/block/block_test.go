package block

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func makeHashes(random *rand.Rand, count int) []Hash {
	hashes := make([]Hash, count)
	for i := range hashes {
		for j := range hashes[i] {
			hashes[i][j] = byte(random.Uint32())
		}
	}
	return hashes
}

func listLinks(hashes []Hash) (links []Link) {
	for _, hash := range hashes {
		links = append(links, Link{Hash: hash})
	}
	return links
}

func listIndexes(count int) []uint16 {
	indexes := make([]uint16, count)
	for i := range indexes {
		indexes[i] = uint16(i)
	}
	return indexes
}

// The expected bytes and CIDs come from go-ipld-prime's DAG-CBOR encoder. They must never change.
func TestCanonicalBytesAndCID(t *testing.T) {
	parents := []Hash{Hash(bytes.Repeat([]byte{0xbb}, 32)), Hash(bytes.Repeat([]byte{0xaa}, 32))}
	for _, test := range []struct {
		name          string
		block         Block
		hexBytes, cid string
	}{
		{"join", Block{}, "a266666f726d61740167706172656e747382d82a58250001711220aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa" +
			"aaaaaaaad82a58250001711220bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb", "bafyreifkcnmc4qextuctvzxnn6j523sijzr7b77t4xj2erewkb6cmlrqui"},
		{"write", Block{Time: 1772431200000, Author: []byte("tablet-1"), Operations: []Operation{
			{Key: []byte("a"), Value: bytes.Repeat([]byte("v"), 24), Supersedes: []Version{{5, 6}}},
			{Key: []byte("b"), Deleted: true},
			{Key: []byte("é")},
		}}, "a56474696d651b0000019cad21cf0066617574686f72687461626c65742d3166666f726d61740167706172656e747382d82a5825000171" +
			"1220aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaad82a58250001711220bbbbbbbbbbbbbbbbbbbbbbbb" +
			"bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb6a6f7065726174696f6e7383a3636b657961616576616c756558187676767676767676" +
			"767676767676767676767676767676766a73757065727365646573815000000000000000050000000000000006a3636b65796162657661" +
			"6c7565f66a7375706572736564657380a3636b657962c3a96576616c7565406a7375706572736564657380", "bafyreihhzve3pc5fuchkuqg25twgw2yyjoe3w66nrrpq4eommp5jl7vtmy"},
	} {
		var encoder Encoder
		canonical, err := encoder.Encode(&test.block, parents, listIndexes(2))
		if err != nil || hex.EncodeToString(canonical) != test.hexBytes {
			t.Errorf("%s encodes as %x (%v), expected %s", test.name, canonical, err, test.hexBytes)
		}
		hash, err := encoder.HashWithParents(&test.block, listLinks(parents))
		if err != nil || hash.String() != test.cid {
			t.Errorf("%s has CID %s (%v), expected %s", test.name, hash, err, test.cid)
		}
		if parsed, err := ParseHash(test.cid); err != nil || parsed != hash {
			t.Errorf("%s parses as %s (%v)", test.cid, parsed, err)
		}
	}
}

func TestParentsAreSorted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var encoder Encoder
	for count := range MaxParents + 1 {
		hashes := makeHashes(random, count)
		// Shared prefixes reach the comparison of whole hashes.
		for i := 1; i < count; i += 3 {
			copy(hashes[i][:random.IntN(24)], hashes[i-1][:])
		}
		canonical, err := encoder.Encode(&Block{}, hashes, listIndexes(count))
		var expected []byte
		for _, hash := range slices.SortedFunc(slices.Values(hashes), CompareHashes) {
			expected = append(append(expected, linkPrefix...), hash[:]...)
		}
		if err != nil || !bytes.HasSuffix(canonical, expected) {
			t.Fatalf("%d parents are not in hash order (%v)", count, err)
		}
	}
}

func TestInvalidParentsAreRefused(t *testing.T) {
	hashes := makeHashes(rand.New(rand.NewPCG(1, 2)), MaxParents+1)
	for name, parents := range map[string][]Hash{"too many": hashes, "repeated": {hashes[0], hashes[1], hashes[0]}} {
		if _, err := new(Encoder).HashWithParents(&Block{}, listLinks(parents)); err == nil {
			t.Errorf("%s parents were accepted", name)
		}
	}
}

func makeOperations(count, valueBytes int) []Operation {
	operations, value := make([]Operation, count), make([]byte, valueBytes)
	for i := range operations {
		operations[i] = Operation{Key: fmt.Appendf(nil, "%08d", i), Value: value}
	}
	return operations
}

func TestValidate(t *testing.T) {
	makeBlock := func(operations ...Operation) Block { return Block{Time: MaxTime, Operations: operations} }
	key, versions := []byte("k"), make([]Version, MaxSupersedes+1)
	for i := range versions {
		versions[i].Time = uint64(i)
	}
	for i, test := range []struct {
		block         Block
		expectedError string
	}{
		{Block{}, ""},
		{makeBlock(Operation{Key: bytes.Repeat(key, MaxKeyBytes), Value: make([]byte, MaxValueBytes), Supersedes: versions[1:]}), ""},
		{makeBlock(makeOperations(MaxOperations, 0)...), ""},
		{makeBlock(makeOperations(4, MaxValueBytes-8)...), ""},
		{makeBlock(makeOperations(4, MaxValueBytes-7)...), "bytes, limit"},
		{makeBlock(makeOperations(MaxOperations+1, 0)...), "operations, limit"},
		{makeBlock(makeOperations(1, MaxValueBytes+1)...), "value has"},
		{Block{Time: MaxTime + 1}, "block time"},
		{Block{Author: []byte{0xff}}, "author"},
		{Block{Author: bytes.Repeat(key, MaxAuthorBytes+1)}, "author"},
		{makeBlock(Operation{}), "key is not"},
		{makeBlock(Operation{Key: []byte{0xc3}}), "key is not"},
		{makeBlock(Operation{Key: bytes.Repeat(key, MaxKeyBytes+1)}), "key is not"},
		{makeBlock(Operation{Key: key}, Operation{Key: key}), "repeated"},
		{makeBlock(Operation{Key: key}, Operation{Key: []byte("a")}), "out of order"},
		{makeBlock(Operation{Key: key, Value: key, Deleted: true}), "tombstone"},
		{Block{Time: 7, Operations: []Operation{{Key: key, Supersedes: []Version{{7, 0}}}}}, "not older"},
		{makeBlock(Operation{Key: key, Supersedes: []Version{{MaxTime + 1, 0}}}), "not older"},
		{makeBlock(Operation{Key: key, Supersedes: []Version{{1, 1}, {1, 1}}}), "out of order"},
		{makeBlock(Operation{Key: key, Supersedes: versions}), "versions, limit"},
	} {
		if err := test.block.Validate(); (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("case %d: error is %v, expected %q", i, err, test.expectedError)
		}
	}
}

func TestVersionEncodingsKeepTheOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	for range 1000 {
		a, b := Version{random.Uint64N(3) << 30, random.Uint64()}, Version{random.Uint64N(3) << 30, random.Uint64()}
		if order := a.Compare(b); bytes.Compare(a.Append(nil), b.Append(nil)) != order ||
			strings.Compare(a.String(), b.String()) != order || DecodeVersion(a.Append(nil)) != a {
			t.Fatalf("the encodings of %v and %v disagree with Compare", a, b)
		}
	}
}

func TestParseHashRefusesOtherCIDs(t *testing.T) {
	for _, text := range []string{"", "bafy", "QmYwAPJzv5CZsnA625s3Xf2nemtYgPpHdWEz79ojWnPbdG"} {
		if _, err := ParseHash(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

// BenchmarkHash compares the whole of Hash with its lower bound, SHA-256 over as many bytes.
func BenchmarkHash(b *testing.B) {
	content := Block{Time: 1 << 40, Author: []byte("tablet-0001"), Operations: []Operation{{Key: make([]byte, 29), Value: make([]byte, 322)}}}
	table, indexes := makeHashes(rand.New(rand.NewPCG(1, 4)), 4096), listIndexes(4096)
	for _, parentCount := range []int{1, 40} {
		var encoder Encoder
		b.Run(fmt.Sprint(parentCount, "-parents/Hash"), func(b *testing.B) {
			for i := 0; b.Loop(); i += parentCount + 1 {
				if _, err := encoder.Hash(&content, table, indexes[i%4000:][:parentCount]); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint(parentCount, "-parents/SHA-256"), func(b *testing.B) {
			canonical, _ := encoder.Encode(&content, table, indexes[:parentCount])
			for b.Loop() {
				sha256.Sum256(canonical)
			}
		})
	}
}
