package defect

import "testing"

func TestEveryDefectApplies(t *testing.T) {
	for name, d := range ByName {
		if _, err := d.Apply("../../.."); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
