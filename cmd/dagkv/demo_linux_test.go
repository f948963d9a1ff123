package main

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// waitUntilNoNodeRuns fails if a process with directory on its command line keeps running.
func waitUntilNoNodeRuns(t *testing.T, directory string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		processes, err := procfs.AllProcs()
		if err != nil {
			t.Fatal(err)
		}
		orphan := ""
		for _, process := range processes {
			if arguments, _ := process.CmdLine(); strings.Contains(strings.Join(arguments, " "), directory) {
				orphan = strings.Join(arguments, " ")
			}
		}
		if orphan == "" {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("process %q outlived the demo", orphan)
		}
	}
}

func TestDemo(t *testing.T) {
	const binary = "dagkv" // TestMain puts it on the PATH.
	newDemo := func(t *testing.T, arguments ...string) *exec.Cmd {
		demo := exec.CommandContext(t.Context(), binary, append([]string{"demo", "--relays", "2", "--tablets", "3"}, arguments...)...)
		demo.Dir = t.TempDir()
		// A node that inherited DAGKV_LOG_LEVEL would refuse to start.
		demo.Env = append(os.Environ(), "TMPDIR="+demo.Dir, "DAGKV_LOG_LEVEL=invalid")
		return demo
	}
	checkRemoved := func(t *testing.T, directory string) {
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("the demo left %v behind, error %v", entries, err)
		}
	}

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
			demo := newDemo(t)
			output, err := demo.StdoutPipe()
			if err != nil {
				t.Fatal(err)
			}
			if err := demo.Start(); err != nil {
				t.Fatal(err)
			}
			isSignaled := false
			for lines := bufio.NewScanner(output); lines.Scan(); {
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
