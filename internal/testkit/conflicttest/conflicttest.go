// Package conflicttest gives a node concurrent writes without other nodes.
package conflicttest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
)

// ImportVersions merges one version of key per value, none of which supersedes another.
// Value i has the author "author-i" and the time firstUnixMilliseconds + i.
func ImportVersions(t testing.TB, node *dagkv.Node, key string, firstUnixMilliseconds uint64, values ...[]byte) {
	t.Helper()
	genesis, err := block.ParseHash(string(node.Status().Dataset))
	if err != nil {
		t.Fatal(err)
	}
	file := car.AppendHeader(nil, []block.Hash{genesis})
	var encoder block.Encoder
	for i, value := range values {
		content := &block.Block{
			Time: firstUnixMilliseconds + uint64(i), Author: fmt.Append(nil, "author-", i),
			Operations: []block.Operation{{Key: []byte(key), Value: value}},
		}
		canonical, err := encoder.Encode(content, []block.Hash{genesis}, []uint16{0})
		if err != nil {
			t.Fatal(err)
		}
		file = car.AppendBlock(file, sha256.Sum256(canonical), canonical)
	}
	if _, err := node.ImportHistory(t.Context(), bytes.NewReader(file)); err != nil {
		t.Fatal(err)
	}
}
