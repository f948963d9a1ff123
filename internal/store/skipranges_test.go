package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

func formatQueueKey(index int) []byte { return fmt.Appendf(nil, "queue/%05d", index) }

// writeQueueKeys puts or deletes the keys from index first up to end.
func (s *testStore) writeQueueKeys(first, end int, isDeletion bool) {
	s.t.Helper()
	for ; first < end; first += 500 {
		write := &Write{Author: "local", Now: testTime}
		for index := first; index < min(end, first+500); index++ {
			write.Operations = append(write.Operations, Operation{Key: formatQueueKey(index), Deleted: isDeletion})
		}
		requireNoError(s.t, s.Write(write))
	}
}

func (s *testStore) openScanner(prefix, startAfter []byte) *Scanner {
	s.t.Helper()
	scanner, err := s.NewScanner(prefix, startAfter)
	requireNoError(s.t, err)
	return scanner
}

// listMatches closes scanner, and returns up to limit keys that filter selects, and the number of keys that it has visited.
func listMatches(t testing.TB, scanner *Scanner, filter Filter, limit int) (keys []string, stepCount int) {
	t.Helper()
	for ; len(keys) < limit; stepCount++ {
		key, live, err := scanner.Next()
		if requireNoError(t, err); key == nil {
			break
		}
		hasValue := slices.ContainsFunc(live, func(entry Entry) bool { return !entry.Deleted })
		if filter == WithValue && hasValue || filter == WithConflict && len(live) > 1 {
			keys = append(keys, string(key))
		}
	}
	requireNoError(t, scanner.Close())
	return keys, stepCount
}

func (s *testStore) requireScanCost(filter Filter, expectedKeyCount, expectedStepCount int) {
	s.t.Helper()
	scanner := s.openScanner([]byte("queue/"), nil)
	scanner.SetFilter(filter)
	if keys, stepCount := listMatches(s.t, scanner, filter, 100); len(keys) != expectedKeyCount || stepCount != expectedStepCount {
		s.t.Fatalf("the scan found %d keys in %d steps, expected %d in %d", len(keys), stepCount, expectedKeyCount, expectedStepCount)
	}
}

func TestFilteredScanVisitsOnlyItsResults(t *testing.T) {
	t.Parallel()
	const deletedCount = 20_000
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 16<<10))
	s.deliver(newHistory(t).blocks, 1)
	s.writeQueueKeys(0, deletedCount+10, false)
	s.writeQueueKeys(0, deletedCount, true)
	for range 2 {
		_, err := s.FindSkipRanges()
		requireNoError(t, err)
	}
	s.requireScanCost(WithValue, 10, 10)
	s.requireScanCost(WithConflict, 0, deletedCount+10)
	s.requireScanCost(WithConflict, 0, 0)

	// Each write splits a range, and a checkpoint must not hide it.
	for index := range 40 {
		s.writeQueueKeys(100+index, 101+index, false)
		requireNoError(t, s.Checkpoint())
	}
	s.requireScanCost(WithValue, 50, 50)
	s.requireScanCost(WithConflict, 0, 40)
	s.requireScanCost(WithConflict, 0, 0)
}

func TestFilteredScanEqualsFullScan(t *testing.T) {
	const keyCount = 1000
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		s, h := openTestStore(t, makeTestOptions(vfs.NewMem(), 256<<random.IntN(6))), newHistory(t)
		s.deliver(h.blocks, 1)
		s.writeQueueKeys(0, keyCount, true)
		// Each check compares two scanners of one view. It may run after later writes, checkpoints and scans.
		var checks []func()
		for range 300 {
			index := random.IntN(keyCount)
			switch random.IntN(12) {
			case 0, 1:
				s.writeQueueKeys(index, index+1, false)
			case 2:
				s.writeQueueKeys(index, index+random.IntN(200), true)
			case 3:
				operation := block.Operation{Key: formatQueueKey(index), Deleted: random.IntN(2) == 0}
				content := block.Block{Time: 2, Author: []byte("remote"), Operations: []block.Operation{operation}}
				s.deliver([]*testBlock{h.add(t, content, h.blocks[len(h.blocks)-1].hash)}, 1)
			case 4:
				_, err := s.Maintain()
				requireNoError(t, errors.Join(err, s.Checkpoint()))
			case 5, 6, 7:
				filter, limit := []Filter{WithValue, WithConflict}[random.IntN(2)], 1<<random.IntN(8)
				prefix, startAfter := formatQueueKey(index)[:random.IntN(11)], formatQueueKey(random.IntN(keyCount))[:random.IntN(12)]
				full, filtered, isLate := s.openScanner(prefix, startAfter), s.openScanner(prefix, startAfter), random.IntN(4) == 0
				if !isLate {
					filtered.SetFilter(filter)
				}
				checks = append(checks, func() {
					if isLate {
						filtered.SetFilter(filter)
					}
					expected, _ := listMatches(t, full, filter, limit)
					if actual, _ := listMatches(t, filtered, filter, limit); !slices.Equal(actual, expected) {
						t.Fatalf("filter %d with prefix %q after %q found %q, expected %q", filter, prefix, startAfter, actual, expected)
					}
				})
			default:
				if len(checks) > 0 {
					index %= len(checks)
					checks[index]()
					checks = slices.Delete(checks, index, index+1)
				}
			}
		}
		for _, check := range checks {
			check()
		}
	})
}
