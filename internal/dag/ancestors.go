package dag

import (
	"errors"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
)

// ErrUnknownBlock means that the log cannot tell the ancestors of a block.
var ErrUnknownBlock = errors.New("a block is not merged here, or its links cannot be read")

// Ancestors is a set of log positions that is closed under ancestors.
type Ancestors struct {
	// Every position below floor is a member.
	floor  uint64
	others *roaring64.Bitmap
}

// FindAncestors returns the given blocks and their ancestors.
func FindAncestors(log Log, ids []block.ID) (*Ancestors, error) {
	if len(ids) == 0 {
		return &Ancestors{others: roaring64.New()}, nil
	}
	p, err := NewPlan(log, Request{Have: ids, Complete: true})
	for done := false; err == nil && !done && p.exact; {
		done, err = p.walk()
	}
	if err != nil {
		return nil, err
	}
	if !p.exact {
		return nil, ErrUnknownBlock
	}
	return &Ancestors{p.cursor, p.stored}, nil
}

// Contains reports whether the block at position is a member. On a pruned log it
// is also true for every pruned position.
func (a *Ancestors) Contains(position uint64) bool {
	return position < a.floor || a.others.Contains(position)
}

// Floor returns the length of a log prefix whose blocks are all members.
func (a *Ancestors) Floor() uint64 { return a.floor }
