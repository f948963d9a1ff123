package layerfile

import (
	"bytes"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

func encodeContext(t *testing.T, context []ContextEntry) *bytes.Reader {
	t.Helper()
	var output bytes.Buffer
	if err := NewWriter(Header{Heads: []block.Link{{Hash: block.Hash{2}}}, Context: context}, new(memorySpool)).Finish(&output); err != nil {
		t.Fatal(err)
	}
	return bytes.NewReader(output.Bytes())
}

func TestOverlayContextPrefersTheLaterLayer(t *testing.T) {
	layer := encodeContext(t, []ContextEntry{{1, 10, 11}, {4, 20, 21}, {9, 30, 31}})
	actual, err := OverlayContext([]ContextEntry{{2, 1, 2}, {4, 3, 4}}, layer, layer.Size())
	if expected := []ContextEntry{{1, 10, 11}, {2, 1, 2}, {4, 20, 21}, {9, 30, 31}}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the context is %v and the error %v, expected %v", actual, err, expected)
	}
}

func TestRepeatedContextIsNotCopied(t *testing.T) {
	context := make([]ContextEntry, 100_000)
	for i := range context {
		context[i] = ContextEntry{block.Writer(i + 1), 1, uint32(i)}
	}
	layer := encodeContext(t, context)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, overlayError := OverlayContext(context, layer, layer.Size())
	_, openError := OpenWithoutContext(layer, layer.Size())
	runtime.ReadMemStats(&after)
	allocatedBytes, contextBytes := after.TotalAlloc-before.TotalAlloc, uint64(len(context))*uint64(reflect.TypeFor[ContextEntry]().Size())
	if overlayError != nil || openError != nil || allocatedBytes >= contextBytes {
		t.Errorf("%d bytes were allocated with the errors %v and %v, expected under %d", allocatedBytes, overlayError, openError, contextBytes)
	}
}

func TestFileWithoutDotsHasAllOtherFields(t *testing.T) {
	for seed := range uint64(10) {
		_, _, encoded := generateLayer(t, seed, 300, 100)
		file, err := OpenWithoutContext(bytes.NewReader(encoded), int64(len(encoded)))
		if err != nil {
			t.Fatal(err)
		}
		if _, writerCount, err := ReadHeaderAndWriterCount(file.input, file.size); err != nil || writerCount != len(file.writers) {
			t.Fatalf("seed %d: the header counts %d writers with the error %v, expected %d", seed, writerCount, err, len(file.writers))
		}
		for full, compact := file.NewCursor(), file.WithoutDots().NewCursor(); ; {
			expected, fullError := full.Next()
			actual, compactError := compact.Next()
			if fullError != nil || compactError != nil {
				t.Fatal(fullError, compactError)
			} else if expected == nil {
				break
			}
			for i := range expected.Versions {
				expected.Versions[i].Dot = block.Dot{}
			}
			checkKey(t, *actual, *expected)
		}
	}
}
