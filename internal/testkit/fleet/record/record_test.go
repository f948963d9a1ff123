package record

import (
	"encoding/json"
	"testing"
)

func TestReadReturnsFlushedEventsOfAnUnclosedSegment(t *testing.T) {
	directory := t.TempDir()
	writer, err := NewWriter(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	const eventCount = 5000
	for index := range eventCount {
		writer.Append(Event{Kind: KindPhase, Count: uint64(index)})
	}
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	writer.Append(Event{Kind: KindFaultsEnded})

	events, err := Read(directory)
	if err != nil || len(events) != eventCount {
		t.Fatalf("Read returned %d events and error %v, expected %d events", len(events), err, eventCount)
	}
	for index, event := range events {
		if event.Count != uint64(index) {
			t.Fatalf("event %d has Count %d", index, event.Count)
		}
	}
}

func TestDecodeWriteIDDetectsEveryChangedByte(t *testing.T) {
	value := EncodeValue("key", "w7", []byte(`{"status":"open"}`))
	if writeID := DecodeWriteID("key", value); writeID != "w7" || !json.Valid(value) {
		t.Fatalf("value %s has write ID %q, expected valid JSON with w7", value, writeID)
	}
	if writeID := DecodeWriteID("other key", value); writeID != CorruptWriteID {
		t.Errorf("a value under another key has write ID %q", writeID)
	}
	for index := range value {
		value[index] ^= 1
		if writeID := DecodeWriteID("key", value); writeID != CorruptWriteID {
			t.Errorf("a change of byte %d gives write ID %q", index, writeID)
		}
		value[index] ^= 1
		if writeID := DecodeWriteID("key", value[:index]); writeID != CorruptWriteID {
			t.Errorf("truncation to %d bytes gives write ID %q", index, writeID)
		}
	}
}
