package snapshot

import (
	"bytes"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

// These limits keep a request within one message.
const (
	// maxBaseHeads leaves room for a chunk in a 50 kB connection.
	maxBaseHeads                       = 384
	minFilterWriters, maxFilterWriters = 1024, 8192
	maxListedBytes                     = 8 << 10
)

// Request asks for the part of a target that is not in the history of Base: its context, or its keys in Interval.
type Request struct {
	Base []block.Ref

	// IsContext asks for the context entries after AfterWriter, up to and including ThroughWriter.
	IsContext                  bool
	AfterWriter, ThroughWriter block.Writer

	Interval
	// SkipThrough, unless it is zero, is the last version of the first key that the receiver has.
	SkipThrough block.Version
	// Filter, if set, adds to Base.
	Filter *Filter
	// Keys, if any, are the only keys to send, in ascending order. They are sent whole, changed or not.
	Keys [][]byte
	// HeldNames has, for each of Keys, the names of the receiver's versions. The sender omits their contents, and says which it has superseded.
	HeldNames [][]store.Name
	// IsListing asks for the live versions of Interval or Keys, changed or not, and for nothing else about them.
	// IsDigests asks for one chunk of range digests after After. See verify.go.
	IsListing, IsDigests bool
	// Excluded are the ascending parts of Interval that a listing omits. Each has an upper bound.
	Excluded []Interval
	// OmitsMarkers excludes the markers of purges.
	OmitsMarkers bool
	// NeedsPlain excludes compact chunks.
	NeedsPlain bool
}

// listIncluded returns the parts of interval that are not excluded.
func (r *Request) listIncluded(interval Interval) (parts []Interval) {
	for _, excluded := range r.Excluded {
		if interval.contains(excluded.After) {
			parts = append(parts, Interval{interval.After, excluded.After})
		}
		if len(interval.Through) > 0 && bytes.Compare(excluded.Through, interval.Through) >= 0 {
			if bytes.Compare(excluded.After, interval.Through) <= 0 {
				return parts
			}
			break
		}
		if bytes.Compare(excluded.Through, interval.After) > 0 {
			interval.After = excluded.Through
		}
	}
	return append(parts, interval)
}

// Filter describes a history by its difference to the target's context. It serves
// where heads do not: the sender has pruned them, or lacks some.
type Filter struct {
	// Behind has the history's count of each writer below End in which it is behind the target.
	Behind []block.Dot
	// Of the writers from End on, nothing is known.
	End block.Writer
}

func appendFilter(buffer []byte, f *Filter) []byte {
	if buffer = codec.AppendBool(buffer, f != nil); f == nil {
		return buffer
	}
	return codec.AppendUints(appendDots(buffer, f.Behind), uint64(f.End))
}

func readFilter(reader *codec.Reader) *Filter {
	if !reader.Bool() {
		return nil
	}
	return &Filter{readDots(reader), block.Writer(reader.Uint())}
}

// covers takes a dot of the target. It holds for the zero dot.
func (f *Filter) covers(dot block.Dot) bool {
	if f == nil {
		return false
	}
	index, _ := slices.BinarySearchFunc(f.Behind, block.Dot{Writer: dot.Writer}, block.Dot.Compare)
	return dot.Writer < f.End && (index == len(f.Behind) || f.Behind[index].Writer != dot.Writer || dot.Sequence <= f.Behind[index].Sequence)
}

// Encode returns the wire form of r.
func (r *Request) Encode() []byte {
	encoded := codec.AppendUints(codec.AppendBool(appendRefs(nil, r.Base), r.IsContext), uint64(r.AfterWriter), uint64(r.ThroughWriter))
	encoded = r.SkipThrough.Append(codec.AppendBytes(codec.AppendBytes(encoded, r.After), r.Through))
	const reservedFlag = false
	encoded = codec.AppendBool(codec.AppendBool(codec.AppendBool(encoded, reservedFlag), r.IsListing), r.NeedsPlain)
	encoded = appendFilter(codec.AppendBool(codec.AppendBool(encoded, r.IsDigests), r.OmitsMarkers), r.Filter)
	encoded = codec.AppendUints(codec.AppendBool(encoded, r.HeldNames != nil), uint64(len(r.Excluded)))
	for _, excluded := range r.Excluded {
		encoded = codec.AppendBytes(codec.AppendBytes(encoded, excluded.After), excluded.Through)
	}
	previous := r.After
	for i, key := range r.Keys {
		shared := countSharedBytes(key, previous)
		if encoded, previous = codec.AppendBytes(codec.AppendUints(encoded, uint64(shared)), key[shared:]), key; r.HeldNames == nil {
			continue
		}
		encoded = codec.AppendUints(encoded, uint64(len(r.HeldNames[i])))
		for _, name := range r.HeldNames[i] {
			encoded = codec.AppendUints(encoded, name.Time, uint64(name.Check))
		}
	}
	return encoded
}

// DecodeRequest parses a result of Request.Encode. The result aliases encoded.
func DecodeRequest(encoded []byte) (Request, error) {
	reader := codec.NewReader(encoded)
	r := Request{Base: readRefs(reader), IsContext: reader.Bool(), AfterWriter: block.Writer(reader.Uint()), ThroughWriter: block.Writer(reader.Uint())}
	r.Interval = Interval{readKey(reader), readKey(reader)}
	var version [block.VersionBytes]byte
	reader.Fill(version[:])
	r.SkipThrough, _, r.IsListing, r.NeedsPlain = block.DecodeVersion(version[:]), reader.Bool(), reader.Bool(), reader.Bool()
	r.IsDigests, r.OmitsMarkers, r.Filter = reader.Bool(), reader.Bool(), readFilter(reader)
	hasHeldNames, excludedEnd := reader.Bool(), r.After
	for range reader.Count(maxListedRanges) {
		excluded := Interval{readKey(reader), readKey(reader)}
		if !r.IsListing || bytes.Compare(excluded.After, excludedEnd) < 0 || !excluded.contains(excluded.Through) {
			reader.Failf("the excluded interval after key %q is invalid or out of order", excluded.After)
		}
		r.Excluded, excludedEnd = append(r.Excluded, excluded), excluded.Through
	}
	for previous, size := r.After, 0; reader.Len() > 0; {
		shared := reader.Count(len(previous))
		key := slices.Concat(previous[:shared], reader.Next(reader.Count(block.MaxKeyBytes-shared)))
		if size += len(key); size > maxListedBytes+block.MaxKeyBytes {
			reader.Failf("the listed keys exceed %d bytes", maxListedBytes)
		}
		if !r.contains(key) || bytes.Compare(key, previous) <= 0 {
			reader.Failf("listed key %q is out of order", key)
		}
		if r.Keys, previous = append(r.Keys, key), key; hasHeldNames {
			held := make([]store.Name, reader.Count(maxHeldNames))
			for i := range held {
				held[i] = store.Name{Time: min(reader.Uint(), block.MaxTime), Check: uint32(reader.Uint())}
			}
			r.HeldNames = append(r.HeldNames, held)
		}
	}
	if len(r.Through) > 0 && !r.contains(r.Through) {
		reader.Failf("the interval after key %q is empty", r.After)
	}
	if r.IsContext && r.ThroughWriter <= r.AfterWriter {
		reader.Failf("the interval after writer %x is empty", r.AfterWriter)
	}
	return r, reader.Finish()
}
