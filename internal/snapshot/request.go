package snapshot

import (
	"bytes"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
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
	// Keys, if any, are the only keys to send, in ascending order. They are sent whole, changed or not. With IsListing their contents may be omitted.
	Keys [][]byte
	// AcceptsEdits says that the receiver's store has the values that were live at Base, unless it has superseded them.
	AcceptsEdits bool
	// IsListing asks for every live version of Interval, changed or not, and for no marker; see listing.go.
	IsListing bool
	// NeedsPlain excludes compact chunks.
	NeedsPlain bool

	// isForMarkers, which is not sent, says that Keys are samples of which the target may have a marker.
	isForMarkers bool
}

// isForSamples reports whether r is a result of Download.requestSamples that asks for no marker.
func (r *Request) isForSamples() bool { return r.IsListing && r.Keys != nil }

// allowsSharing reports whether the next chunk depends only on Base, Interval and IsListing.
func (r *Request) allowsSharing() bool {
	return r.Filter == nil && r.Keys == nil && !r.NeedsPlain && r.SkipThrough == block.Version{}
}

// Filter describes a history by its difference to the target's context. It serves
// where heads do not: the sender has pruned them, or lacks some.
type Filter struct {
	// Behind has the history's count of each writer below End in which it is behind the target.
	Behind []block.Dot
	// Of the writers from End on, nothing is known.
	End       block.Writer
	HasLegacy bool
	// Overlap has, in writer order, counts above which the covered versions are sent anyway, without their contents; see overlap.go.
	Overlap []block.Dot
}

// The number that precedes an encoded filter. Earlier releases read it as a boolean.
const (
	filterAbsent = iota
	filterWithoutOverlap
	filterWithOverlap
)

func appendFilter(buffer []byte, f *Filter) []byte {
	switch {
	case f == nil:
		return append(buffer, filterAbsent)
	case len(f.Overlap) == 0:
		buffer = append(buffer, filterWithoutOverlap)
	default:
		buffer = appendDots(append(buffer, filterWithOverlap), f.Overlap)
	}
	return codec.AppendBool(codec.AppendUints(appendDots(buffer, f.Behind), uint64(f.End)), f.HasLegacy)
}

func readFilter(reader *codec.Reader) *Filter {
	f := &Filter{}
	switch reader.Count(filterWithOverlap) {
	case filterAbsent:
		return nil
	case filterWithOverlap:
		f.Overlap = readDots(reader)
	}
	f.Behind, f.End, f.HasLegacy = readDots(reader), block.Writer(reader.Uint()), reader.Bool()
	return f
}

func (f *Filter) isInOverlap(dot block.Dot) bool {
	if f == nil {
		return false
	}
	index, _ := slices.BinarySearchFunc(f.Overlap, block.Dot{Writer: dot.Writer}, block.Dot.Compare)
	return index < len(f.Overlap) && f.Overlap[index].Writer == dot.Writer && dot.Sequence > f.Overlap[index].Sequence
}

// covers takes a dot of the target that is not ambiguous.
func (f *Filter) covers(dot block.Dot) bool {
	if f == nil {
		return false
	}
	if dot.IsLegacy() {
		return f.HasLegacy
	}
	index, _ := slices.BinarySearchFunc(f.Behind, block.Dot{Writer: dot.Writer}, block.Dot.Compare)
	return dot.Writer < f.End && (index == len(f.Behind) || f.Behind[index].Writer != dot.Writer || dot.Sequence <= f.Behind[index].Sequence)
}

// Encode returns the wire form of r.
func (r *Request) Encode() []byte {
	encoded := codec.AppendUints(codec.AppendBool(appendRefs(nil, r.Base), r.IsContext), uint64(r.AfterWriter), uint64(r.ThroughWriter))
	encoded = r.SkipThrough.Append(codec.AppendBytes(codec.AppendBytes(encoded, r.After), r.Through))
	encoded = codec.AppendBool(codec.AppendBool(codec.AppendBool(encoded, r.AcceptsEdits), r.IsListing), r.NeedsPlain)
	encoded = appendFilter(encoded, r.Filter)
	for _, key := range r.Keys {
		encoded = codec.AppendBytes(encoded, key)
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
	r.SkipThrough, r.AcceptsEdits, r.IsListing, r.NeedsPlain = block.DecodeVersion(version[:]), reader.Bool(), reader.Bool(), reader.Bool()
	r.Filter = readFilter(reader)
	for previous := r.After; reader.Len() > 0; {
		key := readKey(reader)
		if !r.contains(key) || bytes.Compare(key, previous) <= 0 {
			reader.Failf("listed key %q is out of order", key)
		}
		r.Keys, previous = append(r.Keys, key), key
	}
	if len(r.Through) > 0 && !r.contains(r.Through) {
		reader.Failf("the interval after key %q is empty", r.After)
	}
	if r.IsContext && r.ThroughWriter <= r.AfterWriter {
		reader.Failf("the interval after writer %x is empty", r.AfterWriter)
	}
	return r, reader.Finish()
}
