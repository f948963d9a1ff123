//go:build !windows

package fileutil

import "github.com/cockroachdb/pebble/v2/vfs"

// addDirectoryFlush returns directory: only on Windows does its Sync do nothing.
func addDirectoryFlush(directory vfs.File, _ string) vfs.File { return directory }
