package watermark

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestShorterLogIsTruncatedUnlessAnOlderWatermarkWasCopiedIn(t *testing.T) {
	directory, image := t.TempDir(), t.TempDir()
	tracker, watermarks := NewTracker(directory, "tablet"), filepath.Join(directory, DirectoryName)
	expectVerdict := func(end uint64, expected Verdict) {
		t.Helper()
		if verdict, _, err := tracker.Check(end); verdict != expected || err != nil {
			t.Fatalf("Check(%d) = %d, %v, expected %d", end, verdict, err, expected)
		}
	}
	if err := errors.Join(tracker.Record(10), os.CopyFS(image, os.DirFS(watermarks)), tracker.Record(20)); err != nil {
		t.Fatal(err)
	}
	expectVerdict(20, Current)
	expectVerdict(10, Truncated)
	time.Sleep(20 * time.Millisecond) // File times advance in ticks of the kernel's clock.
	if err := os.CopyFS(watermarks, os.DirFS(image)); err != nil {
		t.Fatal(err)
	}
	expectVerdict(10, Stale)
}
