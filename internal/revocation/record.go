package revocation

import (
	"encoding/binary"
	"fmt"

	"github.com/norvane/dagkv/internal/codec"
)

// record is the content of the control file: fleetID, the counted lists foreign and previousNames, and then own up to the end,
// so that a new revocation is an append. Each item has a varint length.
type record struct {
	// fleetID is the fingerprint of the CA that has signed own.
	fleetID       string
	own, foreign  [][]byte
	previousNames []string
}

func (r record) encode() []byte {
	data := appendList(appendList(codec.AppendBytes(nil, []byte(r.fleetID)), r.foreign), r.previousNames)
	for _, raw := range r.own {
		data = codec.AppendBytes(data, raw)
	}
	return data
}

func appendList[T string | []byte](data []byte, items []T) []byte {
	data = binary.AppendUvarint(data, uint64(len(items)))
	for _, item := range items {
		data = codec.AppendBytes(data, []byte(item))
	}
	return data
}

// decodeRecord returns the zero record for empty data.
func decodeRecord(data []byte) (record, error) {
	if len(data) == 0 {
		return record{}, nil
	}
	reader := codec.NewReader(data)
	r := record{fleetID: string(reader.Bytes()), foreign: readList[[]byte](reader), previousNames: readList[string](reader)}
	for reader.Len() > 0 && reader.Err() == nil {
		r.own = append(r.own, reader.Bytes())
	}
	if err := reader.Finish(); err != nil {
		return record{}, fmt.Errorf("record of %d bytes: %w", len(data), err)
	}
	return r, nil
}

func readList[T string | []byte](reader *codec.Reader) []T {
	items := make([]T, reader.Count(reader.Len()))
	for index := range items {
		items[index] = T(reader.Bytes())
	}
	return items
}
