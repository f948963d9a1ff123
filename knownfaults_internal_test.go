package dagkv

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultRepeatedRebuildsAreHoursApart(t *testing.T) {
	var backoff rebuildBackoff
	var delay time.Duration
	for range 7 {
		delay = backoff.takeDelay(backoff.lastEnd)
		backoff.lastEnd = backoff.lastEnd.Add(delay)
	}
	knownfault.ExpectFailure(t, delay <= time.Minute, "a damaged index waits "+delay.String()+" for its rebuild")
}
