package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		`plain "Åsa" 🔧 \n`:     `plain "Åsa" 🔧 \n`,
		"a\x1b[2Jb\r\n\tc\x7f": `a\u001b[2Jb\u000d\n\tc\u007f`,
		"\u009b\u202e\xff\x9b": `\u009b\u202e\xff\x9b`,
	} {
		if escaped := escapeText(text); escaped != expected {
			t.Errorf("escapeText(%q) = %s, expected %s", text, escaped, expected)
		}
	}
}

func TestFailedOutputPreservesTheExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.jsonl")
	if err := os.WriteFile(path, []byte("complete"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := writeOutput(path, func(output io.Writer) error {
		_, _ = io.WriteString(output, "partial")
		return io.ErrUnexpectedEOF
	})
	content, _ := os.ReadFile(path)
	entries, _ := os.ReadDir(filepath.Dir(path))
	if !errors.Is(err, io.ErrUnexpectedEOF) || string(content) != "complete" || len(entries) != 1 {
		t.Errorf("got error %v, content %q and %d files", err, content, len(entries))
	}
}

func TestManualListsEveryCommandAndFlag(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if command.Hidden || command.Name() == "demo" { // Its flags are in "dagkv demo --help".
			return
		}
		names := []string{command.CommandPath()}
		command.Flags().VisitAll(func(flag *pflag.Flag) { names = append(names, "--"+flag.Name) })
		for _, name := range names {
			if !strings.Contains(string(manual), name) {
				t.Errorf("docs/cli.md does not mention %q, of %q", name, command.CommandPath())
			}
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}
