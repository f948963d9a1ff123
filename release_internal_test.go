package dagkv

import "testing"

func TestReleaseIsNeverAPlaceholder(t *testing.T) {
	for moduleVersion, expected := range map[string]string{
		"":        nextRelease + "-dev",
		"(devel)": nextRelease + "-dev",
		"v0.0.0":  nextRelease + "-dev",
		"v0.0.0-20270109225016-47eee0312345+dirty": nextRelease + "-20270109225016-47eee0312345+dirty",
		"v0.5.1": "v0.5.1",
	} {
		if actual := formatRelease(moduleVersion); actual != expected {
			t.Errorf("formatRelease(%q) = %q, expected %q", moduleVersion, actual, expected)
		}
	}
}
