package mergelog

import (
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

// The origin byte of a record with a pack.
const (
	originRemote = iota
	// The store formats without a journal wrote these two.
	originEarlierLocal
	originSalvaged
	originLocal
)

func (r *Record) getOrigin() uint64 {
	if r.PrecedesJournal {
		return originEarlierLocal
	}
	if r.IsLocal {
		return originLocal
	}
	return originRemote
}

// encodeRecord returns the encoding of record for the given file offset.
func encodeRecord(buffer []byte, record *Record, offset, syncedOffset int64) frame {
	encoded := codec.AppendBool(append(buffer[:0], make([]byte, framePrefixBytes)...), record.Merged != nil)
	var payload []byte
	if record.Merged != nil {
		payload = record.Merged.Payload
		encoded = record.Merged.AppendHeader(codec.AppendUints(encoded, record.getOrigin(), record.Merged.First))
		for _, position := range record.Merged.ExternalPositions {
			encoded = codec.AppendUints(encoded, record.Merged.First-position)
		}
	}
	encoded = codec.AppendUints(encoded, uint64(len(record.Mutations)))
	for _, change := range record.Mutations {
		encoded = codec.AppendBytes(encoded, []byte(change.Key))
		encoded = codec.AppendBytes(codec.AppendBool(encoded, change.Value != nil), change.Value)
	}
	return finishFrame(encoded, payload, offset, syncedOffset)
}

// decodeRecord decodes a checked frame. The result aliases encoded.
func decodeRecord(encoded frame) (*Record, error) {
	headerEnd, payload := encoded.getHeaderEnd(), encoded.getPayload()
	if headerEnd == framePrefixBytes || encoded.getKind() != kindRecord {
		return nil, fmt.Errorf("%w: the frame is not a record", codec.ErrMalformed)
	}
	reader, record := codec.NewReader(encoded[framePrefixBytes:headerEnd]), &Record{}
	if reader.Bool() {
		origin := reader.Uint()
		if origin > originLocal {
			reader.Failf("record origin is %d, expected at most %d", origin, originLocal)
		}
		record.IsLocal, record.PrecedesJournal = origin == originLocal || origin == originEarlierLocal, origin == originEarlierLocal || origin == originSalvaged
		record.Merged = &Pack{First: reader.Uint()}
		record.Merged.Pack = pack.ReadHeader(reader)
		record.Merged.Payload, record.Merged.ExternalPositions = payload, make([]uint64, record.Merged.ExternalCount)
		for i := range record.Merged.ExternalPositions {
			record.Merged.ExternalPositions[i] = record.Merged.First - reader.Uint()
		}
	}
	for range reader.Count(reader.Len()) {
		key, isSet, value := string(reader.Bytes()), reader.Bool(), reader.Bytes()
		if key == "" {
			reader.Failf("mutation has no key")
		}
		if !isSet {
			value = nil
		}
		record.Mutations = append(record.Mutations, Mutation{key, value})
	}
	return record, reader.Finish()
}

// decodeForMerge is decodeRecord, and also decodes the links and keys of the merged pack.
func decodeForMerge(encoded frame) (*Record, error) {
	record, err := decodeRecord(encoded)
	if err == nil && record.Merged != nil {
		err = errors.Join(record.Merged.DecodeLinks(), record.Merged.DecodeKeys())
	}
	return record, err
}

// decodePackAt returns the pack of a checked frame, which must have the log positions of at.
func decodePackAt(encoded frame, at Location) (*Pack, error) {
	record, err := decodeRecord(encoded)
	if err != nil {
		return nil, err
	}
	if record.Merged == nil || record.Merged.Range() != at.Positions {
		return nil, fmt.Errorf("%w: the record holds other blocks", codec.ErrMalformed)
	}
	return record.Merged, nil
}
