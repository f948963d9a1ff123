package pack

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// MaxHeldDictionaries is the size of a DictionarySet: one for a tablet's upstream, and one for its standby.
const MaxHeldDictionaries = 2

// DictionarySet holds the dictionaries that a node has used last, across connections. It is safe for concurrent use.
type DictionarySet struct {
	mutex sync.Mutex
	// held is ordered by last use, the latest first.
	held []*Dictionary
}

// OfferDictionaries returns the IDs of the dictionaries that the peer may name without sending them. The first call fixes
// them, and the stream keeps them, since another stream may displace them from d.Dictionaries. It may run during Parse.
func (d *StreamDecoder) OfferDictionaries() (ids []block.ID) {
	d.Dictionaries.mutex.Lock()
	offered := &DictionarySet{held: slices.Clone(d.Dictionaries.held)}
	d.Dictionaries.mutex.Unlock()
	d.offered.CompareAndSwap(nil, offered)
	for _, dictionary := range d.offered.Load().held {
		ids = append(ids, dictionary.ID)
	}
	return ids
}

// AcceptDictionary lets the peer name a dictionary that the opposite stream is about to use, or the one before. It may run during Parse.
func (d *StreamDecoder) AcceptDictionary(dictionary *Dictionary) {
	held := []*Dictionary{dictionary}
	if offered := d.offered.Load(); offered != nil && len(offered.held) > 0 {
		if offered.held[0].ID == dictionary.ID {
			return
		}
		held = append(held, offered.held[0])
	}
	d.offered.Store(&DictionarySet{held: held})
}

// GetDictionary returns the last dictionary of the stream, or nil. It may run during Parse.
func (d *StreamDecoder) GetDictionary() *Dictionary { return d.trained.Load() }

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

// AppendCompactHeader appends the header of p, whose payload is compact.Payload. It requires DecodeLinks, and no payload in p.
// index is that of p in its segment, or 0. Only plain packs may come between those of a segment.
// The header includes compact.Dictionary, unless the stream has it or peerHasDictionary is set.
func (e *StreamEncoder) AppendCompactHeader(buffer []byte, p *Pack, compact *Compact, index int, peerHasDictionary bool) []byte {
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
	return e.appendHeader(buffer, p, p.computeDigest(), nil, codec.AppendUints(mode, uint64(index)))
}

// HasDictionary reports whether the stream's last dictionary is this one.
func (e *StreamEncoder) HasDictionary(dictionary *Dictionary) bool {
	return e.trainedID == dictionary.ID
}

func (d *StreamDecoder) readTrainedDictionary(header *codec.Reader) (err error) {
	var id block.ID
	var received *Dictionary
	header.Fill(id[:])
	if encoded := header.Bytes(); len(encoded) > 0 && !d.IsUpload {
		if received, err = decodeDictionary(id, encoded); err != nil {
			return err
		}
	} else if offered := d.offered.Load(); offered != nil {
		if index := slices.IndexFunc(offered.held, func(held *Dictionary) bool { return held.ID == id }); index >= 0 {
			received = offered.held[index]
		}
	}
	d.trained.Store(cmp.Or(d.Dictionaries, new(DictionarySet)).use(id, received))
	return header.Err()
}

// parseCompact decodes payload, and the links of p.
func (d *StreamDecoder) parseCompact(header *codec.Reader, mode int, p *Pack, payload []byte) (*Edited, error) {
	if d.Bases == nil || d.IsUpload && mode == modeCompact {
		return nil, fmt.Errorf("%w: this stream accepts no compact pack of mode %d", codec.ErrMalformed, mode)
	}
	var dictionary *Dictionary
	if mode == modeNewTrained {
		if err := d.readTrainedDictionary(header); err != nil {
			return nil, err
		}
	}
	if mode != modeCompact {
		if dictionary = d.trained.Load(); dictionary == nil {
			return nil, fmt.Errorf("%w: a pack needs a dictionary that this node does not hold", codec.ErrMalformed)
		}
	}
	edited, err := d.segment.decodePayload(dictionary, header.Count(math.MaxInt32-1), payload)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnresolvable, err)
	}
	if len(edited.blocks) != p.Len() {
		return nil, fmt.Errorf("%w: a compact pack has %d blocks, and its header %d", codec.ErrMalformed, len(edited.blocks), p.Len())
	}
	p.Links = appendSection(nil, edited.links)
	return edited, p.DecodeLinks()
}
