package main

import (
	"bytes"
	"context"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/history"
)

// liveImportBlocks arrive at the relay at once at the peak rate, as from its upstream.
const liveImportBlocks = 10

// appendEntry appends a generated block as a section of a CAR file.
func appendEntry(buffer []byte, entry *history.Entry) ([]byte, error) {
	table, indexes := make([]block.Hash, len(entry.Parents)), make([]uint16, len(entry.Parents))
	for index, parent := range entry.Parents {
		table[index], indexes[index] = parent.Hash, uint16(index)
	}
	canonical, err := new(block.Encoder).Encode(&entry.Block, table, indexes)
	return car.AppendBlock(buffer, entry.Hash, canonical), err
}

// importBlocks gives target the next count blocks of reader.
func importBlocks(ctx context.Context, target *relay, reader *car.Reader, count int) error {
	var blocks []byte
	var roots []block.Hash
	for range count {
		hash, canonical, err := reader.Next()
		if err != nil {
			return err
		}
		blocks, roots = car.AppendBlock(blocks, hash, canonical), []block.Hash{hash}
	}
	_, err := target.client.ImportHistory(ctx, bytes.NewReader(append(car.AppendHeader(nil, roots), blocks...)))
	return err
}
