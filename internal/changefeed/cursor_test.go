package changefeed

import (
	"testing"

	"github.com/norvane/dagkv/internal/store"
)

func TestCursorRecordsAHoleThatEndsWithoutAHead(t *testing.T) {
	view := &store.View{End: 5}
	before, err := parseChangeCursor(CursorNow, view)
	if err != nil {
		t.Fatal(err)
	}
	view.End, view.Holes = 7, []store.Hole{{Range: store.Range{First: 5, End: 7}}}
	after, err := parseChangeCursor(CursorNow, view)
	if err != nil {
		t.Fatal(err)
	}
	for text, expectedEnd := range map[string]uint64{before.String(): 0, after.String(): 7} {
		if parsed, err := parseChangeCursor(text, view); err != nil || parsed.reportedEnd != expectedEnd || before.String() == after.String() {
			t.Errorf("cursor %s has reportedEnd %d and the error %v, expected %d", text, parsed.reportedEnd, err, expectedEnd)
		}
	}
}
