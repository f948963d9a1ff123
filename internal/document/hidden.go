package document

import "fmt"

// A collapsed node whose ancestor is not an object stays collapsed, with isHidden set, since an expanded leaf takes 50 times the memory
// of its text. Each of its leaves is a conflict. Reads count and list them from the text, and only writes expand them.

// countLeaves returns the number of entries that a collapsed node with value stands for.
func countLeaves(value []byte) (count int) {
	if isObject(value) {
		for member := range splitMembers(value) {
			count += countLeaves(member.value)
		}
	}
	return max(count, 1)
}

// countHiddenLeaves returns the number of conflicts at or below n that are in collapsed nodes.
func (n *node) countHiddenLeaves() (count int) {
	if n.isHidden {
		return countLeaves(n.value)
	} else if n.branch != nil {
		for _, child := range n.branch.children.All() {
			count += child.countHiddenLeaves()
		}
	}
	return count
}

// expandHidden gives a hidden collapsed node a branch, whose children are hidden collapsed nodes.
func (n *node) expandHidden() {
	if n.isHidden {
		n.expand()
		n.resolve(true)
	}
}

// expandHiddenLeaves resolves d, and gives each of its conflicts an entry.
func (d *Document) expandHiddenLeaves() error {
	d.ensureResolved()
	count := 0
	for _, member := range d.members.All() {
		count += member.countHiddenLeaves()
	}
	if count > maxNodeCount {
		return fmt.Errorf("%w: it has %d nested members that are hidden, limit %d", ErrTooLarge, count, maxNodeCount)
	} else if count > 0 {
		visitNodes(&d.members, nil, func(_ []byte, n *node) bool {
			n.expandHidden()
			return true
		})
	}
	return nil
}
