//go:build !defects

package defect

// IsEnabled is false in a build without the tag "defects".
func IsEnabled(Name) bool { return false }
