package packetlink

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func newTestQueue(settings Settings) *queue {
	return &queue{settings: settings, capacity: settings.Down, random: rand.New(rand.NewPCG(1, 2))}
}

// listArrivals sends a full packet at each time. Times are in milliseconds, and -1 is a lost packet.
func listArrivals(q *queue, times ...int64) (arrivals []int64) {
	for _, now := range times {
		arrival, isDelivered := q.schedulePacket(time.Duration(now)*time.Millisecond, mtuBytes)
		if !isDelivered {
			arrival = -time.Millisecond
		}
		arrivals = append(arrivals, arrival.Round(time.Millisecond).Milliseconds())
	}
	return arrivals
}

func TestQueueSerializesAndDropsItsTail(t *testing.T) {
	q := newTestQueue(Settings{Down: Rate(1.2e6), RoundTrip: 200 * time.Millisecond, QueueBytes: 3 * mtuBytes})
	if actual, expected := listArrivals(q, 0, 0, 0, 0, 10, 10, 500), []int64{110, 120, 130, -1, 140, -1, 610}; !slices.Equal(actual, expected) {
		t.Errorf("arrivals are %v, expected %v", actual, expected)
	}
	q.stalledUntil = 4 * time.Second
	if actual, expected := listArrivals(q, 1000, 2000, 3000, 3500), []int64{4110, 4120, 4130, -1}; !slices.Equal(actual, expected) {
		t.Errorf("arrivals during a stall are %v, expected %v", actual, expected)
	}
}

func writeTrace(t *testing.T, text string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "trace")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestTraceRepeatsAndLosesUnusedCapacity(t *testing.T) {
	trace, err := ReadTrace(writeTrace(t, "10\n30\n30\n100\n"))
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := listArrivals(newTestQueue(Settings{Down: trace.StartAt(20 * time.Millisecond)}), 0, 0, 0, 0, 300), []int64{10, 10, 80, 90, 310}; !slices.Equal(actual, expected) {
		t.Errorf("arrivals are %v, expected %v", actual, expected)
	}
	for _, text := range []string{"", "0\n", "2\n1\n", "1\nx\n", "-1\n5\n"} {
		if _, err := ReadTrace(writeTrace(t, text)); err == nil {
			t.Errorf("trace %q was accepted", text)
		}
	}
}

func TestLossHasItsRateAndBurstLength(t *testing.T) {
	const packetCount, loss = 1_000_000, 0.03
	for _, burstLength := range []float64{1, 8} {
		q := newTestQueue(Settings{Loss: loss, MeanBurstLength: burstLength})
		var lostCount, burstCount float64
		for range packetCount {
			if wasLost := q.isInBurst; q.drawLoss() {
				if lostCount++; !wasLost {
					burstCount++
				}
			}
		}
		if math.Abs(lostCount/packetCount/loss-1) > 0.1 || math.Abs(lostCount/burstCount/burstLength-1) > 0.1 {
			t.Errorf("MeanBurstLength %v lost %v packets in %v bursts", burstLength, lostCount, burstCount)
		}
	}
}
