package frontier

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxLocalSpans limits Local.Spans. The oldest one is dropped past it.
const maxLocalSpans = 4096

// Local locates this device's latest blocks in the log. The journal knows which of them are confirmed.
type Local struct {
	// Last is the newest local block. A start compares it with the journal.
	Last block.Ref
	// Spans are in log order, and the store drops the confirmed ones. The slice is replaced, never modified, since views share it.
	Spans []LocalSpan
}

// LocalSpan is consecutive blocks of one writer at consecutive log positions.
type LocalSpan struct {
	mergelog.Range
	Last block.Dot
}

func (l *Local) applyMerge(merged *mergelog.Pack) {
	added, first := LocalSpan{Range: merged.Range()}, merged.GetBlockLink(0).Dot
	l.Last = merged.GetBlockLink(merged.Len() - 1).Ref()
	added.Last = l.Last.Dot
	kept := l.Spans[max(0, len(l.Spans)+1-maxLocalSpans):]
	if index := len(kept) - 1; index >= 0 && kept[index].End == added.First && kept[index].Last == (block.Dot{Writer: first.Writer, Sequence: first.Sequence - 1}) {
		added.First, kept = kept[index].First, kept[:index]
	}
	l.Spans = append(slices.Clip(kept), added)
}

func (l *Local) append(buffer []byte) []byte {
	buffer = codec.AppendUints(l.Last.Dot.Append(append(buffer, l.Last.ID[:]...)), uint64(len(l.Spans)))
	for _, span := range l.Spans {
		buffer = span.Last.Append(codec.AppendUints(buffer, span.First, span.End))
	}
	return buffer
}

func readLocal(reader *codec.Reader) (l Local) {
	reader.Fill(l.Last.ID[:])
	l.Last.Dot = block.ReadDot(reader)
	for range reader.Count(reader.Len()) {
		l.Spans = append(l.Spans, LocalSpan{mergelog.Range{First: reader.Uint(), End: reader.Uint()}, block.ReadDot(reader)})
	}
	return l
}
