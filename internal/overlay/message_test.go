package overlay

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
)

// These encodings are released: change them only together with transport.Protocol.
func TestControlEncodingsAreUnchanged(t *testing.T) {
	load := status{tabletCount: 3, followerCount: 4, following: true}
	digestPadding := strings.Repeat("00", len(identity.RevocationDigest{})-1)
	for expected, sample := range map[string]message{
		"00 00000001 00000002 07" + digestPadding + " 01 03613a31 0003 0004 02": {kind: kindHello, hello: hello{1, 2, identity.RevocationDigest{7}, true, "a:1"}, status: load},
		"01 07" + strings.Repeat("00", 64*8-1):                                  {kind: kindRevocationSummary, summary: identity.RevocationSummary{{7}}},
		"02 0161 026263":                                                        {kind: kindRevocations, revocations: [][]byte{[]byte("a"), []byte("bc")}},
		"03 61":                                                                 {kind: kindRenewal, renewal: []byte("a")},
		"04 0003 0004 02":                                                       {kind: kindStatus, status: load},
		"05":                                                                    {kind: kindMemberRequest},
		"06 0003 0004 02 0001 01 016e 03613a31 0000 0000 01": {kind: kindMembers, status: load, members: []member{{"n", identity.RoleRelay, "a:1", status{hasRelay: true}}}},
		"07": {kind: kindRebalance},
		"08": {kind: kindGoodbye},
	} {
		frame := encodeMessage(sample)
		decoded, err := decodeMessage(frame)
		if hex.EncodeToString(frame) != strings.ReplaceAll(expected, " ", "") || err != nil || !reflect.DeepEqual(decoded, sample) {
			t.Errorf("kind %d encodes as %x and decodes as %+v, %v; expected %s", sample.kind, frame, decoded, err, expected)
		}
	}
}
