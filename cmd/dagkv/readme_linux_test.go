package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// readShellBlocks returns the shell blocks of a file of the repository.
func readShellBlocks(t *testing.T, path string) (blocks []string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", path))
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// TestReadmeCommands runs the README's shell blocks as they are written, on a loopback address of their own.
// It then revokes the tablet as the runbook says, and checks that git ignores every file that they left.
func TestReadmeCommands(t *testing.T) {
	blocks := readShellBlocks(t, "README.md")
	if len(blocks) != 2 {
		t.Fatalf("the README has %d shell blocks, and this test runs 2", len(blocks))
	}
	demo, _, _ := strings.Cut(blocks[0], "#") // The block's other command runs this test.
	runbook := readShellBlocks(t, "docs/operations.md")
	revoke := runbook[slices.IndexFunc(runbook, func(block string) bool { return strings.Contains(block, "fleet revoke") })]
	// The relay is on this machine, so the port needs no forwarding.
	const sshFunction = `ssh() { if [[ $* == *"cat /var/lib/dagkv/api-token" ]]; then cat depot/api-token; fi; }` + "\n"
	const checkIgnored = `if command -v git; then git init -q; git -c core.excludesFile="$IGNORE_FILE" status --porcelain | { ! grep .; }; fi`
	quickStart := blocks[1] + sshFunction + strings.ReplaceAll(revoke, "tablet-17", "tablet-1") + "kill $(jobs -p); wait\n" + checkIgnored
	ignoreFile, err := filepath.Abs("../../.gitignore")
	if err != nil {
		t.Fatal(err)
	}
	address := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
	for script, expected := range map[string]string{
		strings.Replace(demo, "go run ./cmd/dagkv", "dagkv", 1) + "--duration 1s": "Converged: all 15 nodes",
		strings.ReplaceAll(quickStart, "127.0.0.1", address):                      `{"status": "done"}`,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
		defer cancel()
		shell := exec.CommandContext(ctx, "bash", "-e", "-c", script)
		shell.Dir = t.TempDir()
		shell.Env = append(os.Environ(), "DAGKV_MDNS=false", "TMPDIR="+shell.Dir, "IGNORE_FILE="+ignoreFile)
		shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
		if output, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
			t.Errorf("%s\nreturned %v, expected output with %q:\n%s", script, err, expected, output)
		}
	}
}
