package frontier

import (
	"reflect"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

func TestPurgesOfTheThirdReleaseBecomeUnsignedClaims(t *testing.T) {
	merged, collected := block.Dot{Writer: 1, Sequence: 9}, block.Dot{Writer: 1, Sequence: 4}
	stored := appendRefs(appendRefs(codec.AppendUints(nil, 20, 10), []block.Ref{{Dot: merged}}), []block.Ref{{Dot: collected}})
	expected := Purges{PurgeWitnesses{purgeproof.Claims{{Dot: merged, TimeLimit: 100}}, []block.Dot{collected}}, 20, 10}
	for _, mutation := range []mergelog.Mutation{{Key: keyspace.Purges, Value: codec.AppendUints(stored, 100)}, expected.MakeMutation()} {
		f := New()
		if f.ApplyMutation(mutation); !reflect.DeepEqual(f.Purges, expected) {
			t.Errorf("%x decodes as %+v, expected %+v", mutation.Value, f.Purges, expected)
		}
	}
	if !expected.MayHaveSuperseded(block.Version{Time: 99}) || expected.MayHaveSuperseded(block.Version{Time: 100}) {
		t.Error("MayHaveSuperseded does not end at the time limit 100")
	}
}
