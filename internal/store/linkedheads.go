package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// maxLinkedHeads limits linkedHeads.recent.
const maxLinkedHeads = 64

// linkedHeads records the heads that preceded each local commit since Open, other than the previous local block.
type linkedHeads struct {
	// recent has the last ones of count. Views share its array, so its elements never change.
	recent    []block.Ref
	count     uint64
	lastLocal block.Link
}

// addCommit takes the heads before and after a commit of local blocks.
func (l *linkedHeads) addCommit(before, after []Head) {
	refs := l.appendReceived(l.recent, before)
	l.count += uint64(len(refs) - len(l.recent))
	l.recent, l.lastLocal = refs[max(0, len(refs)-maxLinkedHeads):], after[len(after)-1].Link
}

func (l *linkedHeads) appendReceived(refs []block.Ref, heads []Head) []block.Ref {
	for _, head := range heads {
		if head.Link != l.lastLocal {
			refs = append(refs, head.Ref())
		}
	}
	return refs
}

// ListHeadsWithoutWritesSince returns blocks whose history has that of earlier, and every block of v that is not a later local write.
// It returns nil if they are unknown, or more than limit.
func (v *View) ListHeadsWithoutWritesSince(earlier *View, limit int) []block.Ref {
	linkedCount, recentCount := v.linked.count-earlier.linked.count, uint64(len(v.linked.recent))
	if v.Generation != earlier.Generation || linkedCount > recentCount || len(v.Heads) > limit {
		return nil
	}
	refs := ListRefs(earlier.Heads)
	for _, ref := range v.linked.appendReceived(slices.Clone(v.linked.recent[recentCount-linkedCount:]), v.Heads) {
		if !slices.Contains(refs, ref) {
			refs = append(refs, ref)
		}
	}
	if len(refs) > limit {
		return nil
	}
	return refs
}
