package document

// HasUnpatchedLeavesOf reports whether the JSON object value has exactly the members of d's origin, and the same value in each leaf
// that no patch has replaced. Unlike the checksum of the origin, that leaves no doubt about those leaves.
func (d *Document) HasUnpatchedLeavesOf(value []byte) bool {
	var other Document
	return other.Parse(value, 0) == nil && haveSameBaseLeaves(&d.members, &other.members)
}

func haveSameBaseLeaves(members, others *memberList) bool {
	for _, other := range others.All() {
		if members.findMemberOrEmpty(other.name).isEmpty() && other.isPresent() {
			return false
		}
	}
	for _, member := range members.All() {
		var otherValue []byte
		if other := others.findMemberOrEmpty(member.name); other.isPresent() {
			otherValue = other.appendValue(nil)
		}
		if !member.hasBaseLeavesOf(otherValue) {
			return false
		}
	}
	return true
}

// hasBaseLeavesOf is haveSameBaseLeaves for one member, whose value is nil if it is absent.
func (n *node) hasBaseLeavesOf(value []byte) bool {
	if n.branch == nil {
		return n.dot != baseDot || areValuesEqual(n.value, value)
	}
	for i := range n.branch.entries {
		if e := &n.branch.entries[i]; e.kind == kindSet && e.dot == baseDot && !areValuesEqual(e.value, value) {
			return false
		}
	}
	if !n.branch.containsDescendantEntry(func(e *entry) bool { return e.dot == baseDot }) {
		return true // A patch may have replaced the object whole, which leaves no record of its members.
	}
	others := parseMembers(value)
	return len(n.branch.entries) > 0 || haveSameBaseLeaves(&n.branch.children, &others)
}

// HasVisibleObject reports whether the JSON object value has the visible members of d.
func (d *Document) HasVisibleObject(value []byte) bool {
	var other Document
	return other.Parse(value, 0) == nil && areValuesEqual(other.EncodeObject(), d.EncodeObject())
}
