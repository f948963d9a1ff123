package fileutil

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// ReadStamp returns the stamp of a file or directory whose content never changes.
func ReadStamp(path string) (Stamp, error) {
	file, err := os.Open(path)
	if err != nil {
		return Stamp{}, err
	}
	defer file.Close()
	var info windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info); err != nil {
		return Stamp{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return Stamp{Inode: uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow), BirthNanos: info.CreationTime.Nanoseconds()}, nil
}
