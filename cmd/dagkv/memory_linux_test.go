package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
	"github.com/norvane/dagkv/internal/workload"
)

// apiLoad is clients that repeat one request, and clients that send it once and never read.
type apiLoad struct {
	request                   string
	body                      []byte
	activeCount, stalledCount int
}

// BenchmarkTabletMemory reports the peak RSS of a tablet's process under every kind of request at once, while a relay sends it writes.
func BenchmarkTabletMemory(b *testing.B) {
	const loadDuration, largeBatchCount = 15 * time.Second, 32
	relay := httpapitest.StartServer(b, httpapitest.Config{})
	writeToRelay := func(round, orderCount int) {
		_, err := relay.Node.Apply(b.Context(), makeLargeBatch(round%largeBatchCount))
		httpapitest.RequireNoError(b, err)
		_, err = relay.Node.Import(b.Context(), func(yield func(dagkv.Operation, error) bool) {
			for write := range workload.GenerateWrites(uint64(round), orderCount, orderCount) {
				if !yield(dagkv.Operation{Key: fmt.Sprint(round, write.Key), Value: write.Value}, nil) {
					return
				}
			}
		}, 1)
		httpapitest.RequireNoError(b, err)
	}
	for round := range largeBatchCount {
		writeToRelay(round, 3000)
	}
	var conflicts [][]byte
	for range 500 {
		conflicts = append(conflicts, makeRandomBytes(64<<10))
	}
	conflicttest.ImportVersions(b, relay.Node, "hot", 1, conflicts...)
	process, tablet, address := startTabletProcess(b, relay)

	ctx, cancel := context.WithTimeout(b.Context(), loadDuration)
	defer cancel()
	var clients sync.WaitGroup
	for _, load := range listLoads() {
		for range load.activeCount {
			clients.Go(func() { repeatRequest(ctx, b, address, load) })
		}
		for range load.stalledCount {
			connection, err := net.Dial("tcp", address)
			httpapitest.RequireNoError(b, err)
			b.Cleanup(func() { _ = connection.Close() })
			fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", load.request, httpapitest.Token)
		}
	}
	for round := largeBatchCount; ctx.Err() == nil; round++ {
		writeToRelay(round, 5000)
		time.Sleep(400 * time.Millisecond)
	}
	clients.Wait()
	waitForRelayHistory(b, relay, tablet)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Pid))
	httpapitest.RequireNoError(b, err)
	peakKiB, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	httpapitest.RequireNoError(b, err)
	b.ReportMetric(peakKiB/1024, "peak-MiB")
}

func listLoads() []apiLoad {
	var small []dagkv.Operation
	for i := range dagkv.MaxBatchOperations {
		small = append(small, dagkv.Operation{Key: strconv.Itoa(i)})
	}
	smallBatch, _ := protocol.EncodeBatch(small) // The operations are valid.
	largeBatch, _ := protocol.EncodeBatch(makeLargeBatch(0))
	var lines []byte
	for _, operation := range append(makeLargeBatch(1), dagkv.Operation{Key: "zeros", Value: make([]byte, dagkv.MaxValueBytes)}) {
		lines = append(protocol.AppendOperation(lines, operation), '\n')
	}
	return []apiLoad{
		{"GET /v1/kv/large/7/0", nil, 10, 100}, {"GET /v1/kv?prefix=large/", nil, 6, 20}, {"GET /v1/watch", nil, 2, 500},
		{"GET /v1/versions/hot", nil, 4, 4}, {"GET /v1/status/conflicts", nil, 2, 0}, {"GET /metrics", nil, 2, 0},
		{"PUT /v1/kv/put", makeRandomBytes(dagkv.MaxValueBytes), 4, 0}, {"POST /v1/batch", largeBatch, 3, 0}, {"POST /v1/batch", smallBatch, 5, 0},
		{"POST /v1/import", bytes.Repeat(lines, 6), 4, 0}, {"GET /v1/history", nil, 2, 0}, {"GET /v1/backup", nil, 2, 0}, {"POST /v1/verify", nil, 2, 0},
	}
}

func makeRandomBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.Read(data)
	return data
}

func makeLargeBatch(number int) (operations []dagkv.Operation) {
	for i := range 3 {
		operations = append(operations, dagkv.Operation{Key: fmt.Sprintf("large/%d/%d", number, i), Value: makeRandomBytes(dagkv.MaxValueBytes)})
	}
	return operations
}

// startTabletProcess builds the binary as a release does, and returns once the tablet has the relay's history.
func startTabletProcess(b *testing.B, relay *httpapitest.Server) (process *os.Process, tablet *client.Client, address string) {
	b.Helper()
	binary, directory := filepath.Join(b.TempDir(), "dagkv"), b.TempDir()
	build := exec.CommandContext(b.Context(), "go", "build", "-o", binary, ".")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	httpapitest.RequireNoError(b, build.Run())
	serve := exec.CommandContext(b.Context(), binary, "serve", "--data", directory, "--credentials", relay.Config.Fleet.Enroll(b, "tablet", identity.RoleTablet),
		"--listen", "", "--api", "127.0.0.1:0", "--mdns=false", "--discovery=false", "--peer", relay.Node.Address())
	serve.Env = append(os.Environ(), "GOMAXPROCS=2", "DAGKV_TOKEN="+httpapitest.Token)
	httpapitest.RequireNoError(b, serve.Start())
	b.Cleanup(func() { _ = serve.Wait() })
	for ctx := httpapitest.NewContext(b); address == ""; time.Sleep(10 * time.Millisecond) {
		httpapitest.RequireNoError(b, ctx.Err())
		endpoint, _ := client.ReadEndpoint(directory) // It is absent until the node serves.
		address = endpoint.APIAddress
	}
	tablet = client.New(address, httpapitest.Token)
	waitForRelayHistory(b, relay, tablet)
	return serve.Process, tablet, address
}

func waitForRelayHistory(b *testing.B, relay *httpapitest.Server, tablet *client.Client) {
	b.Helper()
	for ctx := httpapitest.NewContext(b); ; time.Sleep(50 * time.Millisecond) {
		status, err := tablet.Status(ctx)
		httpapitest.RequireNoError(b, err)
		if status.State == dagkv.StateReady && status.HeadsDigest == relay.Node.Status().HeadsDigest {
			return
		}
	}
}

// repeatRequest accepts a truncated response, which is an eviction or the end of ctx.
func repeatRequest(ctx context.Context, b *testing.B, address string, load apiLoad) {
	b.Helper()
	method, path, _ := strings.Cut(load.request, " ")
	for ctx.Err() == nil {
		request, _ := http.NewRequestWithContext(ctx, method, "http://"+address+path, bytes.NewReader(load.body)) // The URL is valid.
		request.Header.Set("Authorization", "Bearer "+httpapitest.Token)
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
			if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusServiceUnavailable {
				err = errors.New(response.Status)
			}
		}
		if err != nil && ctx.Err() == nil {
			b.Errorf("%s: %v", load.request, err)
			return
		}
	}
}
