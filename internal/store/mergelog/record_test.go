package mergelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"reflect"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

func makeTestRecord(t testing.TB) []byte {
	var builder pack.Builder
	parents := []block.Link{{Hash: block.Hash{1}}}
	for i := range 7 {
		content := &block.Block{Dot: block.Dot{Writer: 1, Sequence: uint64(1 + i)}, Time: uint64(2 + i), Author: []byte("writer"), Operations: []block.Operation{{Key: fmt.Append(nil, "key", i), Value: []byte("value")}}}
		hash, err := new(block.Encoder).HashWithParents(content, parents)
		if err != nil {
			t.Fatal(err)
		}
		builder.Add(hash, parents, content)
		parents = []block.Link{{Hash: hash, Dot: content.Dot}}
	}
	built, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	encoded := encodeRecord(nil, &Record{
		Merged:    &Pack{Pack: built, First: 5, ExternalPositions: make([]uint64, built.ExternalCount)},
		Mutations: []Mutation{{"as", []byte{1, 2, 3}}, {"azname", nil}, {"azempty", []byte{}}},
	}, 0, 0)
	return encoded
}

func readRecord(file io.ReaderAt, offset, limit int64) (*Record, error) {
	found, err := readFrame(file, offset, limit)
	if err != nil {
		return nil, err
	}
	return decodeForMerge(found)
}

func TestEveryDamagedOrMissingByteOfARecordIsDetected(t *testing.T) {
	t.Parallel()
	record := makeTestRecord(t)
	isValid := func(data []byte, offset int64) bool {
		_, err := readRecord(bytes.NewReader(data), offset, int64(len(data)))
		return !isDamage(err)
	}
	if !isValid(record, 0) || isValid(append([]byte{0}, record...), 1) {
		t.Fatal("the record must be valid at its own offset only")
	}
	for i := range record {
		damaged := bytes.Clone(record)
		damaged[i] ^= 1 << (i % 8)
		if isValid(damaged, 0) || isValid(record[:i], 0) {
			t.Fatalf("damage at byte %d of %d went unnoticed", i, len(record))
		}
	}
}

// The fuzzer cannot guess checksums, so they are set for it.
func FuzzReadRecord(f *testing.F) {
	record := makeTestRecord(f)
	headerEnd := frame(record).getHeaderEnd()
	f.Add(record[framePrefixBytes:headerEnd], record[headerEnd:])
	f.Add([]byte{0, 1, 0, 1, 0}, []byte{})
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		var record []byte
		for _, field := range []uint32{frameMagic, 0, uint32(len(header)), uint32(len(payload)), crc32.Checksum(payload, castagnoli), 0} {
			record = binary.LittleEndian.AppendUint32(record, field)
		}
		record = append(record, header...)
		binary.LittleEndian.PutUint32(record[4:], crc32.Checksum(record[8:], castagnoli))
		record = append(record, payload...)
		c, err := readRecord(bytes.NewReader(record), 0, int64(len(record)))
		if err != nil {
			if !isDamage(err) {
				t.Fatalf("error %v does not count as damage", err)
			}
			return
		}
		encoded := encodeRecord(nil, c, 0, 0)
		if again, err := readRecord(bytes.NewReader(encoded), 0, int64(len(encoded))); err != nil || !reflect.DeepEqual(again, c) {
			t.Fatalf("the record changes in a round trip, with error %v", err)
		}
	})
}
