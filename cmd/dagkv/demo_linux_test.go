package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// findProcess returns a process with text on its command line.
func findProcess(t *testing.T, text string) (pid int, isFound bool) {
	t.Helper()
	processes, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, process := range processes {
		if arguments, _ := process.CmdLine(); strings.Contains(strings.Join(arguments, " "), text) {
			return process.PID, true
		}
	}
	return 0, false
}

// waitUntilNoNodeRuns fails if a process with directory on its command line keeps running.
func waitUntilNoNodeRuns(t *testing.T, directory string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		pid, isFound := findProcess(t, directory)
		if !isFound {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("process %d outlived the demo", pid)
		}
	}
}

// demoBinary is put on the PATH by TestMain.
const demoBinary = "dagkv"

func newDemo(t *testing.T, arguments ...string) *exec.Cmd {
	demo := exec.CommandContext(t.Context(), demoBinary, append([]string{"demo", "--relays", "2", "--tablets", "3"}, arguments...)...)
	demo.Dir = t.TempDir()
	// A node that inherited DAGKV_LOG_LEVEL would refuse to start.
	demo.Env = append(os.Environ(), "TMPDIR="+demo.Dir, "DAGKV_LOG_LEVEL=invalid")
	return demo
}

func checkRemoved(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the demo left %v behind, error %v", entries, err)
	}
}

func TestDemo(t *testing.T) {
	t.Run("converges", func(t *testing.T) {
		t.Parallel()
		demo := newDemo(t, "--duration", "2s")
		if output, err := demo.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("Converged: all 5 nodes")) {
			t.Fatalf("the demo returned %v:\n%s", err, output)
		}
		waitUntilNoNodeRuns(t, demo.Dir)
		checkRemoved(t, demo.Dir)
	})
	for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
		t.Run("ends on "+signal.String(), func(t *testing.T) {
			t.Parallel()
			demo, lines := startDemo(t)
			isSignaled := false
			for lines.Scan() {
				if strings.HasPrefix(lines.Text(), "writing") && !isSignaled {
					isSignaled = demo.Process.Signal(signal) == nil
				}
			}
			if err := demo.Wait(); !isSignaled || signal == os.Interrupt && err != nil {
				t.Fatalf("the demo returned %v; it was signaled: %t", err, isSignaled)
			}
			waitUntilNoNodeRuns(t, demo.Dir)
			if signal == os.Interrupt {
				checkRemoved(t, demo.Dir)
			}
		})
	}
}

// startDemo returns the running demo and the lines of its output.
func startDemo(t *testing.T) (*exec.Cmd, *bufio.Scanner) {
	t.Helper()
	demo := newDemo(t)
	output, err := demo.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := demo.Start(); err != nil {
		t.Fatal(err)
	}
	return demo, bufio.NewScanner(output)
}

func TestDemoSurvivesKilledNodes(t *testing.T) {
	t.Parallel()
	demo, lines := startDemo(t)
	defer time.AfterFunc(3*time.Minute, func() { _ = demo.Process.Kill() }).Stop()
	waitForLine := func(text string) string {
		t.Helper()
		for lines.Scan() {
			if t.Log(lines.Text()); strings.Contains(lines.Text(), text) {
				return lines.Text()
			}
		}
		t.Fatalf("the demo ended without printing %q: %v", text, demo.Wait())
		return ""
	}
	runCommand := func(commandLine string) {
		t.Helper()
		if output, err := exec.CommandContext(t.Context(), "sh", "-c", commandLine).CombinedOutput(); err != nil {
			t.Fatalf("%s returned %v: %s", commandLine, err, output)
		}
	}
	_, directory, _ := strings.Cut(waitForLine("Starting"), " in ")
	for _, text := range []string{"dagkv datasets", "dagkv put", "dagkv scan", "dagkv conflicts", "dagkv get", "dagkv fleet status", "dagkv fleet grant"} {
		runCommand(waitForLine(text))
	}
	killCommand, startCommand := waitForLine("dagkv demo kill"), waitForLine("dagkv demo start")
	if err := exec.CommandContext(t.Context(), demoBinary, "demo", "kill", filepath.Join(directory, "tablet-9")).Run(); err == nil {
		t.Error("dagkv demo kill accepted a node that does not exist")
	}

	runCommand(killCommand)
	waitForLine("tablet-1 is down")
	pid, isFound := findProcess(t, "--data "+filepath.Join(directory, "relay-1"))
	if !isFound || syscall.Kill(pid, syscall.SIGKILL) != nil {
		t.Fatal("relay-1 could not be killed")
	}
	_, relayStartCommand, _ := strings.Cut(waitForLine("relay-1 is down"), "To restart it: ")
	waitForLine("not serving: relay-1, tablet-1")
	runCommand(startCommand + " && " + relayStartCommand)
	waitForLine("Converged: all 5 nodes")
	runCommand(fmt.Sprintf(`dagkv get --data %q --dataset north notes/hello && ! dagkv scan --data %q --dataset north`,
		filepath.Join(directory, "tablet-3"), filepath.Join(directory, "tablet-1")))

	if err := errors.Join(demo.Process.Signal(os.Interrupt), demo.Wait()); err != nil {
		t.Fatal(err)
	}
	waitUntilNoNodeRuns(t, demo.Dir)
	checkRemoved(t, demo.Dir)
}
