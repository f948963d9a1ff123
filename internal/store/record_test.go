package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"testing"
)

func makeTestRecord(t testing.TB) []byte {
	built := buildPack(t, generateHistory(t, rand.New(rand.NewPCG(3, 0)), 12).blocks[5:])
	record, _ := encodeRecord(nil, &commit{
		merged:    &LogPack{Pack: built, First: 5, ExternalPositions: make([]uint64, built.ExternalCount)},
		mutations: []mutation{{keyStaging, []byte{1, 2, 3}}, {"azname", nil}, {"azempty", present}},
	}, 0, 0)
	return record
}

func TestEveryDamagedOrMissingByteOfARecordIsDetected(t *testing.T) {
	t.Parallel()
	record := makeTestRecord(t)
	isValid := func(data []byte, offset int64) bool {
		_, _, err := readCommit(bytes.NewReader(data), offset, int64(len(data)))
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
func FuzzReadCommit(f *testing.F) {
	record := makeTestRecord(f)
	headerEnd := recordPrefix(record).getHeaderEnd()
	f.Add(record[recordPrefixBytes:headerEnd], record[headerEnd:])
	f.Add([]byte{0, 1, 0, 1, 0}, []byte{})
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		var record []byte
		for _, field := range []uint32{recordMagic, 0, uint32(len(header)), uint32(len(payload)), crc32.Checksum(payload, castagnoli), 0} {
			record = binary.LittleEndian.AppendUint32(record, field)
		}
		record = append(record, header...)
		binary.LittleEndian.PutUint32(record[4:], crc32.Checksum(record[8:], castagnoli))
		record = append(record, payload...)
		c, _, err := readCommit(bytes.NewReader(record), 0, int64(len(record)))
		if err != nil {
			if !isDamage(err) {
				t.Fatalf("error %v does not count as damage", err)
			}
			return
		}
		applyCommit(newFrontier(), newMemtable(0, 0), c, location{})
		encoded, _ := encodeRecord(nil, c, 0, 0)
		if again, _, err := readCommit(bytes.NewReader(encoded), 0, int64(len(encoded))); err != nil || !reflect.DeepEqual(again, c) {
			t.Fatalf("the commit changes in a round trip, with error %v", err)
		}
	})
}
