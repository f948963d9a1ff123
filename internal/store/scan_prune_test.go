package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestScanOutlivesThePruningOfItsValues(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "data", Manual: true, CacheBytes: 1})
	check(err)
	defer func() { check(s.Close()) }()
	check(s.Write(&Write{Author: "writer"}))
	const keyCount = 10
	writeAll := func(value string) {
		for i := range keyCount {
			check(s.Write(&Write{Author: "writer", Operations: []Operation{{Key: fmt.Appendf(nil, "key/%d", i), Value: []byte(value)}}}))
		}
	}
	writeAll("old")
	scanner, err := s.NewScanner(nil, nil)
	check(err)
	defer func() { check(scanner.Close()) }()

	writeAll("new")
	check(s.Checkpoint())
	for more := true; more; {
		more, err = s.Prune(Prefix{End: s.View().End, Heads: s.View().Heads})
		check(err)
	}
	if s.View().Horizon.End != s.View().End {
		t.Fatalf("horizon = %d, expected the whole log of %d blocks", s.View().Horizon.End, s.View().End)
	}
	for range keyCount {
		key, live, err := scanner.Next()
		check(err)
		content, err := scanner.ReadContent(live[0])
		if check(err); string(content.Value) != "old" {
			t.Fatalf("value of %s = %q, expected that of the scan's view", key, content.Value)
		}
	}
}

// The log records the heads of a prefix only every frontier.PrefixHeadsInterval blocks.
func TestPruneBudgetAppliesToFewLargeBlocks(t *testing.T) {
	t.Parallel()
	const blockCount, valueBytes, budgetBytes = 40, 64 << 10, 1 << 20
	s, random := openTestStore(t, makeTestOptions(vfs.NewMem(), 500)), rand.NewChaCha8([32]byte{})
	requireNoError(t, s.Write(&Write{Author: "local"}))
	for range blockCount {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		requireNoError(t, s.Write(makePut("key", string(value))))
	}
	s.confirmBelow(s.View().End, true)
	requireNoError(t, s.Checkpoint())
	prefix, err := s.ProposePrune(budgetBytes)
	if requireNoError(t, err); (s.View().End-prefix.End)*valueBytes > budgetBytes || prefix.End == s.View().End {
		t.Errorf("the prefix has %d of %d blocks, expected a remainder of 1 to %d", prefix.End, s.View().End, budgetBytes/valueBytes)
	}
}
