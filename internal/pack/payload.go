package pack

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// The payload is three sections and one raw field:
//
//	numbers   varint columns, each with its size; see the column constants
//	names     authors, then keys
//	values    values
//	prefixes  hash prefixes of superseded versions, which do not compress
//
// Merging and replay read all but the values.
const (
	columnTime            = iota // per block: difference to the previous block
	columnAuthorSize             // per block: 0 repeats the previous author, else size + 1
	columnOperationCount         // per block
	columnKeySize                // per operation
	columnValueSize              // per operation: 0 is a tombstone, else size + 1
	columnSupersedesCount        // per operation
	columnSupersededAge          // per superseded version: the operation's time minus its time
	// The columns from here on are omitted if all the rest are empty. Per operation with its own time: its index in the pack, and that time.
	columnOperationTime
	columnPurgeGap // per purge: the number of other operations since the previous one
	columnProof    // per block with a proof: its index in the pack, and the proof
	columnOrigin   // per carrier: its index in the pack, and its origin
	columnCount
)

// columns is an uncompressed payload under construction.
type columns struct {
	numbers                              [columnCount][]byte
	authors, keys, values, prefixes      []byte
	blockCount, operationCount, purgeEnd int
	lastTime                             uint64
	lastAuthor                           []byte
}

func (c *columns) appendNumber(column, value int) {
	c.numbers[column] = binary.AppendUvarint(c.numbers[column], uint64(value))
}

func (c *columns) appendBlock(b *block.Block) {
	c.numbers[columnTime] = binary.AppendVarint(c.numbers[columnTime], int64(b.Time-c.lastTime))
	c.lastTime = b.Time
	if string(b.Author) == string(c.lastAuthor) {
		c.appendNumber(columnAuthorSize, 0)
	} else {
		c.appendNumber(columnAuthorSize, len(b.Author)+1)
		c.authors = append(c.authors, b.Author...)
		c.lastAuthor = c.authors[len(c.authors)-len(b.Author):]
	}
	if len(b.Proof) > 0 {
		c.numbers[columnProof] = codec.AppendBytes(codec.AppendUints(c.numbers[columnProof], uint64(c.blockCount)), b.Proof)
	}
	if b.IsCarrier() {
		c.numbers[columnOrigin] = b.Origin.Append(codec.AppendUints(c.numbers[columnOrigin], uint64(c.blockCount)))
	}
	c.blockCount++
	c.appendNumber(columnOperationCount, len(b.Operations))
	for i := range b.Operations {
		operation := &b.Operations[i]
		c.appendNumber(columnKeySize, len(operation.Key))
		c.keys = append(c.keys, operation.Key...)
		if operation.Deleted {
			c.appendNumber(columnValueSize, 0)
		} else {
			c.appendNumber(columnValueSize, len(operation.Value)+1)
			if cap(c.values)-len(c.values) < len(operation.Value) {
				c.values = slices.Grow(c.values, len(c.values)+len(operation.Value)) // append grows by only a quarter.
			}
			c.values = append(c.values, operation.Value...)
		}
		if operation.Time != 0 {
			c.numbers[columnOperationTime] = codec.AppendUints(c.numbers[columnOperationTime], uint64(c.operationCount), operation.Time)
		}
		if operation.Purged {
			c.appendNumber(columnPurgeGap, c.operationCount-c.purgeEnd)
			c.purgeEnd = c.operationCount + 1
		}
		c.operationCount++
		c.appendSupersedes(b, operation)
	}
}

func (c *columns) appendSupersedes(b *block.Block, operation *block.Operation) {
	c.appendNumber(columnSupersedesCount, len(operation.Supersedes))
	for _, version := range operation.Supersedes {
		c.numbers[columnSupersededAge] = binary.AppendUvarint(c.numbers[columnSupersededAge], max(b.Time, operation.Time)-version.Time)
		c.prefixes = binary.BigEndian.AppendUint64(c.prefixes, version.HashPrefix)
	}
}

// encodeSupersedes replaces the payload by one with the superseded versions of p.Blocks. Names and values stay compressed as they are.
func (p *Pack) encodeSupersedes() error {
	var c columns
	for index := range p.Blocks {
		for i := range p.Blocks[index].Operations {
			c.appendSupersedes(&p.Blocks[index], &p.Blocks[index].Operations[i])
		}
	}
	s, _ := p.splitPayload() // DecodeKeys has checked the framing.
	previous, err := s.numbers.decompress()
	reader := codec.NewReader(previous)
	numbers := codec.AppendUints(nil, reader.Uint(), reader.Uint())
	for i := 0; i < columnCount && reader.Len() > 0; i++ {
		column := reader.Bytes()
		if i == columnSupersedesCount || i == columnSupersededAge {
			column = c.numbers[i]
		}
		numbers = codec.AppendBytes(numbers, column)
	}
	p.Payload = codec.AppendBytes(s.values.append(s.names.append(appendSection(nil, numbers))), c.prefixes)
	if _, sizeError := p.splitPayload(); sizeError != nil {
		return sizeError
	}
	return err
}

// encodeInto sets the payload and the decoded blocks of p, which takes over the buffers of c.
func (c *columns) encodeInto(p *Pack, appendSection func(buffer, raw []byte) []byte) error {
	numbers := codec.AppendUints(nil, uint64(c.operationCount), uint64(len(c.authors)))
	for i, column := range c.numbers {
		if i < columnOperationTime || slices.ContainsFunc(c.numbers[i:], func(rest []byte) bool { return len(rest) > 0 }) {
			numbers = codec.AppendBytes(numbers, column)
		}
	}
	names := append(c.authors, c.keys...) //nolint:gocritic // c is not used again.
	p.Payload = codec.AppendBytes(appendSection(appendSection(appendSection(nil, numbers), names), c.values), c.prefixes)
	if err := p.parseKeys(numbers, names, c.prefixes); err != nil {
		return err
	}
	return p.parseValues(c.values)
}

type payloadSections struct {
	numbers, names, values section
	prefixes               []byte
}

func (p *Pack) splitPayload() (payloadSections, error) {
	reader := codec.NewReader(p.Payload)
	var s payloadSections
	s.numbers = readSection(reader, MaxRawBytes)
	s.names = readSection(reader, MaxRawBytes-s.numbers.rawSize)
	s.values = readSection(reader, MaxRawBytes-s.numbers.rawSize-s.names.rawSize)
	s.prefixes = reader.Bytes()
	return s, reader.Finish()
}

// RawSize returns the uncompressed size of the payload, without decoding it. It is 0 for a compact payload, and for a malformed one, which fails in DecodeKeys.
func (p *Pack) RawSize() int {
	s, err := p.splitPayload()
	if err != nil {
		return 0
	}
	return s.numbers.rawSize + s.names.rawSize + s.values.rawSize + len(s.prefixes)
}

// DecodeKeys decodes the blocks except for their values.
func (p *Pack) DecodeKeys() error {
	if p.Blocks != nil {
		return nil
	}
	s, err := p.splitPayload()
	if err != nil {
		return err
	}
	numbers, err := s.numbers.decompress()
	if err != nil {
		return err
	}
	names, err := s.names.decompress()
	if err != nil {
		return err
	}
	return p.parseKeys(numbers, names, s.prefixes)
}

func (p *Pack) parseKeys(numbers, names, prefixes []byte) error {
	header, keys := codec.NewReader(numbers), codec.NewReader(names)
	operations := make([]block.Operation, header.Count(MaxOperations))
	authors := codec.NewReader(keys.Next(header.Count(len(names))))
	var column [columnCount]codec.Reader
	for i := range column {
		if i < columnOperationTime || header.Len() > 0 {
			column[i] = *codec.NewReader(header.Bytes())
		}
	}
	for times := &column[columnOperationTime]; times.Len() > 0; {
		if index, time := times.Count(len(operations)-1), times.Uint(); times.Err() == nil {
			operations[index].Time = time
		}
	}
	for gaps, rest := &column[columnPurgeGap], operations; gaps.Len() > 0; {
		if gap := gaps.Count(len(rest)); gap < len(rest) {
			rest[gap].Purged, rest = true, rest[gap+1:]
		} else {
			gaps.Failf("a purge follows the last of %d operations", len(operations))
		}
	}
	if len(prefixes)%8 != 0 || len(prefixes)/8 > block.MaxSupersedes {
		header.Failf("superseded versions take %d bytes", len(prefixes))
		return header.Err()
	}
	versions := make([]block.Version, len(prefixes)/8)
	blocks, valueSizes := make([]block.Block, p.Len()), make([]uint32, 0, len(operations))
	for proofs := &column[columnProof]; proofs.Len() > 0; {
		if index, proof := proofs.Count(len(blocks)), proofs.Bytes(); index < len(blocks) {
			blocks[index].Proof = proof
		} else {
			proofs.Failf("a proof follows the last of %d blocks", len(blocks))
		}
	}
	for origins := &column[columnOrigin]; origins.Len() > 0; {
		var origin [block.OriginBytes]byte
		index := origins.Count(len(blocks) - 1)
		if origins.Fill(origin[:]); origins.Err() == nil {
			blocks[index].Origin = block.DecodeOrigin(&origin)
		}
	}
	var previous block.Block
	for index := range blocks {
		b := &blocks[index]
		b.Dot = p.Dots[p.ExternalCount+index]
		b.Time, b.Author = previous.Time+uint64(column[columnTime].Int()), previous.Author
		if size := column[columnAuthorSize].Count(block.MaxAuthorBytes + 1); size > 0 {
			b.Author = authors.Next(size - 1)
		}
		count := column[columnOperationCount].Count(len(operations))
		b.Operations, operations = operations[:count:count], operations[count:]
		for i := range b.Operations {
			operation := &b.Operations[i]
			operation.Key = keys.Next(column[columnKeySize].Count(block.MaxKeyBytes))
			size := column[columnValueSize].Count(block.MaxValueBytes + 1)
			operation.Deleted = size == 0
			valueSizes = append(valueSizes, uint32(max(size-1, 0)))
			count := column[columnSupersedesCount].Count(len(versions))
			operation.Supersedes, versions = versions[:count:count], versions[count:]
			for j := range operation.Supersedes {
				operation.Supersedes[j] = block.Version{
					Time:       max(b.Time, operation.Time) - column[columnSupersededAge].Uint(),
					HashPrefix: binary.BigEndian.Uint64(prefixes),
				}
				prefixes = prefixes[8:]
			}
		}
		previous = *b
	}
	if len(operations)+len(versions) > 0 {
		header.Failf("%d operations and %d versions belong to no block", len(operations), len(versions))
	}
	err := errors.Join(header.Finish(), keys.Finish(), authors.Finish())
	for i := range column {
		err = errors.Join(err, column[i].Finish())
	}
	if err == nil {
		p.Blocks, p.valueSizes = blocks, valueSizes
	}
	return err
}

// DecodeValues decodes the blocks completely.
func (p *Pack) DecodeValues() error { return p.decodeValuesInto(nil) }

func (p *Pack) decodeValuesInto(buffer []byte) error {
	if p.hasValues {
		return nil
	}
	if err := p.DecodeKeys(); err != nil {
		return err
	}
	s, _ := p.splitPayload() // DecodeKeys has checked the framing.
	values, err := s.values.decompressInto(buffer)
	if err != nil {
		return err
	}
	return p.parseValues(values)
}

func (p *Pack) parseValues(values []byte) error {
	reader, sizes := codec.NewReader(values), p.valueSizes
	for index := range p.Blocks {
		operations := p.Blocks[index].Operations
		for i := range operations {
			operations[i].Value = reader.Next(int(sizes[i]))
		}
		sizes = sizes[len(operations):]
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	p.hasValues = true
	return nil
}
