package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestFailedEndpointWriteIsRepeated(t *testing.T) {
	path := filepath.Join(t.TempDir(), "api.json")
	// A directory with an entry cannot be replaced by a file.
	if err := os.MkdirAll(filepath.Join(path, "entry"), 0o700); err != nil {
		t.Fatal(err)
	}
	remove := publishEndpoint(path, []byte("endpoint"), slog.New(slog.DiscardHandler))
	if err := os.RemoveAll(path); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if content, _ := os.ReadFile(path); string(content) == "endpoint" {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%s has %q, expected the endpoint", path, content)
		}
	}
	remove()
	if _, err := os.Stat(path); err == nil {
		t.Errorf("%s exists after remove", path)
	}
}
