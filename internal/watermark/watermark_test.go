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

// A kill between the two renames leaves the previous anchor, whose name must not become that of a later one.
func TestInterruptedAdvanceIsCurrent(t *testing.T) {
	directory := t.TempDir()
	tracker := NewTracker(directory, "tablet")
	if err := tracker.Record(10); err != nil {
		t.Fatal(err)
	}
	previousPath := filepath.Join(tracker.directory, tracker.latest.anchorName)
	tracker.Advance(11)
	if err := os.Rename(filepath.Join(tracker.directory, tracker.latest.getSpareName()), previousPath); err != nil {
		t.Fatal(err)
	}
	restarted := NewTracker(directory, "tablet")
	if verdict, highestEnd, err := restarted.Check(11); verdict != Current || highestEnd != 11 || err != nil {
		t.Fatalf("Check(11) = %d, %d, %v, expected %d and 11", verdict, highestEnd, err, Current)
	}
	err := restarted.Record(11)
	if _, statError := os.Stat(previousPath); err != nil || statError == nil {
		t.Errorf("Record(11) = %v, and os.Stat of the previous anchor gives %v, expected that it is removed", err, statError)
	}
}

func BenchmarkAdvance(b *testing.B) {
	tracker := NewTracker(b.TempDir(), "tablet")
	if err := tracker.Record(0); err != nil {
		b.Fatal(err)
	}
	for end := uint64(1); b.Loop(); end++ {
		tracker.Advance(end)
	}
}

func TestMarkNameHasAnOptionalGeneration(t *testing.T) {
	for name, generation := range map[string]uint32{"ABCDEFGH_1_2_3_4_0": 0, "0000002a_1_2_3_4_5_60": 60} {
		if m, isValid := parseMark(name); !isValid || m.stamp.Generation != generation {
			t.Errorf("parseMark(%q) = %+v, %t, expected the generation %d", name, m, isValid, generation)
		}
	}
}
