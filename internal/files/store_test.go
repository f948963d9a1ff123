package files

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/codec"
)

func TestRefIsIndependentOfTheWrites(t *testing.T) {
	network := newTestNetwork(t, 1)
	node := network.addNode("node")
	for _, size := range []int{0, 1, ExtentBytes - 1, ExtentBytes, ExtentBytes + 1, 3 * ExtentBytes} {
		content := network.makeContent(size)
		writer, err := node.store.Create()
		requireNoError(t, err)
		for part := range slices.Chunk(content, 1+network.random.IntN(2*ExtentBytes)) {
			_, err = writer.Write(part)
			requireNoError(t, err)
		}
		ref, err := writer.Commit()
		requireNoError(t, err)
		node.crash(0)
		node.expectContent(content)
		if parsed, err := ParseRef(ref.String()); err != nil || parsed != ref || ReadRef(codec.NewReader(ref.Append(nil))) != ref {
			t.Errorf("%v does not survive its encodings (%v)", ref, err)
		}
	}
}

func TestRefFormatIsUnchanged(t *testing.T) {
	const expected = "12136b2d2a98c82147e3aa5b6efd21a99c617b4c0391e65a7bafaf2d63fd31a6-5"
	if text := ComputeRef([]byte("photo")).String(); text != expected {
		t.Errorf("the ref is %s", text)
	}
	for _, text := range []string{"", expected[2:], expected + "x", expected[:64] + "--1", expected[:64] + "-0", expected[:64] + "-99999999999999"} {
		if _, err := ParseRef(text); err == nil {
			t.Errorf("ParseRef accepted %q", text)
		}
	}
}

func TestFailedWritesLeaveNothing(t *testing.T) {
	network := newTestNetwork(t, 1)
	node, content := network.addNode("node"), network.makeContent(100_000)
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSync, errorfs.OpRename} {
		node.failsOperation = func(operation errorfs.Op) bool { return operation.Kind == kind && operation.Path != "/" }
		if _, err := node.store.Put(content); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("Put = %v", err)
		}
	}
	node.failsOperation, node.admissionError = nil, syscall.ENOSPC
	if _, err := node.store.Put(content); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Put = %v", err)
	}
	_, err := node.store.Create()
	requireNoError(t, err)
	node.crash(100)
	if names, err := node.store.listNames(); err != nil || len(names) > 0 {
		t.Errorf("the directory has %v (%v)", names, err)
	}
}
