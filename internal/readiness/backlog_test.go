package readiness

import (
	"testing"
	"time"
)

func TestUploadMeterFollowsTheUnconfirmedWrites(t *testing.T) {
	var meter UploadMeter
	meter.RecordWrites(startTime, 1, UnknownByteCount)
	for i := range uint64(2 * maxUploadSamples) {
		meter.RecordWrites(startTime.Add(time.Duration(i)*time.Second), 2+i, 1000)
	}
	now := startTime.Add(time.Minute)
	for _, test := range []struct {
		confirmedEnd uint64
		expected     Backlog
	}{
		{0, Backlog{1, UnknownByteCount, time.Minute}},
		{11, Backlog{1, (2*maxUploadSamples - 10) * 1000, 50 * time.Second}},
		{2*maxUploadSamples + 1, Backlog{BlockCount: 1}},
	} {
		meter.RecordConfirmed(test.confirmedEnd)
		if backlog := meter.GetBacklog(now, 1); backlog != test.expected || len(meter.samples) > maxUploadSamples {
			t.Errorf("backlog after %d confirmed = %+v in %d samples, expected %+v", test.confirmedEnd, backlog, len(meter.samples), test.expected)
		}
	}
}
