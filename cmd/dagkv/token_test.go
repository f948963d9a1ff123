package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func TestUnreadableTokenIsReplacedAndKept(t *testing.T) {
	t.Setenv("DAGKV_TOKEN", "")
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	original, err := loadOrCreateToken(directory, os.ReadFile, logger)
	if err != nil {
		t.Fatal(err)
	}
	loadWithError := func(readError error) (string, error) {
		return loadOrCreateToken(directory, func(string) ([]byte, error) { return []byte("partial"), readError }, logger)
	}
	if token, err := loadWithError(syscall.EMFILE); err == nil {
		t.Fatalf("the token after EMFILE is %q, expected an error", token)
	}
	replacement, err := loadWithError(syscall.EIO)
	if err != nil || replacement == original || len(replacement) != len(original) {
		t.Fatalf("the token after EIO is %q, %v, expected a new random one", replacement, err)
	}
	if token, err := loadOrCreateToken(directory, os.ReadFile, logger); token != replacement || err != nil {
		t.Errorf("the token of the next start is %q, %v, expected %q", token, err, replacement)
	}
	if content, err := os.ReadFile(filepath.Join(directory, protocol.TokenFile+".unreadable")); string(content) != original+"\n" {
		t.Errorf("the renamed file has %q, %v, expected %q", content, err, original)
	}
}
