//go:build !linux

package fileutil

import "github.com/cockroachdb/pebble/v2/vfs"

// addDirectRetry returns its arguments: only Linux has the retry.
func addDirectRetry(file vfs.File, err error) (vfs.File, error) { return file, err }

func evictCleanPages(uintptr) bool { return false }
