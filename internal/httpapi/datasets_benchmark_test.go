package httpapi_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/statement"
)

var (
	benchmarkDatasetCount = flag.Int("datasets", 600, "`count` of datasets in BenchmarkFeedOfAllDatasets")
	benchmarkWriteRate    = flag.Float64("write-rate", 4.17, "mean `writes` per second in each of those datasets")
)

// startHeadOffice returns the datasets of a depot relay, and a head-office relay that has caught up with all of them.
func startHeadOffice(b *testing.B) (datasets []*dagkv.Node, office *httpapitest.Server) {
	b.Helper()
	depot := httpapitest.StartServer(b, httpapitest.Config{Name: "depot"})
	office = httpapitest.StartServer(b, httpapitest.Config{Fleet: depot.Config.Fleet, Name: "office", Join: true, Options: dagkv.Options{Peers: []string{depot.Node.Address()}}})
	signer, err := authority.Open(depot.Config.Fleet.Directory)
	requireNoError(b, err)
	defer signer.Close()
	statements, err := signer.SignGrants(authority.GrantRequest{Device: "office", Entries: []statement.Entry{{Dataset: dagkv.AllDatasets, Access: statement.AccessWrite}}})
	requireNoError(b, err)
	for i := range *benchmarkDatasetCount {
		genesis, err := depot.Node.CreateDataset(fmt.Sprint("depot-", i))
		requireNoError(b, err)
		descriptor, err := signer.SignDescriptor(fmt.Sprint("depot-", i), string(genesis), []statement.Relay{{Name: "depot", Address: depot.Node.Address()}})
		requireNoError(b, err)
		statements = append(statements, descriptor...)
	}
	requireNoError(b, errors.Join(depot.Node.AddStatement(statements), office.Node.AddStatement(statements)))
	for i := range *benchmarkDatasetCount {
		source, sourceError := depot.Node.Dataset(fmt.Sprint("depot-", i))
		replica, err := office.Node.Dataset(fmt.Sprint("depot-", i))
		requireNoError(b, errors.Join(sourceError, err))
		requireNoError(b, errors.Join(source.WaitUntilReady(b.Context()), replica.WaitUntilReady(b.Context())))
		datasets = append(datasets, source)
	}
	return datasets, office
}

// BenchmarkFeedOfAllDatasets reports the time from the scheduled start of a write at a depot to its line in the head office's feed. A tenth of the datasets have half of the writes.
func BenchmarkFeedOfAllDatasets(b *testing.B) {
	const loadDuration = 30 * time.Second
	datasets, office := startHeadOffice(b)
	ctx, cancel := context.WithTimeout(b.Context(), loadDuration+httpapitest.Timeout)
	defer cancel()
	var writers sync.WaitGroup
	defer writers.Wait()
	var plannedCount int
	// savedTimes has the time at which each Put has returned.
	var savedTimes sync.Map
	startTime := time.Now().Add(2 * time.Second)
	for index, node := range datasets {
		rate, random := *benchmarkWriteRate*5/9, rand.New(rand.NewPCG(1, uint64(index)))
		if index%10 == 0 {
			rate = *benchmarkWriteRate * 5
		}
		var offsets []time.Duration
		for seconds := random.ExpFloat64() / rate; seconds < loadDuration.Seconds(); seconds += random.ExpFloat64() / rate {
			offsets = append(offsets, time.Duration(seconds*float64(time.Second)))
		}
		plannedCount += len(offsets)
		writers.Go(func() {
			for _, offset := range offsets {
				time.Sleep(time.Until(startTime.Add(offset)))
				if _, err := node.Put(ctx, strconv.FormatInt(int64(offset), 10), fmt.Appendf(nil, `{"note":"%0200d"}`, random.Uint64())); err != nil {
					b.Error(err)
					return
				}
				savedTimes.Store(fmt.Sprint(node.DatasetName(), "/", int64(offset)), time.Now())
			}
		})
	}
	for _, path := range []string{"/v1/fleet?dataset=*", "/v1/status/fleet?dataset=*", "/v1/status/datasets", "/metrics"} {
		writers.Go(func() {
			time.Sleep(loadDuration / 2)
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+office.Address+path, nil)
			request.Header.Set("Authorization", "Bearer "+httpapitest.Token)
			requestTime := time.Now()
			response, err := office.Client.HTTPClient.Do(request)
			if err != nil {
				b.Error(err)
				return
			}
			defer response.Body.Close()
			byteCount, err := io.Copy(io.Discard, response.Body)
			b.Logf("%s: %s, %d bytes in %s, error %v", path, response.Status, byteCount, time.Since(requestTime), err)
		})
	}
	var lags, lagsAfterSave []time.Duration
	isSeen := map[string]bool{}
	for change, err := range office.Client.Dataset(dagkv.AllDatasets).Changes(ctx, dagkv.ChangeOptions{Follow: true}) {
		requireNoError(b, err)
		for _, operation := range change.Operations {
			offset, err := strconv.ParseInt(operation.Key, 10, 64)
			if name := change.Dataset + "/" + operation.Key; err != nil || isSeen[name] || !strings.HasPrefix(string(operation.Value), `{"note"`) {
				b.Fatalf("the write %s is repeated or unknown", name)
			}
			isSeen[change.Dataset+"/"+operation.Key], lags = true, append(lags, time.Since(startTime.Add(time.Duration(offset))))
			savedTime, _ := savedTimes.LoadOrStore(change.Dataset+"/"+operation.Key, time.Now())
			lagsAfterSave = append(lagsAfterSave, time.Since(savedTime.(time.Time)))
		}
		if len(lags) == plannedCount {
			break
		}
	}
	slices.Sort(lags)
	slices.Sort(lagsAfterSave)
	b.ReportMetric(float64(lagsAfterSave[len(lags)*99/100].Milliseconds()), "p99-ms-after-save")
	b.ReportMetric(float64(len(lags))/loadDuration.Seconds(), "writes/s")
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(float64(lags[int(share*float64(len(lags)-1))].Milliseconds()), name)
	}
}
