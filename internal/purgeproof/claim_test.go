package purgeproof

import (
	"errors"
	"reflect"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
)

var relay = purgeprooftest.Signer{IsRelay: true}

func makePurge(writer block.Writer, sequence, tombstoneTime uint64, earlier ...Claim) *block.Block {
	operation := block.Operation{Key: []byte("key"), Deleted: true, Purged: true, Supersedes: []block.Version{{Time: tombstoneTime}}}
	content := &block.Block{Dot: block.Dot{Writer: writer, Sequence: sequence}, Operations: []block.Operation{operation}}
	SignBlock(relay, content, earlier)
	return content
}

func TestProofCoversTheDotAndTheOperations(t *testing.T) {
	for name, modify := range map[string]func(*block.Block){
		"nothing":       func(*block.Block) {},
		"dot":           func(content *block.Block) { content.Dot.Sequence++ },
		"key":           func(content *block.Block) { content.Operations[0].Key = []byte("other") },
		"tombstone":     func(content *block.Block) { content.Operations[0].Supersedes[0].HashPrefix++ },
		"time limit":    func(content *block.Block) { content.Proof[0]++ },
		"absent proof":  func(content *block.Block) { content.Proof = nil },
		"partial proof": func(content *block.Block) { content.Proof = content.Proof[:5] },
	} {
		content := makePurge(1, 1, 10)
		modify(content)
		claim := ReadBlockClaim(content)
		if err := claim.Verify(relay); errors.Is(err, ErrUnproven) != (name != "nothing") {
			t.Errorf("after a change of %s, Verify = %v", name, err)
		}
	}
}

func TestLaterPurgeReplacesTheClaimsThatItsRelayHad(t *testing.T) {
	first, concurrent := ReadBlockClaim(makePurge(1, 5, 30)), ReadBlockClaim(makePurge(2, 1, 10))
	claims := Claims{first}.Add(concurrent, first)
	if !reflect.DeepEqual(claims, Claims{first, concurrent}) {
		t.Fatalf("the claims are %v, expected both concurrent ones", claims)
	}
	if decoded := ReadClaims(codec.NewReader(claims.Append(nil))); !reflect.DeepEqual(decoded, claims) {
		t.Errorf("the claims decode as %v, expected %v", decoded, claims)
	}
	later := ReadBlockClaim(makePurge(3, 1, 20, claims...))
	if claims = claims.Add(later).Add(first); len(claims) != 1 || claims[0].Dot != later.Dot || claims.GetTimeLimit() != 31 {
		t.Errorf("the claims are %v, expected the last one with the time limit 31", claims)
	}
}
