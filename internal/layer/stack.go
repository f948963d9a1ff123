package layer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/valuemodel"
)

// damageError reports a file that the library must remove.
type damageError struct {
	ref files.Ref
	err error
}

func (e *damageError) Error() string { return fmt.Sprintf("file %s: %v", e.ref, e.err) }

func (e *damageError) Unwrap() error { return e.err }

// classifyError returns a damageError if err, which may be nil, says that the content of file ref is wrong.
func classifyError(ref files.Ref, err error) error {
	for _, damage := range []error{layerfile.ErrDamaged, files.ErrDamaged, valuemodel.ErrMalformed, valuemodel.ErrWrongBase, fs.ErrNotExist} {
		if errors.Is(err, damage) {
			return &damageError{ref, err}
		}
	}
	return err
}

// openLayer is a layer that the builder reads.
type openLayer struct {
	*layerfile.File
	ref    files.Ref
	stored *files.File
	model  *valuemodel.Model
	// pages has the first key that starts in each page, once a reader has had to skip keys.
	pages []pageStart
}

type pageStart struct {
	key      string
	location layerfile.Location
}

func (l *openLayer) indexPages() error {
	var pages []pageStart
	for cursor := l.NewCursor(); ; {
		location := cursor.GetLocation()
		key, err := cursor.Next()
		if key == nil {
			if err == nil {
				l.pages = pages
			}
			return err
		}
		if len(pages) == 0 || !location.IsInPageOf(pages[len(pages)-1].location) {
			pages = append(pages, pageStart{string(key.Key), location})
		}
	}
}

// source reads one layer of a stack.
type source struct {
	*openLayer
	cursor *layerfile.Cursor
	// current is the first key that is not below the last one sought, or nil at the end.
	current *layerfile.Key
}

// seek moves to the first key that is not below key.
func (s *source) seek(key []byte) (err error) {
	isBelow := func() bool { return err == nil && s.current != nil && bytes.Compare(s.current.Key, key) < 0 }
	for range 2 {
		if isBelow() {
			s.current, err = s.cursor.Next()
		}
	}
	if isBelow() && s.pages == nil {
		err = s.indexPages()
	}
	if isBelow() {
		index := sort.Search(len(s.pages), func(i int) bool { return s.pages[i].key > string(key) }) - 1
		if location := s.pages[index].location; location > s.cursor.GetLocation() {
			s.cursor.Seek(location)
		}
	}
	for isBelow() {
		s.current, err = s.cursor.Next()
	}
	return classifyError(s.ref, err)
}

// stack reads the states of the cuts along a chain from the empty state, for ascending keys.
// The state at height n is that after the first n layers.
type stack []source

func newStack(layers []*openLayer) (stack, error) {
	s := make(stack, len(layers))
	for i, layer := range layers {
		var err error
		s[i] = source{openLayer: layer, cursor: layer.NewCursor()}
		if s[i].current, err = s[i].cursor.Next(); err != nil {
			return nil, classifyError(layer.ref, err)
		}
	}
	return s, nil
}

// findKeyAfter returns the least key of s that is greater than previous, or nil.
func (s stack) findKeyAfter(previous []byte) (least []byte, err error) {
	for i := range s {
		source := &s[i]
		for source.current != nil && bytes.Compare(source.current.Key, previous) <= 0 {
			if source.current, err = source.cursor.Next(); err != nil {
				return nil, classifyError(source.ref, err)
			}
		}
		if source.current != nil && (least == nil || bytes.Compare(source.current.Key, least) < 0) {
			least = source.current.Key
		}
	}
	return least, nil
}

// keyState is a key in the layer that has last changed it below some height.
type keyState struct {
	// Key has no version if no layer has the key.
	*layerfile.Key
	// index is that of the layer, or -1.
	index int
}

var absentKey = new(layerfile.Key)

// find returns the state of key at height. It is valid until s moves to a greater key.
func (s stack) find(key []byte, height int) (keyState, error) {
	for index := height - 1; index >= 0; index-- {
		if err := s[index].seek(key); err != nil {
			return keyState{}, err
		}
		if current := s[index].current; current != nil && bytes.Equal(current.Key, key) {
			return keyState{current, index}, nil
		}
	}
	return keyState{absentKey, -1}, nil
}

// findBelow returns the state that the layer of state has changed, and the index of the first version there that matches.
func (s stack) findBelow(state keyState, matches func(layerfile.Version) bool) (keyState, int, error) {
	below, err := s.find(state.Key.Key, state.index)
	if err != nil {
		return below, 0, err
	}
	index := slices.IndexFunc(below.Versions, matches)
	if index < 0 {
		return below, 0, &damageError{s[state.index].ref, fmt.Errorf("key %.64q refers to a version that the earlier layers lack", state.Key.Key)}
	}
	return below, index, nil
}

// findHolder follows version index of state to the layer that has its record.
func (s stack) findHolder(state keyState, index int) (_ keyState, _ int, err error) {
	for version := state.Versions[index].Version; err == nil && state.Versions[index].IsKept; {
		state, index, err = s.findBelow(state, func(other layerfile.Version) bool { return other.Version == version })
	}
	return state, index, err
}

// readRecord takes a result of findHolder. The record is valid until the next use of its layer.
func (s stack) readRecord(holder keyState, index int) ([]byte, error) {
	source := &s[holder.index]
	_, version, err := source.cursor.ReadVersion(holder.Versions[index].Location)
	if err != nil {
		return nil, classifyError(source.ref, err)
	}
	return version.Record, nil
}

// valueReader decodes the values of one key at a time, each only once.
type valueReader struct {
	stack
	key    []byte
	buffer []byte
	values map[block.Version][]byte
}

// maxRememberedBytes limits valueReader.values.
const maxRememberedBytes = 4 << 20

// readValue returns the value of version index of state, which stays valid until another key is read.
func (r *valueReader) readValue(state keyState, index int) ([]byte, error) {
	if !bytes.Equal(r.key, state.Key.Key) {
		r.key, r.buffer = append(r.key[:0], state.Key.Key...), r.buffer[:0]
		clear(r.values)
	}
	if value, isKnown := r.values[state.Versions[index].Version]; isKnown {
		return value, nil
	}
	holder, index, err := r.findHolder(state, index)
	if err != nil {
		return nil, err
	}
	version := &holder.Versions[index]
	var base []byte
	if version.HasBase {
		below, baseIndex, err := r.findBelow(holder, func(other layerfile.Version) bool { return layerfile.MakeCheck(other.Version) == version.Base })
		if err == nil {
			base, err = r.readValue(below, baseIndex)
		}
		if err != nil {
			return nil, err
		}
	}
	record, err := r.readRecord(holder, index)
	if err != nil {
		return nil, err
	}
	if r.values == nil || len(r.buffer) > maxRememberedBytes {
		r.buffer, r.values = nil, make(map[block.Version][]byte)
	}
	source, start, context := &r.stack[holder.index], len(r.buffer), valuemodel.Context{Key: r.key, Time: version.Version.Time}
	buffer := r.buffer
	if version.HasBase {
		buffer, err = source.model.DecodeEdit(buffer, context, record, base)
	} else {
		buffer, err = source.model.DecodeRecord(buffer, context, record)
	}
	if err != nil {
		return nil, classifyError(source.ref, err)
	}
	r.buffer, r.values[version.Version] = buffer, buffer[start:len(buffer):len(buffer)]
	return r.values[version.Version], nil
}

// chooseBase returns the index of the version of from that the edits of key should refer to, or -1.
func chooseBase(from []layerfile.Version, key *layerfile.Key) int {
	// A key with many conflicts would take quadratic time.
	const maxCandidateCount = 16
	keptIndex := -1
	for index := len(from) - 1; index >= max(0, len(from)-maxCandidateCount); index-- {
		candidate := &from[index]
		check := layerfile.MakeCheck(candidate.Version)
		switch {
		case candidate.IsDeleted, slices.ContainsFunc(from, func(other layerfile.Version) bool {
			return layerfile.MakeCheck(other.Version) == check && other.Version != candidate.Version
		}):
		case slices.Contains(key.Replaced, check):
			return index
		case keptIndex < 0 && slices.ContainsFunc(key.Versions, func(other layerfile.Version) bool { return other.IsKept && other.Version == candidate.Version }):
			keptIndex = index
		}
	}
	return keptIndex
}

// overlayContexts returns the context at the end of layers, as a difference to their start.
func overlayContexts(layers []*openLayer) (context []layerfile.ContextEntry) {
	for _, layer := range slices.Backward(layers) {
		newer := context
		context = make([]layerfile.ContextEntry, 0, len(newer)+len(layer.Context))
		for _, entry := range layer.Context {
			for ; len(newer) > 0 && newer[0].Writer <= entry.Writer; newer = newer[1:] {
				context = append(context, newer[0])
			}
			if len(context) == 0 || context[len(context)-1].Writer != entry.Writer {
				context = append(context, entry)
			}
		}
		context = append(context, newer...)
	}
	return context
}
