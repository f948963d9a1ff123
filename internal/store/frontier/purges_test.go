package frontier

import (
	"testing"

	"github.com/norvane/dagkv/internal/block"
)

func TestUnknownPurgeTimeLimitStaysUnknown(t *testing.T) {
	witness, version := []block.Ref{{Dot: block.Dot{Writer: 1, Sequence: 1}}}, block.Version{Time: 1000}
	for name, forgetLimit := range map[string]func(*Frontier){
		"snapshot of an earlier release": func(f *Frontier) { f.AddPurges(witness, 0) },
		"index of an earlier release": func(f *Frontier) {
			mutation := f.Purges.MakeMutation()
			mutation.Value = mutation.Value[:len(mutation.Value)-2] // The limit 100 and the count of claims take one byte each.
			f.ApplyMutation(mutation)
		},
	} {
		f := New()
		f.AddPurges(witness, 100)
		if f.AddPurges(witness, 50); f.Purges.TimeLimit != 100 || f.Purges.MayHaveSuperseded(version) {
			t.Fatalf("TimeLimit = %d, expected 100, which excludes version %v", f.Purges.TimeLimit, version)
		}
		forgetLimit(f)
		if f.AddPurges(witness, 200); !f.Purges.MayHaveSuperseded(version) {
			t.Errorf("%s: TimeLimit = %d, expected 0", name, f.Purges.TimeLimit)
		}
	}
}
