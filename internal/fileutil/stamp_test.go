package fileutil

import (
	"testing"
	"time"
)

func TestStampTellsARemountFromACopy(t *testing.T) {
	const created, second, hour = 1_700_000_001_234_567_891, int64(time.Second), int64(time.Hour)
	const rounded, copied = created - created%(2*second), created + 60*second
	original := Stamp{7, created, created, false, 0}
	for name, test := range map[string]struct {
		later    Stamp
		expected bool
	}{
		"unchanged":                     {original, true},
		"chown":                         {Stamp{7, created, copied, false, 0}, true},
		"remount":                       {Stamp{8, created, created, false, 0}, true},
		"remount that rounds the times": {Stamp{8, rounded, rounded, false, 0}, true},
		"remount in another time zone":  {Stamp{8, rounded - 11*hour/2, rounded - 11*hour/2, false, 0}, true},
		"copy":                          {Stamp{8, copied, copied, false, 0}, false},
		"copy into the freed inode":     {Stamp{7, copied, copied, false, 0}, false},
		"copy that preserves the times": {Stamp{8, created, copied, false, 0}, false},
		"copy a millisecond later":      {Stamp{8, created + 1e6, created + 1e6, false, 0}, false},
		"no birth time, unchanged":      {Stamp{7, created, created, true, 0}, true},
		"no birth time, remount":        {Stamp{8, created, created, true, 0}, true},
		// A chmod of the original gives the same stamp, so it must count as a copy too.
		"no birth time, rsync into its inode": {Stamp{7, created, copied, true, 0}, false},
		"copy on FAT":                         {Stamp{8, rounded + 60*second, rounded, false, 0}, false},
		"copy on FAT exactly two days later":  {Stamp{8, rounded + 48*hour, rounded, false, 0}, false},
	} {
		if actual := original.IsSameFile(test.later); actual != test.expected {
			t.Errorf("%s: IsSameFile = %v, expected %v", name, actual, test.expected)
		}
	}
	if (Stamp{7, created, 0, false, 0}).IsSameFile(Stamp{8, created, 0, false, 0}) {
		t.Error("a copy that preserves the birth time passes for its original where files have no change time")
	}
}
