//go:build defects

package defect

// enabledName is set by Enable, or by the linker's -X flag.
var enabledName string

// IsEnabled reports whether name is the enabled defect.
func IsEnabled(name Name) bool { return string(name) == enabledName }

// Enable replaces the enabled defect. The empty name enables none. No injection point may run concurrently.
func Enable(name Name) { enabledName = string(name) }
