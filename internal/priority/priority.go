package priority

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

var remainingPauses atomic.Int32
var pause, _ = time.ParseDuration(os.Getenv("PAUSE"))

func RecordCall() { remainingPauses.Store(64) }

func Yield() {
	if pause > 0 && remainingPauses.Load() > 0 {
		remainingPauses.Add(-1)
		time.Sleep(pause)
	} else {
		runtime.Gosched()
	}
}
