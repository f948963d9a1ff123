package fileutil

import "github.com/cockroachdb/pebble/v2/vfs"

// IsDeleted is false, since Windows does not delete a file that Go has opened.
func IsDeleted(vfs.File) bool { return false }
