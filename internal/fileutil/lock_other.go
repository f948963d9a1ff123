//go:build unix && !linux

package fileutil

import "os"

func setFileLock(file *os.File, isLocked bool) error { return setFlock(file, isLocked) }
