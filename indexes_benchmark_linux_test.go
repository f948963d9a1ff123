package dagkv_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func readCPUTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(clockID int32) time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(clockID, &value) // It fails only for invalid arguments.
	return time.Duration(value.Nano())
}

// waitUntilProcessIsIdle adds the store's background work to the phase that has caused it.
func waitUntilProcessIsIdle() {
	for previous := time.Duration(0); readCPUTime()-previous > 30*time.Millisecond; time.Sleep(2 * time.Second) {
		previous = readCPUTime()
	}
}

// BenchmarkIndex reports the CPU time of the whole process, with and without an index on the tablet. Run it with -benchtime 1x.
func BenchmarkIndex(b *testing.B) {
	const documentCount, technicianCount, backlogCount, liveCount, queryCount = 170_000, 500, 75_000, 1000, 1000
	for indexCount := range 2 {
		b.Run(fmt.Sprint("indexes=", indexCount), func(b *testing.B) {
			check := func(err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			fleet, random := identitytest.NewFleet(b), rand.New(rand.NewPCG(1, 1))
			options := dagkv.Options{
				DataDirectory: b.TempDir(), CredentialsFile: fleet.Enroll(b, "relay", identity.RoleRelay),
				ListenAddress: "127.0.0.1:0", DisableDiscovery: true, DisableMDNS: true, SnapshotMinBytes: -1,
			}
			check(dagkv.Init(options.DataDirectory, options.CredentialsFile))
			relay, err := dagkv.Open(options)
			check(err)
			defer relay.Close()
			makeOrder := func(id int) dagkv.Operation {
				return dagkv.Operation{Key: fmt.Sprint("orders/", id), Value: fmt.Appendf(nil, `{"summary":"%x %s","assignment":{"technician":"t%d"},"due":%d}`,
					random.Uint64(), strings.Repeat("replace the valve; ", 20), random.IntN(technicianCount), random.IntN(365))}
			}
			drawBusyID := func(int) int { return random.IntN(1 + random.IntN(1+random.IntN(documentCount))) }
			importOrders := func(count, batchSize int, getID func(int) int) {
				_, err := relay.Import(b.Context(), func(yield func(dagkv.Operation, error) bool) {
					for i := 0; i < count && yield(makeOrder(getID(i)), nil); {
						i++
					}
				}, batchSize)
				check(err)
			}
			importOrders(documentCount, 100, func(i int) int { return i })
			options.DataDirectory, options.CredentialsFile, options.Peers = b.TempDir(), fleet.Enroll(b, "tablet", identity.RoleTablet), []string{relay.Address()}
			options.Indexes = []dagkv.Index{jobIndex}[:indexCount]
			var tablet *dagkv.Node
			measure := func(unit string, count int, run func()) {
				start := readCPUTime()
				for run(); tablet.Status().MergedBlocks < relay.Status().MergedBlocks || tablet.CountCurrentIndexes() < indexCount; {
					time.Sleep(20 * time.Millisecond)
				}
				waitUntilProcessIsIdle()
				b.ReportMetric(float64((readCPUTime()-start).Microseconds())/float64(count), "cpu-µs/"+unit)
			}
			measure("joined-document", documentCount, func() {
				tablet, err = dagkv.Open(options)
				check(err)
			})
			defer tablet.Close()
			check(tablet.SetSyncMode(dagkv.SyncOff))
			importOrders(backlogCount, 1, drawBusyID)
			measure("caught-up-write", backlogCount, func() { check(tablet.SetSyncMode(dagkv.SyncFull)) })
			measure("live-write", liveCount, func() {
				for range liveCount {
					_, err := relay.Apply(b.Context(), []dagkv.Operation{makeOrder(drawBusyID(0))})
					check(err)
					time.Sleep(4 * time.Millisecond)
				}
			})
			if indexCount == 0 {
				return
			}
			// The thread's CPU time omits the waits for a core of a busy machine.
			var durations, threadTimes []time.Duration
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			measure("query", queryCount, func() {
				for range queryCount {
					start, threadStart, count := time.Now(), readClock(unix.CLOCK_THREAD_CPUTIME_ID), 0
					for _, err := range tablet.ScanIndex(b.Context(), jobIndex.Name, dagkv.IndexOptions{Equal: []any{fmt.Sprint("t", random.IntN(technicianCount))}, From: random.IntN(200), Limit: 20}) {
						check(err)
						count++
					}
					threadTimes = append(threadTimes, readClock(unix.CLOCK_THREAD_CPUTIME_ID)-threadStart)
					if durations = append(durations, time.Since(start)); count != 20 {
						b.Fatalf("the query gave %d documents, expected 20", count)
					}
				}
			})
			slices.Sort(durations)
			slices.Sort(threadTimes)
			b.ReportMetric(threadTimes[queryCount*99/100].Seconds()*1000, "p99-cpu-ms/query")
			b.ReportMetric(durations[queryCount/2].Seconds()*1000, "p50-ms/query")
			b.ReportMetric(durations[queryCount*99/100].Seconds()*1000, "p99-ms/query")
		})
	}
}
