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

// The last number of a cursor, if it has one, is one of these. The required heads follow the second.
const suffixReset, suffixRequiredHeads = 1, 2

// stampedValuesBit shares a number with reportedEnd, so that the fourth release ignores it as the end of a hole of another log.
const stampedValuesBit = 1 << 62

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
	// hasStampedValues says that the consumer has received a patch, so that a later write may alter a merge that it holds.
	hasStampedValues bool
	// requiredHeads cover the later blocks on which the lines before the cursor depend. If one is lost, only a reset corrects those lines.
	// The slice is replaced, never modified.
	requiredHeads []block.Ref
	// requiredEnd is the length of a prefix of this node's log that requiredHeads cover. It is not part of the text.
	requiredEnd uint64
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
	readHeads := func() (heads []block.Ref) {
		for range reader.Count(reader.Len()) {
			var head block.Ref
			reader.Fill(head.ID[:])
			head.Dot = block.ReadDot(reader)
			heads, areDotsValid = append(heads, head), areDotsValid && head.Dot.IsValid()
		}
		return heads
	}
	for _, head := range readHeads() {
		cursor.heads[head.ID] = head.Dot
	}
	if reader.Len() > 0 {
		number := reader.Uint()
		cursor.reportedEnd, cursor.hasStampedValues = number&^stampedValuesBit, number&stampedValuesBit != 0
	}
	if reader.Len() > 0 {
		if cursor.needsReset = reader.Uint() == suffixReset; !cursor.needsReset {
			cursor.requiredHeads = readHeads()
		}
	}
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
	encoded, number := appendHeads(c.dataset[:], c.listHeads()), c.reportedEnd
	if c.hasStampedValues {
		number |= stampedValuesBit
	}
	switch {
	case c.needsReset:
		encoded = codec.AppendUints(encoded, number, suffixReset)
	case len(c.requiredHeads) > 0:
		encoded = appendHeads(codec.AppendUints(encoded, number, suffixRequiredHeads), c.requiredHeads)
	case number > 0:
		encoded = codec.AppendUints(encoded, number)
	}
	return changeCursorPrefix + base64.RawURLEncoding.EncodeToString(encoded)
}

func appendHeads(encoded []byte, heads []block.Ref) []byte {
	encoded = codec.AppendUints(encoded, uint64(len(heads)))
	for _, head := range heads {
		encoded = head.Dot.Append(append(encoded, head.ID[:]...))
	}
	return encoded
}

// requirePrefix makes c require the log up to position end, which view includes.
func (c *changeCursor) requirePrefix(view *store.View, end uint64) {
	if end > c.requiredEnd {
		c.requiredHeads, c.requiredEnd = block.ListRefs(store.ListLinks(view.Heads)), view.End
	}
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
	if c.requiredEnd <= view.End {
		c.requiredHeads, c.requiredEnd = nil, view.End
	}
	c.reportedEnd = 0
	if hole, found := view.FindNextHole(view.End - 1); found && hole.EndsWithoutHead() {
		c.reportedEnd = hole.End
	}
}

func (c *changeCursor) clone() changeCursor {
	clone := *c
	clone.heads = maps.Clone(c.heads)
	return clone
}

// advance adds the block at index of source, whose parents c must cover.
func (c *changeCursor) advance(source *store.LogPack, index int) {
	for _, parent := range source.Parents(index) {
		delete(c.heads, source.Table[parent].ID())
	}
	link := source.GetBlockLink(index)
	c.heads[link.Hash.ID()] = link.Dot
}
