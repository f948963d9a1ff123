package topology

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
)

var sampleStatus = status{tabletCount: 3, followerCount: 4, isFollowing: true}

// These encodings change only together with wire.Revision.
var sampleMessages = map[string]message{
	"00 00000001 00000002 01 03613a31 0162 0003 0004 02": {kind: kindHello, hello: hello{1, 2, true, "a:1", "b"}, status: sampleStatus},
	"01 0162":         {kind: kindAlias, alias: "b"},
	"02 0003 0004 02": {kind: kindStatus, status: sampleStatus},
	"03":              {kind: kindMemberRequest},
	"04 0003 0004 02 0001 01 016e 03613a31 0162 0000 0000 01": {
		kind: kindMembers, status: sampleStatus, members: []Member{{"n", identity.RoleRelay, "a:1", "b", status{hasRelay: true}}},
	},
	"05": {kind: kindRebalance},
	"06": {kind: kindDisconnect},
	"07 0000 0000 00 0001 01 016e 03613a31 00 0000 0000 00": {
		kind: kindDialRequest, members: []Member{{Name: "n", Role: identity.RoleRelay, Address: "a:1"}},
	},
}

func TestControlEncodingsAreUnchanged(t *testing.T) {
	for expected, sample := range sampleMessages {
		frame := encodeMessage(sample)
		decoded, err := decodeMessage(frame)
		if hex.EncodeToString(frame) != strings.ReplaceAll(expected, " ", "") || err != nil || !reflect.DeepEqual(decoded, sample) {
			t.Errorf("kind %d encodes as %x and decodes as %+v, %v; expected %s", sample.kind, frame, decoded, err, expected)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, sample := range sampleMessages {
		f.Add(encodeMessage(sample))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		first, err := decodeMessage(frame)
		if err != nil {
			return
		}
		if second, err := decodeMessage(encodeMessage(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v, %v", first, second, err)
		}
	})
}
