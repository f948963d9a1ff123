package store

import (
	"bytes"
	"testing"

	"github.com/norvane/dagkv/internal/fileutil"
)

func TestVerifyReplacesATruncatedCopyFile(t *testing.T) {
	f := newSectorFixture(t)
	f.put(300<<10, 300<<10, 300<<10, 300<<10)
	requireNoError(t, f.store.Checkpoint())
	filePath := f.listFiles("/data/copies")[0]
	original, err := fileutil.ReadFile(f.disk, filePath)
	requireNoError(t, err)
	// Each copy has the frame magic twice, so every second one starts a copy.
	const frameMagic = "\xd4\xda\xc6\x31"
	sizes := []int{0, 1}
	for offset := range original {
		if bytes.HasPrefix(original[offset:], []byte(frameMagic)) {
			sizes = append(sizes, offset)
		}
	}
	if len(sizes) < 6 {
		t.Fatalf("the truncation sizes are %v, expected those of at least two copies", sizes)
	}
	for _, size := range sizes {
		requireNoError(t, fileutil.WriteFile(f.disk, filePath, bytes.Clone(original[:size])))
		f.requireNothingLost(f.store, "a truncated copy file")
		if content, err := fileutil.ReadFile(f.disk, filePath); err != nil || !bytes.Equal(content, original) {
			t.Errorf("the copy file has %d of %d bytes after Verify, error = %v", len(content), len(original), err)
		}
	}
}
