package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// TestReadmeCommands runs the README's shell blocks as they are written, on a loopback address of their own.
func TestReadmeCommands(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(readme), -1)
	if len(blocks) != 2 {
		t.Fatalf("the README has %d shell blocks, and this test runs 2", len(blocks))
	}
	demo, _, _ := strings.Cut(blocks[0][1], "#") // The block's other command runs this test.
	address := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
	for script, expected := range map[string]string{
		strings.Replace(demo, "go run ./cmd/dagkv", "dagkv", 1) + "--duration 1s":        "Converged: all 15 nodes",
		strings.ReplaceAll(blocks[1][1], "127.0.0.1", address) + "kill $(jobs -p); wait": `{"status": "done"}`,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
		defer cancel()
		shell := exec.CommandContext(ctx, "bash", "-e", "-c", script)
		shell.Dir = t.TempDir()
		shell.Env = append(os.Environ(), "DAGKV_MDNS=false", "TMPDIR="+shell.Dir)
		shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
		if output, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
			t.Errorf("%s\nreturned %v, expected output with %q:\n%s", script, err, expected, output)
		}
	}
}
