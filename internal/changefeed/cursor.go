package changefeed

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

const changeCursorPrefix = "c1"

// changeCursor is the heads of the blocks that a change feed has passed. Those are closed
// under ancestors, so the heads name them on every replica, whatever the order of its log.
type changeCursor struct {
	// dataset is a prefix of the genesis block's hash.
	dataset [4]byte
	heads   map[block.ID]block.Dot
	// reportedEnd is the end of the last hole that was a gap or has late ancestors, or 0. Passing one may not change the heads.
	reportedEnd uint64
	// needsReset says that the consumer's keys may differ from those of the passed blocks, so that only a reset corrects them.
	needsReset bool
}

func parseChangeCursor(text string, view *store.View) (changeCursor, error) {
	cursor := changeCursor{dataset: [4]byte(view.Genesis[:]), heads: make(map[block.ID]block.Dot)}
	if text == CursorNow {
		cursor.moveToEnd(view)
	}
	if text == "" || text == CursorNow {
		return cursor, nil
	}
	encoded, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(text, changeCursorPrefix))
	reader, areDotsValid := codec.NewReader(encoded), true
	reader.Fill(cursor.dataset[:])
	for range reader.Count(reader.Len()) {
		var id block.ID
		reader.Fill(id[:])
		cursor.heads[id] = block.ReadDot(reader)
		areDotsValid = areDotsValid && cursor.heads[id].IsValid()
	}
	if reader.Len() > 0 {
		cursor.reportedEnd = reader.Uint()
	}
	cursor.needsReset = reader.Len() > 0
	// Only a well-formed text is reproduced.
	if !areDotsValid || cursor.String() != text {
		return cursor, fmt.Errorf("%w: %.64q is not a cursor of the change feed", api.ErrInvalid, text)
	}
	if cursor.dataset != [4]byte(view.Genesis[:]) {
		return cursor, fmt.Errorf("%w: it is from another dataset", api.ErrCursorExpired)
	}
	return cursor, nil
}

func (c *changeCursor) String() string {
	encoded := codec.AppendUints(c.dataset[:], uint64(len(c.heads)))
	for _, head := range c.listHeads() {
		encoded = head.Dot.Append(append(encoded, head.ID[:]...))
	}
	if c.needsReset {
		encoded = codec.AppendUints(encoded, c.reportedEnd, 1)
	} else if c.reportedEnd > 0 {
		encoded = codec.AppendUints(encoded, c.reportedEnd)
	}
	return changeCursorPrefix + base64.RawURLEncoding.EncodeToString(encoded)
}

func (c *changeCursor) listHeads() []block.Ref {
	heads := make([]block.Ref, 0, len(c.heads))
	for id, dot := range c.heads {
		heads = append(heads, block.Ref{ID: id, Dot: dot})
	}
	slices.SortFunc(heads, func(a, b block.Ref) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return heads
}

// moveToEnd makes c cover all blocks of view.
func (c *changeCursor) moveToEnd(view *store.View) {
	clear(c.heads)
	for _, head := range view.Heads {
		c.heads[head.Hash.ID()] = head.Dot
	}
	c.reportedEnd = 0
	if hole, found := view.FindNextHole(view.End - 1); found && hole.EndsWithoutHead() {
		c.reportedEnd = hole.End
	}
}

func (c *changeCursor) clone() changeCursor {
	return changeCursor{c.dataset, maps.Clone(c.heads), c.reportedEnd, c.needsReset}
}

// advance adds the block at index of source, whose parents c must cover.
func (c *changeCursor) advance(source *store.LogPack, index int) {
	for _, parent := range source.Parents(index) {
		delete(c.heads, source.Table[parent].ID())
	}
	link := source.GetBlockLink(index)
	c.heads[link.Hash.ID()] = link.Dot
}
