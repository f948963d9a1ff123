//go:build linux

package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/history"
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
			var output strings.Builder
			command := newRootCommand()
			command.SetArgs(append(strings.Fields(arguments), "--cache", cacheDirectory, "--memory-limit", "0", "--timeout", "3m"))
			command.SetOut(&output)
			command.SetErr(t.Output())
			err := command.ExecuteContext(t.Context())
			if err != nil || !strings.Contains(output.String(), expectedOutput) || strings.Contains(output.String(), "timed out") {
				t.Fatalf("error %v and output %s, expected %q", err, &output, expectedOutput)
			}
		})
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
