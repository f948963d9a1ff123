package main

import "testing"

func TestDefectsMatchTheSource(t *testing.T) {
	t.Chdir("../..")
	for name, d := range defects {
		if _, err := d.readBrokenSource(); err != nil {
			t.Errorf("defect %s: %v", name, err)
		}
	}
}
