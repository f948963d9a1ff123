package fleet

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/checker"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/report"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

func prepareOptions(t *testing.T, binary string, s *scenario.Scenario) Options {
	t.Helper()
	directory := t.TempDir()
	options := Options{
		Scenario:          s,
		Binary:            binary,
		PreparedDirectory: filepath.Join(directory, "prepared"),
		DataDirectory:     filepath.Join(directory, "data"),
		RecordDirectory:   filepath.Join(directory, "record"),
		BasePort:          DefaultBasePort,
		Logger:            slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	if err := Prepare(t.Context(), s, binary, options.PreparedDirectory); err != nil {
		t.Fatal(err)
	}
	return options
}

func runAndCheck(t *testing.T, options Options) {
	t.Helper()
	defer logNodesOnFailure(t, options)
	if err := Run(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	events, err := record.Read(options.RecordDirectory)
	if err != nil {
		t.Fatal(err)
	}
	result := checker.Check(events)
	var output bytes.Buffer
	if err := report.Write(&output, events, result); err != nil || result.CountViolations() > 0 {
		t.Errorf("%d violations, report error %v:\n%s", result.CountViolations(), err, &output)
	}
}

// logNodesOnFailure prints the end of each node's log.
func logNodesOnFailure(t *testing.T, options Options) {
	if !t.Failed() {
		return
	}
	logFiles, _ := filepath.Glob(filepath.Join(options.RecordDirectory, logDirectoryName, "*"))
	for _, logFile := range logFiles {
		content, _ := os.ReadFile(logFile)
		t.Logf("%s:\n%s", filepath.Base(logFile), content[max(0, len(content)-4000):])
	}
}

func TestQuickScenarios(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "dagkv")
	if err := nodeprocess.BuildBinary(t.Context(), binary); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob("../../../scenarios/quick/*.yaml")
	if len(paths) == 0 {
		t.Fatal("scenarios/quick has no scenario")
	}
	for _, path := range paths {
		s, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			runAndCheck(t, prepareOptions(t, binary, s))
		})
	}
	t.Run("resume", func(t *testing.T) {
		t.Parallel()
		checkResumedRun(t, binary)
	})
}

func TestScenarioOnPacketLinks(t *testing.T) {
	t.Parallel()
	if !packetlink.EnterTestNamespace(t) {
		return
	}
	binary := filepath.Join(t.TempDir(), "dagkv")
	s, err := scenario.Parse([]byte(`
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], max_copies: 1.1}
  - {name: tablet, role: tablet, count: 2, peers: [relay], max_copies: 1.1, link: {round_trip: 20ms, loss_percent: 2, jitter: 10ms, cut_every: 2s}}
steps:
  - {do: load, nodes: [tablet], writes_per_second: 100}
  - {do: sleep, for: 1s}
  - {do: offline, nodes: [tablet-0], for: 1s}
  - {do: sleep, for: 3s}`))
	if err = errors.Join(err, nodeprocess.BuildBinary(t.Context(), binary)); err != nil {
		t.Fatal(err)
	}
	runAndCheck(t, prepareOptions(t, binary, s))
}

// checkResumedRun interrupts a run, which kills all nodes under load, and runs it again on the same directories.
func checkResumedRun(t *testing.T, binary string) {
	s, err := scenario.Parse([]byte(`
groups: [{name: relay, role: relay}, {name: tablet, role: tablet, peers: [relay], observer: true}]
steps: [{do: load, writes_per_second: 200}, {do: sleep, for: 4s}]`))
	if err != nil {
		t.Fatal(err)
	}
	options := prepareOptions(t, binary, s)
	options.StartTime = time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := Run(ctx, options); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the interrupted run returned %v", err)
	}
	runAndCheck(t, options)
}
