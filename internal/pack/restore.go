package pack

import (
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/delta"
)

var (
	// ErrMissingBase says that Incoming.Resolve needs the values of Incoming.ListMissing, and must then be called again.
	// No later pack of the stream may be resolved before that.
	ErrMissingBase = errors.New("the base of an edited value is missing")
	// ErrUnresolvable says that a compact pack cannot be decoded, or is wrong even without the receiver's bases. The stream cannot go on.
	ErrUnresolvable = errors.New("a compact pack cannot be resolved")
)

// BaseRef names the base of an edited value.
type BaseRef struct {
	Key      string
	Selector Selector
}

// Base is a version with its value.
type Base struct {
	Version block.Version
	Value   []byte
}

// BaseSource supplies the bases of a stream's compact packs, in the order of their operations.
type BaseSource interface {
	// TakeBase is called at most once for each element of Incoming.Bases.
	TakeBase(ref BaseRef) (base Base, found bool)
	// OfferBase is called with each value that has been restored. It may be the base of a later one, and must be copied.
	OfferBase(key []byte, base Base)
}

func (e *Edited) listBases() (refs []BaseRef) {
	values := e.values
	for _, b := range e.blocks {
		for i, operation := range b.Operations {
			if values[i].hasBase {
				refs = append(refs, BaseRef{string(operation.Key), values[i].selector})
			}
		}
		values = values[len(b.Operations):]
	}
	return refs
}

// MissingValue names an operation of a compact pack, and the selector of its base.
type MissingValue struct {
	BlockIndex, OperationIndex int
	Selector                   Selector
}

// WholeValue replaces an edit. Bases are the versions with its selector that the operation supersedes.
type WholeValue struct {
	Value []byte
	Bases []block.Version
}

// restorer computes the values, the hashes and the payload of a compact pack. It stops at a missing base, and goes on once it has the value.
type restorer struct {
	*Edited
	pack   *Pack
	digest block.ID
	source BaseSource
	// inputs is indexed like values.
	inputs []valueInput
	// payload has the first blockCount blocks, which have valueCount operations.
	payload                columns
	blockCount, valueCount int
	differ                 delta.Differ
}

// valueInput is what an edited value is restored from.
type valueInput struct {
	// isTaken says that the BaseSource has been asked. base is kept only from a search ahead until it is used.
	isTaken, isMissing bool
	base               Base
	whole              *WholeValue
}

func (r *restorer) run() error {
	if r.inputs == nil {
		r.inputs = make([]valueInput, len(r.values))
	}
	if r.payload.values == nil {
		r.payload.values = make([]byte, 0, r.rawSize)
	}
	err := r.restoreBlocks()
	if err == nil || errors.Is(err, ErrMissingBase) {
		return err
	}
	// Any of the bases may have been the wrong one, so the pack starts over without them.
	hasUsedBase := false
	for index := range r.inputs {
		if r.values[index].hasBase && r.inputs[index].whole == nil {
			r.inputs[index], hasUsedBase = valueInput{isTaken: true, isMissing: true}, true
		}
	}
	if !hasUsedBase {
		return fmt.Errorf("%w: %w", ErrUnresolvable, err)
	}
	r.payload, r.blockCount, r.valueCount = columns{}, 0, 0
	return fmt.Errorf("%w: %w", ErrMissingBase, err)
}

func (r *restorer) restoreBlocks() (err error) {
	var encoder block.Encoder
	var buffer []byte
	var operations []block.Operation
	for p := r.pack; r.blockCount < len(r.blocks); r.blockCount++ {
		// The decoded block stays as it is, since the pack may start over.
		b := r.blocks[r.blockCount]
		operations, buffer = append(operations[:0], b.Operations...), buffer[:0]
		b.Operations = operations
		for i := range operations {
			if buffer, err = r.appendValue(buffer, r.valueCount+i, &operations[i]); errors.Is(err, ErrMissingBase) {
				r.findMissingBases()
			}
			if err != nil {
				return err
			}
		}
		if err := p.hashBlock(&encoder, r.blockCount, &b); err != nil {
			return err
		}
		for i, operation := range operations {
			r.source.OfferBase(operation.Key, Base{b.GetVersion(i, &p.Hashes()[r.blockCount]), operation.Value})
			r.inputs[r.valueCount+i].base = Base{}
		}
		r.payload.appendBlock(&b)
		r.valueCount += len(operations)
	}
	if r.pack.computeDigest() != r.digest {
		return errWrongDigest
	}
	if err := r.payload.encodeInto(r.pack, selectRestoredCompression(r.pack.Len())); err != nil {
		return err
	}
	return r.pack.checkDistinct()
}

func (r *restorer) takeBase(index int, key []byte) {
	if input := &r.inputs[index]; r.values[index].hasBase && !input.isTaken {
		base, found := r.source.TakeBase(BaseRef{string(key), r.values[index].selector})
		*input = valueInput{isTaken: true, isMissing: !found, base: base}
	}
}

// appendValue sets the value of operation, which is value index, and adds the base to its Supersedes.
func (r *restorer) appendValue(buffer []byte, index int, operation *block.Operation) (_ []byte, err error) {
	input, start, maxSize := &r.inputs[index], len(buffer), r.rawSize-len(r.payload.values)-len(buffer)
	r.takeBase(index, operation.Key)
	switch {
	case input.whole != nil && len(input.whole.Value) > maxSize:
		return nil, fmt.Errorf("%w: the values exceed the pack's size %d", codec.ErrMalformed, r.rawSize)
	case input.whole != nil:
		buffer, operation.Supersedes = append(buffer, input.whole.Value...), addVersions(operation.Supersedes, input.whole.Bases...)
	case input.isMissing:
		return nil, ErrMissingBase
	default:
		if buffer, err = r.differ.AppendValue(buffer, input.base.Value, r.values[index].edit, maxSize); err != nil {
			return nil, err
		}
		if r.values[index].hasBase {
			operation.Supersedes = addVersions(operation.Supersedes, input.base.Version)
		}
	}
	operation.Value = buffer[start:]
	return buffer, nil
}

// addVersions does not modify versions, which are sorted.
func addVersions(versions []block.Version, added ...block.Version) []block.Version {
	for _, version := range added {
		if index, found := slices.BinarySearchFunc(versions, version, block.Version.Compare); !found {
			versions = slices.Insert(slices.Clip(versions), index, version)
		}
	}
	return versions
}

// findMissingBases takes the bases of the remaining blocks, so that one request covers all that are missing.
// It leaves out a key's later operations, whose bases are probably among those blocks.
func (r *restorer) findMissingBases() {
	index, heldBytes, keys := r.valueCount, 0, make(map[string]bool)
	for _, b := range r.blocks[r.blockCount:] {
		for _, operation := range b.Operations {
			if !keys[string(operation.Key)] && heldBytes < MaxCompactRawBytes {
				r.takeBase(index, operation.Key)
			}
			index, heldBytes, keys[string(operation.Key)] = index+1, heldBytes+len(r.inputs[index].base.Value), true
		}
	}
}

// PredictMissing makes ListMissing valid for a compact pack that waits behind an unresolved one. writtenKeys has the keys of
// the packs in between, whose values are probably the bases, and gains those of this pack. hasBase is asked about the other bases, once.
func (i *Incoming) PredictMissing(writtenKeys map[string]bool, hasBase func(BaseRef) bool) {
	r, index := i.restorer, 0
	isFirstCall := r.inputs == nil
	if isFirstCall {
		r.inputs = make([]valueInput, len(r.values))
	}
	for _, b := range r.blocks {
		for _, operation := range b.Operations {
			key := string(operation.Key)
			if isFirstCall && r.values[index].hasBase && !writtenKeys[key] && !hasBase(BaseRef{key, r.values[index].selector}) {
				r.inputs[index] = valueInput{isTaken: true, isMissing: true}
			}
			index, writtenKeys[key] = index+1, true
		}
	}
}

// ListMissing returns the values that Resolve needs after ErrMissingBase, in the order of their operations.
func (i *Incoming) ListMissing() (missing []MissingValue) {
	r, index := i.restorer, 0
	for blockIndex, b := range r.blocks {
		for operationIndex := range b.Operations {
			if r.inputs[index].isMissing {
				missing = append(missing, MissingValue{blockIndex, operationIndex, r.values[index].selector})
			}
			index++
		}
	}
	return missing
}

// SupplyValues takes the first values of ListMissing, and returns those that exceed it.
func (i *Incoming) SupplyValues(values []WholeValue) []WholeValue {
	for index := range i.restorer.inputs {
		if input := &i.restorer.inputs[index]; input.isMissing && len(values) > 0 {
			input.isMissing, input.whole, values = false, &values[0], values[1:]
		}
	}
	return values
}

// GetWholeValue returns what a receiver needs in place of the edit of operation against the base with selector.
func GetWholeValue(operation *block.Operation, selector Selector) WholeValue {
	whole := WholeValue{Value: operation.Value}
	for _, version := range operation.Supersedes {
		if GetSelector(version) == selector {
			whole.Bases = append(whole.Bases, version)
		}
	}
	return whole
}

// EncodeWholeValues returns a section with values, which have at most the size of one compact pack.
func EncodeWholeValues(values []WholeValue) []byte {
	var raw []byte
	for _, value := range values {
		raw = codec.AppendUints(codec.AppendBytes(raw, value.Value), uint64(len(value.Bases)))
		for _, version := range value.Bases {
			raw = codec.AppendUints(raw, version.Time, version.HashPrefix)
		}
	}
	return appendSection(nil, raw)
}

// DecodeWholeValues reverses EncodeWholeValues.
func DecodeWholeValues(section []byte) (values []WholeValue, err error) {
	outer := codec.NewReader(section)
	reader := codec.NewReader(ReadCompressed(outer, maxCompactItemBytes))
	for reader.Len() > 0 && reader.Err() == nil && len(values) < MaxOperations {
		value := WholeValue{Value: reader.Bytes()}
		for range reader.Count(reader.Len() / 2) {
			value.Bases = append(value.Bases, block.Version{Time: reader.Uint(), HashPrefix: reader.Uint()})
		}
		values = append(values, value)
	}
	return values, errors.Join(outer.Finish(), reader.Finish())
}
