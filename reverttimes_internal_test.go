package dagkv

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
)

// PutAsEarlierRelease merges the block that this node would write under the second release, with blockTime as its possibly raised time.
// keys are sorted. If isCarried, the block is a carrier of that one.
func (n *Node) PutAsEarlierRelease(ctx context.Context, blockTime time.Time, isCarried bool, value string, keys ...string) error {
	const hour = 500_000
	dot := block.Dot{Writer: hour<<block.WriterRandomBits | block.Writer(rand.Uint32()), Sequence: 1}
	content := &block.Block{Dot: dot, Time: uint64(blockTime.UnixMilli()), Author: []byte(n.credentials.Name)}
	if isCarried {
		content.Origin, content.Dot.Writer = &block.Origin{HashPrefix: rand.Uint64(), Dot: dot}, block.NewWriter(time.Now(), rand.Uint64())
	}
	for _, key := range keys {
		live, err := n.gate.Store.FindVersions([]byte(key))
		if err != nil {
			return err
		}
		operation := block.Operation{Key: []byte(key), Value: []byte(value)}
		for _, entry := range slices.Backward(live) {
			operation.Supersedes = append(operation.Supersedes, entry.Version)
		}
		content.Operations = append(content.Operations, operation)
	}
	return n.importAboveHeads(ctx, content)
}

// MakeWinnerCarrier returns a function that merges a carrier of the present winner of key.
func (n *Node) MakeWinnerCarrier(key string) (func(context.Context) error, error) {
	live, err := n.gate.Store.FindVersions([]byte(key))
	if err != nil {
		return nil, err
	}
	content, err := n.gate.Store.ReadContent([]byte(key), live[0])
	return func(ctx context.Context) error {
		return n.importAboveHeads(ctx, &block.Block{
			Dot: block.Dot{Writer: block.NewWriter(time.Now(), rand.Uint64()), Sequence: 1}, Time: live[0].Version.Time, Author: content.Author,
			Origin: &block.Origin{HashPrefix: live[0].Version.HashPrefix, Dot: live[0].Dot}, Operations: []block.Operation{{Key: []byte(key), Value: content.Value}},
		})
	}, err
}

func (n *Node) importAboveHeads(ctx context.Context, content *block.Block) error {
	var heads []block.Hash
	var parents []uint16
	for index, head := range n.gate.Store.View().Heads {
		heads, parents = append(heads, head.Hash), append(parents, uint16(index))
	}
	canonical, err := new(block.Encoder).Encode(content, heads, parents)
	if err != nil {
		return err
	}
	_, err = n.ImportHistory(ctx, bytes.NewReader(car.AppendBlock(car.AppendHeader(nil, heads), sha256.Sum256(canonical), canonical)))
	return err
}
