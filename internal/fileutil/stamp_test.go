package fileutil

import (
	"testing"
	"time"
)

func TestStampTellsARemountFromACopy(t *testing.T) {
	const created, second, hour = 1_700_000_001_234_567_891, int64(time.Second), int64(time.Hour)
	const rounded, copied = created - created%(2*second), created + 60*second
	original := Stamp{7, created, created, false}
	for name, test := range map[string]struct {
		later    Stamp
		expected bool
	}{
		"unchanged":                     {original, true},
		"chown":                         {Stamp{7, created, copied, false}, true},
		"remount":                       {Stamp{8, created, created, false}, true},
		"remount that rounds the times": {Stamp{8, rounded, rounded, false}, true},
		"remount in another time zone":  {Stamp{8, rounded - 11*hour/2, rounded - 11*hour/2, false}, true},
		"copy":                          {Stamp{8, copied, copied, false}, false},
		"copy into the freed inode":     {Stamp{7, copied, copied, false}, false},
		"copy that preserves the times": {Stamp{8, created, copied, false}, false},
		"copy a millisecond later":      {Stamp{8, created + 1e6, created + 1e6, false}, false},
		"no birth time, unchanged":      {Stamp{7, created, created, true}, true},
		"no birth time, remount":        {Stamp{8, created, created, true}, true},
		// A chmod of the original gives the same stamp, so it must count as a copy too.
		"no birth time, rsync into its inode": {Stamp{7, created, copied, true}, false},
		"copy on FAT":                         {Stamp{8, rounded + 60*second, rounded, false}, false},
		"copy on FAT exactly two days later":  {Stamp{8, rounded + 48*hour, rounded, false}, false},
	} {
		if actual := original.IsSameFile(test.later); actual != test.expected {
			t.Errorf("%s: IsSameFile = %v, expected %v", name, actual, test.expected)
		}
	}
	if (Stamp{7, created, 0, false}).IsSameFile(Stamp{8, created, 0, false}) {
		t.Error("a copy that preserves the birth time passes for its original where files have no change time")
	}
}
