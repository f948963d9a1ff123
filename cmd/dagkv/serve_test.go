package main

import "testing"

func TestServeDeletesNothingByAgeByDefault(t *testing.T) {
	for _, name := range []string{"tombstone-retention", "retention-age"} {
		if value := newServeCommand().Flags().Lookup(name).DefValue; value != "0s" {
			t.Errorf("--%s has the default %s, expected 0s", name, value)
		}
	}
}
