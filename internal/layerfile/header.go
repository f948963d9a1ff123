package layerfile

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/purgeproof"
)

const (
	magic          = "dagkv layer"
	maxHeaderBytes = 32 << 20
	maxAuthorCount = 1 << 18
	// maxAuthorListBytes limits the sum of the sizes of the distinct authors.
	maxAuthorListBytes = 8 << 20
)

// tableEntry is a writer of the context or of a version. A version has the index of its entry, and the difference to its count.
type tableEntry struct {
	ContextEntry
	// authorIndex is that of the author of most of the writer's versions.
	authorIndex uint32
}

// writerFields are the part of a tableEntry that the read of a value needs.
type writerFields struct{ check, authorIndex uint32 }

// File is an open layer. It is safe for concurrent use if its input is.
type File struct {
	// Header must not be modified. Only Open reads its Context.
	Header
	// KeyCount is the number of keys.
	KeyCount uint64

	input             io.ReaderAt
	size, firstOffset int64
	// baseTime predicts the first time of each page.
	baseTime uint64
	codes    [columnCount]decodingTable
	authors  [][]byte
	// writers are those that a version refers to.
	writers     []writerFields
	writerCount int
	// lastDots has the writer and the count of each of writers, or is nil if the versions need no Dot.
	lastDots []block.Dot
}

// Open reads the header of a layer of size bytes.
func Open(input io.ReaderAt, size int64) (*File, error) {
	f, context, err := openWithContext(nil, input, size)
	if err != nil {
		return nil, err
	}
	f.Context = context
	return f, nil
}

// OpenWithoutContext is Open for a Cursor, which needs no context. That can take 24 MiB.
func OpenWithoutContext(input io.ReaderAt, size int64) (*File, error) {
	return open(input, size, func(ContextEntry, int) {})
}

// OverlayContext returns the context at the end of a layer, given that at its start. It reuses the memory of context, and keeps no second copy.
func OverlayContext(context []ContextEntry, input io.ReaderAt, size int64) ([]ContextEntry, error) {
	_, context, err := openWithContext(context, input, size)
	return context, err
}

func openWithContext(context []ContextEntry, input io.ReaderAt, size int64) (*File, []ContextEntry, error) {
	var added []ContextEntry
	f, err := open(input, size, func(entry ContextEntry, maxRemainingCount int) {
		if index, found := slices.BinarySearchFunc(context, entry, compareWriters); found {
			context[index] = entry
			return
		}
		if added == nil {
			added = make([]ContextEntry, 0, max(0, maxRemainingCount-len(context)))
		}
		added = append(added, entry)
	})
	if err != nil {
		return nil, nil, err
	}
	if len(context) == 0 {
		context = added
	} else {
		context = append(context, added...)
	}
	if slices.SortFunc(context, compareWriters); !isValidContext(context) {
		return nil, nil, fmt.Errorf("%w: a context of %d writers is invalid", ErrDamaged, len(context))
	}
	return f, context, nil
}

func compareWriters(a, b ContextEntry) int { return cmp.Compare(a.Writer, b.Writer) }

// ReadHeader is Open for only the Header, without its Context. It skips the tables, which take most of the time.
func ReadHeader(input io.ReaderAt, size int64) (*Header, error) {
	header, _, err := ReadHeaderAndWriterCount(input, size)
	return header, err
}

// ReadHeaderAndWriterCount also returns the number of writers that a version refers to.
func ReadHeaderAndWriterCount(input io.ReaderAt, size int64) (*Header, int, error) {
	f, err := open(input, size, nil)
	if err != nil {
		return nil, 0, err
	}
	return &f.Header, f.writerCount, nil
}

// contextVisitor takes the entries of a context in any order. maxRemainingCount includes entry.
type contextVisitor func(entry ContextEntry, maxRemainingCount int)

// open skips the tables if visit is nil.
func open(input io.ReaderAt, size int64, visit contextVisitor) (*File, error) {
	frames := frameReader{input: input, size: size}
	payload, end, err := frames.readFrame(0, maxHeaderBytes)
	if err != nil {
		return nil, err
	}
	f, reader := &File{input: input, size: size, firstOffset: end}, codec.NewReader(payload)
	if string(reader.Next(len(magic))) != magic || reader.Uint() != Format {
		return nil, fmt.Errorf("%w: the file is not a layer of format %d", ErrDamaged, Format)
	}
	f.readFields(reader)
	f.KeyCount, f.baseTime = reader.Uint(), reader.Uint()
	f.readTables(reader, visit)
	if reader.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, reader.Err())
	}
	return f, nil
}

// WithInput returns f for another input with the same bytes, which saves the decoding of the header.
func (f *File) WithInput(input io.ReaderAt) *File {
	copied := *f
	copied.input = input
	return &copied
}

// WithoutDots returns f for readers that need no Version.Dot, and get a zero one. Its table takes 8 bytes for each writer instead of 24.
func (f *File) WithoutDots() *File {
	copied := *f
	copied.lastDots = nil
	return &copied
}

// append appends all but the context.
func (h *Header) append(buffer []byte) []byte {
	for _, cut := range []*Cut{&h.FromCut, &h.ToCut} {
		buffer = codec.AppendUints(append(buffer, cut.ID[:]...), cut.Number, cut.Time)
	}
	buffer = codec.AppendUints(append(buffer, h.Genesis[:]...), h.FromBlockCount, h.BlockCount, uint64(len(h.From)))
	for _, head := range h.From {
		buffer = head.Dot.Append(append(buffer, head.ID[:]...))
	}
	buffer = codec.AppendUints(buffer, uint64(len(h.Heads)))
	for _, head := range h.Heads {
		buffer = head.Dot.Append(append(buffer, head.Hash[:]...))
	}
	buffer = codec.AppendUints(h.Claims.Append(codec.AppendBool(buffer, h.HasDotless)), uint64(len(h.Collected)))
	for _, dot := range h.Collected {
		buffer = dot.Append(buffer)
	}
	return codec.AppendUints(append(buffer, h.Model.ID[:]...), uint64(h.Model.Size), h.FirstNumber)
}

func (h *Header) readFields(reader *codec.Reader) {
	const minDotBytes = 9
	readDot := func() block.Dot {
		dot := block.ReadDot(reader)
		if !dot.IsValid() {
			reader.Failf("dot %s is invalid", dot)
		}
		return dot
	}
	for _, cut := range []*Cut{&h.FromCut, &h.ToCut} {
		reader.Fill(cut.ID[:])
		cut.Number, cut.Time = reader.Uint(), reader.Uint()
	}
	reader.Fill(h.Genesis[:])
	h.FromBlockCount, h.BlockCount = reader.Uint(), reader.Uint()
	for range reader.Count(reader.Len() / (len(block.ID{}) + minDotBytes)) {
		var id block.ID
		reader.Fill(id[:])
		h.From = append(h.From, block.Ref{ID: id, Dot: readDot()})
	}
	for range reader.Count(reader.Len() / (len(block.Hash{}) + minDotBytes)) {
		var hash block.Hash
		reader.Fill(hash[:])
		h.Heads = append(h.Heads, block.Link{Hash: hash, Dot: readDot()})
	}
	h.HasDotless, h.Claims = reader.Bool(), purgeproof.ReadClaims(reader)
	for i := range h.Claims {
		h.Claims[i].Signature = bytes.Clone(h.Claims[i].Signature)
	}
	for range reader.Count(reader.Len() / minDotBytes) {
		h.Collected = append(h.Collected, readDot())
	}
	reader.Fill(h.Model.ID[:])
	h.Model.Size, h.FirstNumber = int64(reader.Count(1<<30)), reader.Uint()
	if len(h.Heads) == 0 || h.BlockCount > block.MaxTime || h.FromBlockCount > block.MaxTime {
		reader.Failf("a layer from %d to %d blocks has %d heads", h.FromBlockCount, h.BlockCount, len(h.Heads))
	}
}

// readTables reads the codes, and reverses Writer.listTableFields. It sets only writerCount if visit is nil.
func (f *File) readTables(header *codec.Reader, visit contextVisitor) {
	for i := range f.codes {
		if code := readCode(header); visit != nil {
			f.codes[i].setCode(code)
		}
	}
	authorCount, usedCount := header.Count(maxAuthorCount), header.Count(MaxWriterCount)
	unusedCount := header.Count(MaxWriterCount - usedCount)
	if f.writerCount = usedCount; visit == nil {
		return
	}
	r := fieldReader{bitReader{data: header.Rest()}, &f.codes}
	// The size limits the capacities, since the counts may be false. An entry of the context takes over 4 bytes.
	sizeLimit := len(r.data) / 4
	f.authors, f.writers = make([][]byte, 0, min(authorCount, sizeLimit)), make([]writerFields, 0, min(usedCount, sizeLimit))
	f.lastDots = make([]block.Dot, 0, cap(f.writers))
	var texts, author []byte
	for ; len(f.authors) < authorCount && !r.isInvalid; r.isInvalid = r.isInvalid || len(texts) > maxAuthorListBytes {
		start := len(texts)
		texts = r.appendText(texts, authorColumns, author, block.MaxAuthorBytes)
		author = texts[start:]
		f.authors = append(f.authors, author)
	}
	for i, author := range f.authors {
		f.authors[i], texts = texts[:len(author):len(author)], texts[len(author):]
	}
	var entry tableEntry
	for i := 0; i < usedCount+unusedCount && !r.isInvalid; i++ {
		entry = tableEntry{ContextEntry: ContextEntry{Writer: entry.Writer + block.Writer(r.read(columnTableWriter)), Count: r.read(columnTableCount)}}
		if r.readBits(1) == 1 {
			entry.Check = uint32(r.readBits(32))
			visit(entry.ContextEntry, min(usedCount+unusedCount-i, sizeLimit))
		}
		if i < usedCount {
			f.writers = append(f.writers, writerFields{entry.Check, uint32(r.readCount(columnAuthorIndex, authorCount-1))})
			f.lastDots = append(f.lastDots, block.Dot{Writer: entry.Writer, Sequence: entry.Count})
		}
	}
	if len(r.finishBits()) > 0 || r.isInvalid {
		header.Failf("the tables of %d authors and %d writers are invalid", authorCount, usedCount+unusedCount)
	}
}

func isValidContext(entries []ContextEntry) bool {
	var previous block.Writer
	for _, entry := range entries {
		if entry.Writer <= previous || entry.Count > block.MaxSequence {
			return false
		}
		previous = entry.Writer
	}
	return true
}
