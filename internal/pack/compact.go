package pack

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/delta"
)

// A compact pack is a stream form of the links and the payload, in which a value is an edit of a version that it
// supersedes. It names that base by its key and a selector alone. The receiver finds the base in its own store, and
// the pack's digest shows whether it was the right one.
const (
	// MaxCompactRawBytes limits the uncompressed payload that a compact pack stands for.
	MaxCompactRawBytes = 2 * TargetBytes
	// DictionaryEditBytes is the amount of edits that a Dictionary should be trained on. They take about 100 KiB on the wire.
	DictionaryEditBytes = 1 << 20
	// maxCompactItemBytes and maxDictionaryItemBytes limit the decoded items, and so a decoder's memory and time.
	maxCompactItemBytes    = 2 * MaxCompactRawBytes
	maxDictionaryItemBytes = 4 * maxCompactItemBytes
	// minItemBytes is what a block and an operation count toward those limits without their texts.
	minItemBytes = 8
	// maxTrainedDictionaryBytes limits the wire form of a Dictionary.
	maxTrainedDictionaryBytes = 256 << 10
	selectorBits              = 16
)

// Selector tells a version from the other recent versions of its key.
type Selector uint16

// GetSelector returns the selector of version.
func GetSelector(version block.Version) Selector { return Selector(version.HashPrefix) }

// Edit is the value of one operation. A tombstone has the zero Edit.
type Edit struct {
	Instructions delta.Edit
	// BaseNumber is 0, or one more than the index of the base in the operation's Supersedes.
	BaseNumber int
}

// Edited is the content of a compact pack.
type Edited struct {
	// links is the uncompressed section.
	links []byte
	// blocks have no values, and their Supersedes lack the bases. values has one element per operation.
	blocks  []block.Block
	values  []editedValue
	rawSize int
}

type editedValue struct {
	edit     delta.Edit
	hasBase  bool
	selector Selector
}

// NewEdited returns p with edits for its values, which are indexed by block and operation. It does not modify p.
// The result is nil if p is too large, or if much of it is not JSON, where the compact form gains nothing.
func NewEdited(p *Pack, edits [][]Edit) *Edited {
	const maxOpaqueShare = 8
	keys := &Pack{Table: p.Table, Dots: p.Dots, ExternalCount: p.ExternalCount, Payload: p.Payload}
	e, opaqueBytes, linkReader := &Edited{rawSize: p.RawSize()}, 0, codec.NewReader(p.Links)
	if e.links = ReadCompressed(linkReader, MaxLinkBytes); linkReader.Err() != nil || e.rawSize > MaxCompactRawBytes || keys.DecodeKeys() != nil {
		return nil
	}
	e.blocks = keys.Blocks
	for index, b := range e.blocks {
		for i, edit := range edits[index] {
			value, operation := editedValue{edit: edit.Instructions, hasBase: edit.BaseNumber > 0}, &b.Operations[i]
			if operation.Purged || b.IsCarrier() {
				return nil // The compact form has no field for either.
			}
			if value.hasBase {
				value.selector = GetSelector(operation.Supersedes[edit.BaseNumber-1])
				operation.Supersedes = slices.Delete(operation.Supersedes, edit.BaseNumber-1, edit.BaseNumber)
			}
			e.values, opaqueBytes = append(e.values, value), opaqueBytes+edit.Instructions.CountOpaqueBytes()
		}
	}
	if opaqueBytes > e.rawSize/maxOpaqueShare {
		return nil
	}
	return e
}

// CountEditBytes returns the uncompressed size of the keys and the edits.
func (e *Edited) CountEditBytes() (size int) {
	for i := range e.blocks {
		size += e.blocks[i].Size()
	}
	for _, value := range e.values {
		size += len(value.edit)
	}
	return size
}

// Compact is an encoded Edited, which any stream can send.
type Compact struct {
	// Dictionary is nil, or what the receiver needs for Payload.
	Dictionary *Dictionary
	Payload    []byte
}

// Encode returns nil if a receiver would refuse the result. dictionary may be nil.
func (e *Edited) Encode(dictionary *Dictionary) *Compact {
	if payloads := encodePayloads(dictionary, []*Edited{e}); len(payloads) > 0 {
		return &Compact{dictionary, payloads[0]}
	}
	return nil
}

// EncodeSegment returns a payload for each of packs, up to the first that a receiver would refuse.
// They share one model and need no dictionary, so each decodes only after those before it.
func EncodeSegment(packs []*Edited) [][]byte { return encodePayloads(nil, packs) }

func encodePayloads(dictionary *Dictionary, packs []*Edited) (payloads [][]byte) {
	coder := packCoder{ColumnCoder: dictionary.getModel().NewEncoder(maxCompactItemBytes)}
	defer coder.Release()
	for _, e := range packs {
		coder.codePack(e)
		payload, err := coder.FinishFrame()
		if err != nil {
			break
		}
		payloads = append(payloads, payload)
	}
	return payloads
}

// segmentDecoder decodes the payloads of a stream. An independent one is a segment of one pack, which is certain if it has a dictionary.
type segmentDecoder struct {
	coder     packCoder
	nextIndex int
}

func (d *segmentDecoder) decodePayload(dictionary *Dictionary, index int, payload []byte) (*Edited, error) {
	switch index {
	case 0:
		if d.coder.ColumnCoder != nil {
			d.coder.Release()
		}
		d.coder = packCoder{ColumnCoder: dictionary.getModel().NewDecoder(payload, maxCompactItemBytes)}
	case d.nextIndex:
		d.coder.StartFrame(payload)
	default:
		return nil, fmt.Errorf("%w: pack %d of a segment, expected 0 or %d", codec.ErrMalformed, index, d.nextIndex)
	}
	e := new(Edited)
	d.coder.codePack(e)
	_, err := d.coder.FinishFrame()
	if d.nextIndex = index + 1; dictionary != nil {
		d.coder.Release()
		*d = segmentDecoder{}
	}
	return e, err
}

const (
	fieldSize delta.Field = iota
	fieldRunCount
	fieldRunGap
	fieldRunLength
	fieldTime
	fieldIsSameAuthor
	fieldAuthor
	fieldOperationCount
	fieldForm
	fieldKey
	fieldOperationTime
	fieldSupersedesCount
	fieldSupersededAge
)

// The bits of an operation's fieldForm.
const (
	formDeleted = 1 << iota
	formHasBase
	formHasTime
	formHasSupersedes
	formLimit = 1<<iota - 1
)

// packCoder describes the format of a Compact for both directions.
type packCoder struct {
	*delta.ColumnCoder
	// previous is the last block, and authorNumber identifies its author.
	previous     block.Block
	authorNumber uint32
}

// codePack encodes e, which it does not modify, or decodes into an empty e.
func (c *packCoder) codePack(e *Edited) {
	rawSize, blockCount := c.CodeCount(fieldSize, 0, e.rawSize, MaxCompactRawBytes), c.CodeCount(fieldSize, 1, len(e.blocks), MaxBlocks)
	valueCount := int64(blockCount) + c.CodeInt(fieldSize, 2, int64(len(e.values)-len(e.blocks)))
	if valueCount < 0 || valueCount > MaxOperations {
		c.Failf("a pack has %d operations, limit %d", valueCount, MaxOperations)
	}
	if !c.Spend(1 + minItemBytes*(blockCount+int(valueCount))) {
		return
	}
	if c.IsDecoding() {
		e.rawSize, e.blocks, e.values = rawSize, make([]block.Block, blockCount), make([]editedValue, valueCount)
	}
	c.codeLinks(e)
	values := e.values
	for index, b := range e.blocks {
		b.Time = c.previous.Time + uint64(c.CodeInt(fieldTime, 0, int64(b.Time-c.previous.Time)))
		if c.CodeBool(fieldIsSameAuthor, 0, bytes.Equal(b.Author, c.previous.Author)) {
			b.Author = c.previous.Author
		} else {
			b.Author, c.authorNumber = c.CodeText(fieldAuthor, b.Author)
		}
		if count := c.CodeCount(fieldOperationCount, 0, len(b.Operations), len(values)); c.IsDecoding() {
			b.Operations = make([]block.Operation, count)
			e.blocks[index] = b
		}
		for i := range b.Operations {
			if operation, value := c.codeOperation(b.Time, b.Operations[i], values[i]); c.IsDecoding() {
				b.Operations[i], values[i] = operation, value
			}
		}
		c.previous, values = b, values[len(b.Operations):]
	}
	if len(values) > 0 {
		c.Failf("%d operations belong to no block", len(values))
	}
}

func (c *packCoder) codeLinks(e *Edited) {
	const maxRelatedRunIndex = 8
	reader := codec.NewReader(e.links)
	codeNumber := func(field delta.Field, related int) int {
		number := c.CodeCount(field, uint32(related), int(reader.Uint()), MaxTableSize)
		if c.IsDecoding() {
			e.links = codec.AppendUints(e.links, uint64(number))
		}
		return number
	}
	for range e.blocks {
		runCount := codeNumber(fieldRunCount, 0)
		for run := 0; run < runCount && c.Spend(2); run++ {
			related := min(run, maxRelatedRunIndex)*maxRelatedRunIndex + min(runCount-run, maxRelatedRunIndex-1)
			codeNumber(fieldRunGap, related)
			codeNumber(fieldRunLength, related)
		}
	}
}

func (c *packCoder) codeOperation(blockTime uint64, operation block.Operation, value editedValue) (block.Operation, editedValue) {
	form := toNumber(operation.Deleted)*formDeleted | toNumber(value.hasBase)*formHasBase |
		toNumber(operation.Time != 0)*formHasTime | toNumber(len(operation.Supersedes) > 0)*formHasSupersedes
	form = c.CodeCount(fieldForm, 0, form, formLimit)
	operation.Deleted, value.hasBase = form&formDeleted != 0, form&formHasBase != 0
	// New keys are often consecutive, so their statistics are apart.
	operation.Key = c.CodeKey(fieldKey+delta.Field(form&formHasBase)<<8, c.authorNumber, operation.Key)
	if form&formHasTime != 0 {
		operation.Time = blockTime + c.CodeUint(fieldOperationTime, 0, operation.Time-blockTime)
	}
	if form&formHasSupersedes != 0 {
		operation.Supersedes = c.codeSupersedes(max(blockTime, operation.Time), operation.Supersedes)
	}
	if value.hasBase {
		value.selector = Selector(c.CodeBits(uint64(value.selector), selectorBits))
	}
	if !operation.Deleted {
		value.edit = c.CodeEdit(value.edit, value.hasBase, blockTime)
	}
	return operation, value
}

func (c *packCoder) codeSupersedes(time uint64, versions []block.Version) (coded []block.Version) {
	count := c.CodeCount(fieldSupersedesCount, 0, len(versions), block.MaxSupersedes)
	for index := 0; index < count && c.Spend(block.VersionBytes); index++ {
		var version block.Version
		if index < len(versions) {
			version = versions[index]
		}
		coded = append(coded, block.Version{Time: time - c.CodeUint(fieldSupersededAge, 0, time-version.Time), HashPrefix: c.CodeBits(version.HashPrefix, 64)})
	}
	return coded
}

func toNumber(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

// Dictionary is a model of a fleet's writes. Its wire form is the writes that it was trained on, and its ID is their hash.
type Dictionary struct {
	ID    block.ID
	model *delta.Dictionary
	// encoded is nil at a receiver.
	encoded []byte
}

func (d *Dictionary) getModel() *delta.Dictionary {
	if d == nil {
		return nil
	}
	return d.model
}

// WireSize returns the bytes that it takes to send a trained dictionary.
func (d *Dictionary) WireSize() int { return len(d.encoded) }

// TrainDictionary leaves out the first samples if a receiver would refuse the result. It returns nil if none remain.
func TrainDictionary(samples []*Edited) *Dictionary {
	for ; len(samples) > 0; samples = samples[(len(samples)+2)/3:] {
		coder := packCoder{ColumnCoder: (*delta.Dictionary)(nil).NewEncoder(maxDictionaryItemBytes)}
		for _, sample := range samples {
			coder.CodeBits(1, 1)
			coder.codePack(sample)
		}
		coder.CodeBits(0, 1)
		if model, encoded, err := coder.FinishTraining(); err == nil && len(encoded) <= maxTrainedDictionaryBytes {
			return &Dictionary{block.Hash(sha256.Sum256(encoded)).ID(), model, encoded}
		}
	}
	return nil
}

func decodeDictionary(id block.ID, encoded []byte) (*Dictionary, error) {
	if len(encoded) > maxTrainedDictionaryBytes || block.Hash(sha256.Sum256(encoded)).ID() != id {
		return nil, fmt.Errorf("%w: a dictionary of %d bytes is too large, or does not match its ID", codec.ErrMalformed, len(encoded))
	}
	coder := packCoder{ColumnCoder: delta.NewColumnDecoder(encoded, maxDictionaryItemBytes)}
	for coder.CodeBits(0, 1) == 1 && coder.Err() == nil {
		coder.codePack(new(Edited))
	}
	model, _, err := coder.FinishTraining()
	return &Dictionary{ID: id, model: model}, err
}
