package protocol

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"testing"

	"github.com/norvane/dagkv"
)

// FuzzDocumentLine checks that an accepted line means the same after encoding.
func FuzzDocumentLine(f *testing.F) {
	f.Add([]byte(`{"key":"a\n","value":{"b":1.10,"c":"\ud83d"},"versions":["2","1"],"conflicts":1}`))
	f.Add([]byte(`{"error":{"code":"busy","message":"m"}}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		document, err := DecodeDocument(line)
		if err != nil || document.Value == nil || document.Versions == nil || document.ConflictCount < 0 {
			return
		}
		encoded := StreamDocument(nil, document, KeepBuffer)
		if decoded, err := DecodeDocument(encoded); err != nil || !reflect.DeepEqual(decoded, document) {
			t.Fatalf("%s decoded as %+v, %v; expected %+v", encoded, decoded, err, document)
		}
	})
}

// FuzzParseRanks checks that any member name survives both separators.
func FuzzParseRanks(f *testing.F) {
	f.Add("a:b=1", uint32(4294967295))
	f.Add("", uint32(0))
	f.Fuzz(func(t *testing.T, member string, rank uint32) {
		if _, err := ParseRanks([]string{member}); err != nil && !errors.Is(err, dagkv.ErrInvalid) {
			t.Fatalf("ParseRanks(%q) = %v, expected ErrInvalid", member, err)
		}
		for _, separator := range ":=" {
			if ranks, err := ParseRanks([]string{fmt.Sprintf("%s%c%d", member, separator, rank)}); err != nil || !maps.Equal(ranks, map[string]uint32{member: rank}) {
				t.Fatalf("member %q with rank %d was parsed as %v, %v", member, rank, ranks, err)
			}
		}
	})
}
