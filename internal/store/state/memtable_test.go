package state

import (
	"testing"

	"github.com/norvane/dagkv/internal/store/mergelog"
)

// countRecordsUntilDue returns the number of records of recordBytes after which a memtable that starts at initialUsage ends.
func countRecordsUntilDue(initialUsage float64, recordBytes int, jitter float64) (recordCount int) {
	const maxEntries = 1 << 20
	table := NewMemtable(0, 0)
	table.logBytes = int(initialUsage * maxMemtableLogBytes)
	for ; !table.IsFull(maxEntries) && !table.IsDueEarly(maxEntries, jitter); recordCount++ {
		table.Apply(&mergelog.Record{}, mergelog.Location{Size: recordBytes}, nil)
	}
	return recordCount
}

// Replicas merge the same records, so only jitter separates their checkpoints.
func TestJitterSpreadsCheckpointsOfLiveTraffic(t *testing.T) {
	for name, test := range map[string]struct {
		initialUsage float64
		recordBytes  int
	}{
		"relay":                           {0, maxMemtableLogBytes / 20_000},
		"distant tablet":                  {0, maxMemtableLogBytes / 900},
		"distant tablet after a catch-up": {0.5, maxMemtableLogBytes / 1200},
	} {
		const nodeCount = 100
		var recordCounts []int
		for index := range nodeCount {
			recordCounts = append(recordCounts, countRecordsUntilDue(test.initialUsage, test.recordBytes, (float64(index)+0.5)/nodeCount))
		}
		const groupSize = nodeCount / 4
		for index, recordCount := range recordCounts[groupSize:] {
			if laterCount := recordCounts[index]; laterCount-recordCount < recordCount/20 {
				t.Errorf("%s: %d of %d nodes checkpoint after %d to %d records, expected a spread of at least 5%%",
					name, groupSize, nodeCount, recordCount, laterCount)
				break
			}
		}
	}
}

func TestCatchUpFillsItsMemtable(t *testing.T) {
	const expectedCount = 256
	if recordCount := countRecordsUntilDue(0, maxMemtableLogBytes/expectedCount, 0.99); recordCount != expectedCount {
		t.Errorf("the memtable ends after %d records, expected %d", recordCount, expectedCount)
	}
}
