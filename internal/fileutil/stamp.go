package fileutil

import (
	"fmt"
	"runtime"
	"time"
)

// Stamp is the metadata of an unmodified file that a copy cannot preserve all of.
type Stamp struct {
	Inode uint64
	// ChangeNanos is 0 on a file system without change times.
	BirthNanos, ChangeNanos int64
	// LacksBirthTime says that BirthNanos is the modification time, which a copy can preserve.
	LacksBirthTime bool
	// Generation differs between the files that have had one Inode. It is 0 if it is unknown, or if there is a birth time.
	Generation uint32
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
// A copy has a new change time, and a new inode or birth time. The original keeps one of these: chmod and chown set only the
// change time, and a remount of FAT, exFAT or FUSE only renumbers inodes. Without a birth time or a generation the inode proves
// nothing, since a copy can receive the freed inode of its original. A chmod or chown then counts as a copy.
func (s Stamp) IsSameFile(later Stamp) bool {
	isSameInode := s.Inode == later.Inode && (!later.LacksBirthTime || s.Generation != 0 && s.Generation == later.Generation)
	return isSameTime(s.BirthNanos, later.BirthNanos) && (isSameInode || s.ChangeNanos != 0 && isSameTime(s.ChangeNanos, later.ChangeNanos))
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
