//go:build linux

package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

// TestCommands runs each benchmark on a small history. A command fails if a final state is wrong.
func TestCommands(t *testing.T) {
	runCommands(t, map[string]string{
		"compare --link loopback --writes 3000 --repeats 1":                                                               "| nats fastest | ",
		"resume --link wan-cuts --shape fleet --writes 100000":                                                            "identical: 50000 keys",
		"fanout --writes 3000 --tablets 3":                                                                                "identical on 5 tablets",
		"orders --writes 3000 --keys 1000 --away 4s,empty --tablets 2 --mbit 100 --cut-every 2s --change-relay --live 1s": "live, per write",
		"local --writes 3000 --duration 100ms":                                                                            "durable Put, concurrency 64",
		"aging --days 21 --day 200ms --keys 1000 --daily 100 --settle 1s":                                                 "as expected on 3 nodes and 2 new tablets",
	})
}

func runCommands(t *testing.T, expectedOutputs map[string]string) {
	cacheDirectory := t.TempDir()
	for arguments, expectedOutput := range expectedOutputs {
		t.Run(strings.Fields(arguments)[0], func(t *testing.T) {
			output := runCommand(t, arguments+" --cache "+cacheDirectory+" --memory-limit 0 --timeout 3m")
			if !strings.Contains(output, expectedOutput) || strings.Contains(output, "timed out") {
				t.Fatalf("output %s, expected %q", output, expectedOutput)
			}
		})
	}
}

func runCommand(t *testing.T, arguments string) string {
	t.Helper()
	var output strings.Builder
	command := newRootCommand()
	command.SetArgs(strings.Fields(arguments))
	command.SetOut(&output)
	command.SetErr(t.Output())
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%s: error %v and output %s", arguments, err, &output)
	}
	return output.String()
}

// TestFleetCommand runs two relays and four tablets on the directories of a small history, and reports from their record.
func TestFleetCommand(t *testing.T) {
	directory := t.TempDir()
	binary, record := filepath.Join(directory, "dagkv"), filepath.Join(directory, "record")
	if err := nodeprocess.BuildBinary(t.Context(), binary); err != nil {
		t.Fatal(err)
	}
	common := " --dagkv " + binary + " --cache " + directory + " --memory-limit 0 --timeout 3m"
	runCommand(t, "orders --writes 20000 --keys 1000 --away 8s --prepare 8s --repeats 0"+common)
	findEntry := func(pattern string) string {
		paths, _ := filepath.Glob(filepath.Join(directory, pattern))
		return strings.Join(paths, "")
	}
	// The nodes take ten ports below those of nodeprocess.AllocateAddress.
	runCommand(t, fmt.Sprintf("fleet --history %s --prepared %s --record %s --base-port %d", findEntry("history-*"), findEntry("fleet-*"), record, 7500+os.Getpid()%250*10)+
		" --tablets 4 --groups 0/20/2,8s/5/1,empty/100/1 --online-from 8s --cut-share 0.5 --warm-up 1s --live 1s"+common)
	report := runCommand(t, "fleet-report "+record)
	for _, expected := range []string{"| 8s, 5", "| empty, 100", "identical on 6 nodes"} {
		if !strings.Contains(report, expected) {
			t.Errorf("the report lacks %q: %s", expected, report)
		}
	}
	machine, err := readFleetRecord(record)
	if err != nil {
		t.Fatal(err)
	}
	machine.Nodes[5].Final.Sample.Sum++
	if err := printFleetReport(io.Discard, []*machineRecord{machine}); err == nil || !strings.Contains(err.Error(), "final state of tablet-3") {
		t.Errorf("the report of a differing state returned %v, expected an error that names tablet-3", err)
	}
}

func TestTimeSharesOfAnInterval(t *testing.T) {
	var shares timeShares
	// 625 kB fill a link of 20 Mbit/s for 250 ms.
	shares.addInterval(nodeSample{PeerCount: 1}, nodeSample{Time: 1000, ReceivedKilobytes: 625, CPUMilliseconds: 100, QueuedMilliseconds: 400, PeerCount: 1}, 20)
	shares.addInterval(nodeSample{}, nodeSample{Time: 1000, CPUMilliseconds: 1500, QueuedMilliseconds: 500}, 20)
	shares.addInterval(nodeSample{}, nodeSample{Time: 30, IsInDiskWait: true}, 20)
	shares.addInterval(nodeSample{}, nodeSample{Time: 40}, 20)
	if expected := (timeShares{250, 850, 650, 30, 40, 250}); shares != expected {
		t.Errorf("shares %v, expected %v", shares, expected)
	}
}

// TestPacketLinkCommands runs the benchmarks that need a network namespace.
func TestPacketLinkCommands(t *testing.T) {
	if available, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_available_congestion_control"); !strings.Contains(string(available), "bbr") {
		t.Skip("the kernel has not loaded BBR")
	}
	if !packetlink.EnterTestNamespace(t) {
		return
	}
	const common = " --link loss=1%+rtt=4ms --writes 3000 --repeats 1"
	runCommands(t, map[string]string{
		"links --split" + common:           "| bare TCP with BBR | ",
		"links --upload --no-bbr" + common: "| bare TCP with BBR | ",
		"live --keys 200 --writers 3 --rate 20 --training 0s --warm-up 0s --duration 2s": "as expected on 7 nodes",
		"compare --shape fleet --nats none" + common:                                     "| dagkv | ",
	})
}

func TestCacheFollowsFingerprint(t *testing.T) {
	env := &environment{cacheDirectory: t.TempDir(), progress: t.Output()}
	createCount := 0
	for _, step := range []struct {
		fingerprint string
		expected    int
	}{{"a", 1}, {"a", 1}, {"b", 2}} {
		_, actual, err := loadCached(env, "test", history.Spec{}, step.fingerprint, func(string) (int, error) {
			createCount++
			return createCount, nil
		})
		if err != nil || actual != step.expected {
			t.Fatalf("fingerprint %s gave entry %d and error %v, expected entry %d", step.fingerprint, actual, err, step.expected)
		}
	}
}

func TestLatencyPercentiles(t *testing.T) {
	var samples latencies
	for index := range 200 {
		samples.addSample(time.Duration(200-index) * time.Millisecond)
	}
	if expected := "p50 100.000 ms, p99 198.000 ms, max 200.0 ms, 200 samples"; samples.String() != expected {
		t.Fatalf("summary = %q, expected %q", &samples, expected)
	}
}
