package nodeprocess

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
)

// TestMain runs the test binary as a mock node when MOCK_NODE is set.
func TestMain(m *testing.M) {
	switch os.Getenv("MOCK_NODE") {
	case "":
		m.Run()
	case "serve":
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGTERM)
		address := os.Args[slices.Index(os.Args, "--api")+1]
		go func() {
			_ = http.ListenAndServe(address, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		}()
		<-signals
	case "allocate":
		runtime.KeepAlive(bytes.Repeat([]byte{1}, 2*TabletMemoryBytes))
	default:
		fmt.Println("mock failure")
		os.Exit(3)
	}
}

func startMockNode(t *testing.T, mode string, limits Limits) *Node {
	t.Helper()
	node, err := NewNode(Config{
		Binary: os.Args[0], Environment: []string{"MOCK_NODE=" + mode},
		LogFile: filepath.Join(t.TempDir(), "log"), Limits: limits,
	})
	expectNoError(t, err)
	expectNoError(t, node.Start())
	t.Cleanup(node.Kill)
	return node
}

func expectNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRestartOnSamePorts(t *testing.T) {
	node := startMockNode(t, "serve", Limits{})
	expectNoError(t, node.WaitUntilHealthy(t.Context()))
	if node.Start() == nil {
		t.Fatal("Start of a running node succeeded")
	}
	node.Kill()
	expectNoError(t, node.Start())
	expectNoError(t, node.WaitUntilReady(t.Context()))
	usage, err := node.Process().ReadUsage()
	if err != nil || usage.PeakRSSBytes < 1<<20 {
		t.Fatalf("usage = %+v, %v, expected a peak RSS above 1 MiB", usage, err)
	}
	expectNoError(t, node.Process().Pause())
	expectNoError(t, node.Stop())
}

func TestWaitReportsExitAndLog(t *testing.T) {
	err := startMockNode(t, "fail", Limits{}).WaitUntilHealthy(t.Context())
	if message := fmt.Sprint(err); !strings.Contains(message, "exit status 3") || !strings.Contains(message, "mock failure") {
		t.Fatalf("error = %v, expected the exit status and the log", err)
	}
}

func TestCPUAffinity(t *testing.T) {
	cpus, err := ListAllowedCPUs()
	expectNoError(t, err)
	proc, err := procfs.NewProc(startMockNode(t, "serve", Limits{CPUs: cpus[:1]}).Process().PID())
	expectNoError(t, err)
	status, err := proc.NewStatus()
	expectNoError(t, err)
	if expected := []uint64{uint64(cpus[0])}; !slices.Equal(status.CpusAllowedList, expected) {
		t.Fatalf("allowed CPUs = %v, expected %v", status.CpusAllowedList, expected)
	}
}

func TestMemoryLimitKillsProcess(t *testing.T) {
	if err := CheckMemoryLimit(); err != nil {
		t.Skip(err)
	}
	err := startMockNode(t, "allocate", Limits{MemoryBytes: TabletMemoryBytes / 4}).Process().Wait()
	if !strings.Contains(fmt.Sprint(err), "memory cap") {
		t.Fatalf("error = %v, expected a kill at the memory cap", err)
	}
}
