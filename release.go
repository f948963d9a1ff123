package dagkv

import (
	"reflect"
	"runtime/debug"
	"strings"

	"github.com/norvane/dagkv/internal/readiness"
)

// nextRelease is the version that the section "Unreleased" of CHANGELOG.md will get. Raise it after each release.
const nextRelease = "v0.5.0"

// GetRelease returns the version of the dagkv module in this program. A build of a tagged commit returns the tag.
// Any other returns a prerelease, such as "v0.5.0-20270109225016-47eee0312345" with the time and hash of its commit,
// or "v0.5.0-dev" if the build does not record them.
func GetRelease() string {
	if info, found := debug.ReadBuildInfo(); found {
		for _, module := range append(info.Deps, &info.Main) {
			if module.Path == reflect.TypeFor[Node]().PkgPath() {
				return formatRelease(module.Version)
			}
		}
	}
	return formatRelease("")
}

// formatRelease replaces the placeholders that the go command records as moduleVersion when it finds no tag.
func formatRelease(moduleVersion string) string {
	if moduleVersion == "" || moduleVersion == "(devel)" || moduleVersion == "v0.0.0" {
		return nextRelease + "-dev"
	}
	if commit, isUntagged := strings.CutPrefix(moduleVersion, "v0.0.0-"); isUntagged {
		moduleVersion = nextRelease + "-" + commit
	}
	return moduleVersion[:min(len(moduleVersion), readiness.MaxTextBytes)]
}
