package attachment

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
)

func TestOnlyARetentionAgeFollowsTheWallClock(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		retentionAge, wallAge, runningAge time.Duration
		isExpired                         bool
	}{
		{0, 60 * day, day, false},
		{0, -60 * day, 30 * day, true},
		{7 * day, 7 * day, 0, true},
		{7 * day, -60 * day, 7 * day, true},
		{90 * day, 60 * day, day, false},
		{90 * day, 90 * day, day, true},
		{90 * day, 30 * day, 30 * day, true},
	} {
		s := &Service{config: Config{RetentionAge: c.retentionAge}}
		if age := s.getAge(mark{makeMark(c.wallAge).since, makeMark(c.runningAge).startedAt}); (age >= s.getRetention()) != c.isExpired {
			t.Errorf("%+v has the age %v", c, age)
		}
	}
}

func TestMarksWithoutRunningTimesKeepTheirDates(t *testing.T) {
	host, ref, since := &testHost{disk: vfs.NewMem()}, files.ComputeRef(nil), time.Now().Add(-maxRetention).Truncate(time.Second)
	content := appendChecksum(codec.AppendUints(ref.Append(nil), uint64(since.UnixMilli())))
	requireNoError(t, errors.Join(host.disk.MkdirAll("attachments", 0o700), fileutil.WriteFile(host.disk, "attachments/"+marksFileName, content)))
	s := openService(t, host, true)
	if m := s.collector.marks[ref]; !m.since.Equal(since) || s.getAge(m) > time.Hour {
		t.Errorf("the mark is %+v", m)
	}
}

func TestRelayRemembersAnErasedFileAcrossARestart(t *testing.T) {
	host := &testHost{disk: vfs.NewMem()}
	config := makeConfig(host, host.disk, true)
	config.RetentionAge = time.Hour
	s, err := Open(t.Context(), config)
	requireNoError(t, err)
	erased, other := files.ComputeRef([]byte("erased")), files.ComputeRef([]byte("other"))
	s.adoptMark(erased, config.RetentionAge)
	requireNoError(t, errors.Join(s.collect(), s.collect(), s.saveMarks()))
	s.Close()

	s, err = Open(t.Context(), config)
	requireNoError(t, err)
	defer s.Close()
	if erasedAge, otherAge := s.convertMarkAge(erased, 1), s.convertMarkAge(other, 1); erasedAge < s.getRetention() || otherAge != time.Millisecond {
		t.Errorf("a peer's age of 1 ms counts as %v for the erased file and %v for another, expected the retention and 1 ms", erasedAge, otherAge)
	}
	if age := s.convertMarkAge(erased, 0); age != 0 {
		t.Errorf("a new upload of the erased content has the age %v, expected 0", age)
	}
}
