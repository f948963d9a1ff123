// Package conflicttest gives a node concurrent writes without other nodes.
package conflicttest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
)

// ImportVersions merges one version of key per value, none of which supersedes another.
// Value i has the author "author-i" and the time firstUnixMilliseconds + i.
func ImportVersions(t testing.TB, node *dagkv.Node, key string, firstUnixMilliseconds uint64, values ...[]byte) {
	t.Helper()
	importKeyVersions(t, node, []string{key}, firstUnixMilliseconds, values)
}

// ImportExcessiveConflicts gives 1,000 keys more live versions than one block can supersede, and returns the keys.
func ImportExcessiveConflicts(t testing.TB, node *dagkv.Node) []string {
	t.Helper()
	keys := make([]string, 1000)
	for i := range keys {
		keys[i] = fmt.Sprintf("/conflicts/%04d", i)
	}
	importKeyVersions(t, node, keys, 1000, make([][]byte, block.MaxSupersedes/len(keys)+2))
	return keys
}

// importKeyVersions takes sorted keys.
func importKeyVersions(t testing.TB, node *dagkv.Node, keys []string, firstUnixMilliseconds uint64, values [][]byte) {
	t.Helper()
	genesis, err := block.ParseHash(string(node.Status().Dataset))
	if err != nil {
		t.Fatal(err)
	}
	file := car.AppendHeader(nil, []block.Hash{genesis})
	var encoder block.Encoder
	for i, value := range values {
		content := &block.Block{Time: firstUnixMilliseconds + uint64(i), Author: fmt.Append(nil, "author-", i)}
		content.Dot = block.Dot{Writer: block.NewWriter(time.Now(), rand.Uint64()), Sequence: 1}
		for _, key := range keys {
			content.Operations = append(content.Operations, block.Operation{Key: []byte(key), Value: value})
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
