package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func TestUnusableTokenIsReplaced(t *testing.T) {
	t.Setenv("DAGKV_TOKEN", "")
	for content, isUsable := range map[string]bool{"\xc1BCD": false, "\x00\x00\x00\x00": false, "AB\x03D": false, "ABCD": true, "pass phrase \u00e9": true} {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, protocol.TokenFile), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if token, err := loadOrCreateToken(directory, os.ReadFile, slog.New(slog.DiscardHandler)); err != nil || (token == content) != isUsable {
			t.Errorf("the file content %q gives the token %q, %v, expected equality to be %t", content, token, err, isUsable)
		}
	}
}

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
