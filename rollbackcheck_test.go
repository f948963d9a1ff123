package dagkv

import (
	"testing"
	"time"
)

func TestAnnouncedPeerDoesNotLengthenTheWaitForASilentOne(t *testing.T) {
	announced := byteCounts{received: 2000, sent: 1500}
	for total, expected := range map[byteCounts]time.Duration{
		{2000, 1500}: unconnectedCheckTimeout,
		{2000, 1800}: connectedCheckTimeout,
		{2100, 1800}: answeredCheckTimeout,
	} {
		if timeout := getRollbackCheckTimeout(total, announced); timeout != expected {
			t.Errorf("timeout = %v for the total %+v, expected %v", timeout, total, expected)
		}
	}
}
