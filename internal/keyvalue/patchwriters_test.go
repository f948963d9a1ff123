package keyvalue

import (
	"testing"

	"github.com/norvane/dagkv/internal/document"
)

func TestClockJumpEndsTheWritersOfDocuments(t *testing.T) {
	writers, dot := newPatchWriters(), new(document.Document).NextDot(document.Dot{}, 1000)
	if !writers.replaceDot("order", writers.getLastDot("order", 0), dot) || writers.getLastDot("order", 0) != dot {
		t.Fatal("the writer does not continue without a jump of the clock")
	}
	if last := writers.getLastDot("order", 1); last != (document.Dot{}) {
		t.Errorf("getLastDot = %v after a jump of the clock, expected the zero dot", last)
	}
}
