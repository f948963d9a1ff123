package fileutil

import (
	"fmt"
	"runtime"
	"time"
)

// Stamp is the metadata of an unmodified file that a copy cannot preserve all of.
type Stamp struct {
	Inode uint64
	// BirthNanos is the modification time on a file system without birth times. ChangeNanos is 0 on one without change times.
	BirthNanos, ChangeNanos int64
}

// ReadIdentity returns a text that differs for a copy of the file at path, and that
// renaming, chmod and chown leave unchanged. Stores of format 1 hold these texts.
func ReadIdentity(path string) (string, error) {
	s, err := ReadStamp(path)
	if err != nil {
		return "", err
	}
	if runtime.GOOS == "windows" {
		return fmt.Sprintf("%d.%d/%d", s.Inode>>32, uint32(s.Inode), s.BirthNanos), nil
	}
	return fmt.Sprintf("%d/%d.%d", s.Inode, s.BirthNanos/1e9, s.BirthNanos%1e9), nil
}

// IsSameFile reports whether later is the stamp of the file that s was read from, rather than that of a copy.
//
// A copy has a new inode and a new change time. The original keeps one of them: chmod and
// chown set only the change time, and a remount of FAT, exFAT or FUSE only renumbers inodes.
func (s Stamp) IsSameFile(later Stamp) bool {
	return isSameTime(s.BirthNanos, later.BirthNanos) && (s.Inode == later.Inode || s.ChangeNanos != 0 && isSameTime(s.ChangeNanos, later.ChangeNanos))
}

// isSameTime allows for FAT, which stores a local time in steps of 10 ms to 2 s: a remount may round it, and apply another time zone.
func isSameTime(earlierNanos, laterNanos int64) bool {
	const finestStep, coarsestStep, zoneStep, maxZoneShift = 10 * time.Millisecond, 2 * time.Second, 15 * time.Minute, 26 * time.Hour
	shift := time.Duration(laterNanos - earlierNanos)
	if shift == 0 || time.Duration(laterNanos)%finestStep != 0 {
		return shift == 0
	}
	zoneShift := shift.Round(zoneStep)
	return zoneShift.Abs() <= maxZoneShift && (shift-zoneShift).Abs() < coarsestStep
}
