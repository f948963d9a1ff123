package dagkv

import (
	"testing"
	"time"
)

func TestPurgesNeedAPositiveRetentionOnARelay(t *testing.T) {
	for _, test := range []struct {
		option, expected time.Duration
		isRelay          bool
	}{{0, 0, true}, {-time.Second, 0, true}, {time.Hour, time.Hour, true}, {time.Hour, 0, false}} {
		options := Options{TombstoneRetention: test.option}
		if actual := options.getTombstoneRetention(test.isRelay); actual != test.expected {
			t.Errorf("the retention is %v for %+v", actual, test)
		}
	}
}
