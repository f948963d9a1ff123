package main

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/testkit/fleet/network"
)

const (
	// A trace is a write whose key has the Unix millisecond at which it was sent. Every current tablet watches them.
	tracePrefix = "trace/"
	// writesPerTrace gives two traces a second.
	writesPerTrace = peakWritesPerSecond / 2
)

// fleetLoad makes this machine's share of the fleet's writes, on its current tablets.
type fleetLoad struct {
	mutex   sync.Mutex
	writers []*fleetNode
	// fleetBlocks is the highest count of merged blocks that one of them has shown.
	fleetBlocks uint64
	record      loadRecord
}

func (l *fleetLoad) addWriter(n *fleetNode) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writers = append(l.writers, n)
}

// chooseWriter prefers a tablet whose link is not cut if isSound is set. It returns nil while no tablet is current.
func (l *fleetLoad) chooseWriter(choice uint32, isSound bool) *fleetNode {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(l.writers), func(n *fleetNode) bool { return isSound && n.record.IsCut })
	if len(candidates) == 0 {
		candidates = l.writers
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[int(choice)%len(candidates)]
}

func (l *fleetLoad) followFleet(ctx context.Context) {
	for network.Sleep(ctx, minSampleInterval) {
		if writer := l.chooseWriter(rand.Uint32(), true); writer != nil {
			status, _ := writer.client.Status(ctx) // Its sampler reports a failure.
			l.mutex.Lock()
			l.fleetBlocks = max(l.fleetBlocks, status.MergedBlocks)
			l.mutex.Unlock()
		}
	}
}

// isCurrent lets an absent tablet lack half a second of writes, since those with which it is compared lack the other half.
func (l *fleetLoad) isCurrent(n *nodeRecord, status *dagkv.Status) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case status.State != dagkv.StateReady:
		return false
	case n.isRelay():
		return true
	case n.isAbsent():
		return l.fleetBlocks > 0 && status.MergedBlocks+maxCurrentLagBlocks/2 >= l.fleetBlocks
	}
	return status.Counters.BlocksMerged+status.Counters.BlocksSkipped > 0 && status.LagBlocks <= maxCurrentLagBlocks
}

// write repeats the operations that follow the history, at the peak rate from start on. Each key belongs to one machine.
func (l *fleetLoad) write(ctx context.Context, b *fleetBenchmark, start time.Time) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	err := (&ordersHistory{directory: b.historyDirectory}).readBlockFile(futureFileName, func(reader *car.Reader) error {
		for index := 0; ; index++ {
			_, canonical, err := reader.Next()
			if err != nil {
				return err
			}
			decoded, _, err := block.Decode(canonical)
			if err != nil {
				return err
			}
			source, due := decoded.Operations[0], start.Add(time.Duration(index)*time.Second/peakWritesPerSecond)
			choice, machineCount := crc32.ChecksumIEEE(source.Key), uint32(b.machineCount)
			isOwn, hasTrace := int(choice%machineCount) == b.machineIndex, index%(writesPerTrace*b.machineCount) == writesPerTrace*b.machineIndex
			if (isOwn || hasTrace) && !network.Sleep(ctx, time.Until(due)) {
				return nil
			}
			if writer := l.chooseWriter(choice/machineCount, false); isOwn {
				operation := dagkv.Operation{Key: string(source.Key), Value: slices.Clone(source.Value), Delete: source.Deleted}
				calls.Go(func() { l.apply(context.WithoutCancel(ctx), writer, operation) })
			}
			if writer := l.chooseWriter(rand.Uint32(), true); hasTrace && writer != nil && !writer.record.IsCut {
				calls.Go(func() {
					l.apply(context.WithoutCancel(ctx), writer, dagkv.Operation{Key: tracePrefix + strconv.FormatInt(time.Now().UnixMilli(), 10), Value: []byte("{}")})
				})
			}
		}
	})
	if errors.Is(err, io.EOF) {
		return errors.New("the history has no more writes, so the load has ended early")
	}
	return err
}

func (l *fleetLoad) apply(ctx context.Context, writer *fleetNode, operation dagkv.Operation) {
	start, err := time.Now(), errors.New("no tablet of the machine is current")
	if writer != nil {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		_, err = writer.client.Apply(ctx, []dagkv.Operation{operation})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.record.FailedCount, l.record.LastFailure = l.record.FailedCount+1, err.Error()
		return
	}
	l.record.Writes = append(l.record.Writes, timedEvent{start.UnixMilli(), time.Since(start).Milliseconds()})
}

// watchTraces returns the traces that were sent after its start, once ctx has ended.
func watchTraces(ctx context.Context, api *client.Client) (traces []timedEvent, failure string) {
	events, err := api.Watch(ctx, dagkv.WatchOptions{Prefix: tracePrefix})
	if start := time.Now().UnixMilli(); err == nil {
		for event, eventError := range events {
			if err = eventError; err != nil {
				break
			}
			if sent, _ := strconv.ParseInt(strings.TrimPrefix(event.Key, tracePrefix), 10, 64); sent > start {
				traces = append(traces, timedEvent{sent, time.Now().UnixMilli() - sent})
			}
		}
	}
	if err != nil && ctx.Err() == nil {
		failure = err.Error()
	}
	return traces, failure
}
