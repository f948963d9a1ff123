package fileutil

import (
	"testing"
	"time"
)

func TestStampTellsARemountFromACopy(t *testing.T) {
	const created, second, hour = 1_700_000_001_234_567_891, int64(time.Second), int64(time.Hour)
	const rounded, copied = created - created%(2*second), created + 60*second
	original := Stamp{7, created, created}
	for name, test := range map[string]struct {
		later    Stamp
		expected bool
	}{
		"unchanged":                          {original, true},
		"chown":                              {Stamp{7, created, copied}, true},
		"remount":                            {Stamp{8, created, created}, true},
		"remount that rounds the times":      {Stamp{8, rounded, rounded}, true},
		"remount in another time zone":       {Stamp{8, rounded - 11*hour/2, rounded - 11*hour/2}, true},
		"copy":                               {Stamp{8, copied, copied}, false},
		"copy into the freed inode":          {Stamp{7, copied, copied}, false},
		"copy that preserves the times":      {Stamp{8, created, copied}, false},
		"copy a millisecond later":           {Stamp{8, created + 1e6, created + 1e6}, false},
		"copy on FAT":                        {Stamp{8, rounded + 60*second, rounded}, false},
		"copy on FAT exactly two days later": {Stamp{8, rounded + 48*hour, rounded}, false},
	} {
		if actual := original.IsSameFile(test.later); actual != test.expected {
			t.Errorf("%s: IsSameFile = %v, expected %v", name, actual, test.expected)
		}
	}
	if (Stamp{7, created, 0}).IsSameFile(Stamp{8, created, 0}) {
		t.Error("a copy that preserves the birth time passes for its original where files have no change time")
	}
}
