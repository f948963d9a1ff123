package pack

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/delta"
)

// MaxHeldDictionaries is the size of a DictionarySet: one for a tablet's upstream, and one for its standby.
const MaxHeldDictionaries = 2

// DictionarySet holds the dictionaries that a node has used last, across connections. It is safe for concurrent use.
type DictionarySet struct {
	mutex sync.Mutex
	// held is ordered by last use, the latest first.
	held []*Dictionary
}

// ListIDs returns the ID of each dictionary.
func (s *DictionarySet) ListIDs() (ids []block.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, dictionary := range s.held {
		ids = append(ids, dictionary.ID)
	}
	return ids
}

// use returns the dictionary with id, which is received unless that is nil.
func (s *DictionarySet) use(id block.ID, received *Dictionary) *Dictionary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.held, func(held *Dictionary) bool { return held.ID == id }); index >= 0 {
		received = s.held[index]
		s.held = slices.Delete(s.held, index, index+1)
	}
	if received != nil {
		s.held = slices.Insert(s.held[:min(len(s.held), MaxHeldDictionaries-1)], 0, received)
	}
	return received
}

// AppendCompactHeader appends the header of p, whose payload is compact.Payload.
// The header includes compact.Dictionary, unless the stream has it or peerHasDictionary is set.
func (e *StreamEncoder) AppendCompactHeader(buffer []byte, p *Pack, compact *Compact, peerHasDictionary bool) []byte {
	mode := []byte{modeCompact}
	switch dictionary := compact.Dictionary; {
	case dictionary == nil:
	case dictionary.ID == e.trainedID:
		mode[0] = modeTrained
	case peerHasDictionary:
		mode, e.trainedID = codec.AppendBytes(append([]byte{modeNewTrained}, dictionary.ID[:]...), nil), dictionary.ID
	default:
		mode, e.trainedID = codec.AppendBytes(append([]byte{modeNewTrained}, dictionary.ID[:]...), dictionary.encoded), dictionary.ID
	}
	return e.appendHeader(buffer, p, nil, mode)
}

// HasDictionary reports whether the stream's last dictionary is this one.
func (e *StreamEncoder) HasDictionary(dictionary *Dictionary) bool {
	return e.trainedID == dictionary.ID
}

func (d *StreamDecoder) readTrainedDictionary(header *codec.Reader) (err error) {
	var id block.ID
	var received *Dictionary
	header.Fill(id[:])
	if encoded := header.Bytes(); len(encoded) > 0 {
		if received, err = decodeDictionary(id, encoded); err != nil {
			return err
		}
	}
	d.trained = cmp.Or(d.Dictionaries, new(DictionarySet)).use(id, received)
	return header.Err()
}

// parseCompact decodes payload, and the links of p.
func (d *StreamDecoder) parseCompact(header *codec.Reader, mode int, p *Pack, payload []byte) (*Edited, error) {
	if d.Bases == nil {
		return nil, fmt.Errorf("%w: this stream accepts no compact pack", codec.ErrMalformed)
	}
	var dictionary *Dictionary
	if mode == modeNewTrained {
		if err := d.readTrainedDictionary(header); err != nil {
			return nil, err
		}
	}
	if mode != modeCompact {
		if dictionary = d.trained; dictionary == nil {
			return nil, fmt.Errorf("%w: a pack needs a dictionary that this node does not hold", codec.ErrMalformed)
		}
	}
	edited, coder := new(Edited), delta.NewEncoder(dictionary.getModel()).StartDecoding(payload, maxCompactItemBytes)
	if edited.code(coder); len(edited.blocks) != p.Len() {
		coder.Failf("a compact pack has %d blocks, and its header %d", len(edited.blocks), p.Len())
	}
	if _, err := coder.Finish(); err != nil {
		return nil, err
	}
	p.Links = appendSection(nil, edited.links)
	return edited, p.DecodeLinks()
}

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

// restore computes the values and the hashes of p, whose external hashes and dots are set, and then its payload.
func (e *Edited) restore(p *Pack, source BaseSource) (err error) {
	var encoder block.Encoder
	var differ delta.Differ
	var buffer []byte
	payload, values, remainingBytes := columns{values: make([]byte, 0, e.rawSize)}, e.values, e.rawSize
	for index := range e.blocks {
		b := &e.blocks[index]
		buffer = buffer[:0]
		for i := range b.Operations {
			operation, start := &b.Operations[i], len(buffer)
			if buffer, err = values[i].appendValue(buffer, &differ, source, operation, remainingBytes); err != nil {
				return err
			}
			operation.Value = buffer[start:]
			remainingBytes -= len(operation.Value)
		}
		if err := p.hashBlock(&encoder, index, b); err != nil {
			return err
		}
		for i, operation := range b.Operations {
			source.OfferBase(operation.Key, Base{b.GetVersion(i, &p.Hashes()[index]), operation.Value})
		}
		payload.appendBlock(b)
		values = values[len(b.Operations):]
	}
	if err := payload.encodeInto(p, appendSection); err != nil {
		return err
	}
	return p.checkDistinct()
}

// appendValue also adds the base to the Supersedes of operation.
func (v *editedValue) appendValue(buffer []byte, differ *delta.Differ, source BaseSource, operation *block.Operation, maxSize int) ([]byte, error) {
	var base Base
	if v.hasBase {
		var found bool
		if base, found = source.TakeBase(BaseRef{string(operation.Key), v.selector}); !found {
			return nil, fmt.Errorf("key %q has no version with selector %d", operation.Key, v.selector)
		}
		index, _ := slices.BinarySearchFunc(operation.Supersedes, base.Version, block.Version.Compare)
		operation.Supersedes = slices.Insert(operation.Supersedes, index, base.Version)
	}
	return differ.AppendValue(buffer, base.Value, v.edit, maxSize)
}
