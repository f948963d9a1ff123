package fileutil

import "golang.org/x/sys/unix"

// bypassPageCache is best effort. Without O_DIRECT, as on FUSE, it evicts the first page of the file.
func bypassPageCache(descriptor uintptr) {
	if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT); err != nil {
		_ = unix.Fadvise(int(descriptor), 0, PageBytes, unix.FADV_DONTNEED)
	}
}

func evictCleanPages(descriptor uintptr) bool {
	return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) == nil
}
