package document

import (
	"bytes"
	"hash/maphash"
	"math/bits"
)

// maxUnindexedMembers is the member count up to which names are searched linearly.
const maxUnindexedMembers = 32

var tableSeed = maphash.MakeSeed()

// findSlot returns the slot of name in d.table, or the empty slot where it belongs. A slot has an index of d.members plus 1.
// Unlike a map, this table with linear probing copies no name, and takes at most 16 bytes per member.
func (d *Document) findSlot(name []byte) *int32 {
	mask := uint64(len(d.table) - 1)
	for i := maphash.Bytes(tableSeed, name); ; i++ {
		if slot := &d.table[i&mask]; *slot == 0 || bytes.Equal(d.members.getMember(int(*slot)-1).name, name) {
			return slot
		}
	}
}

// findMember returns nil if d has neither a value nor a stamp for name. The result is valid until the next addMember.
func (d *Document) findMember(name []byte) *member {
	if d.table != nil {
		if slot := *d.findSlot(name); slot > 0 {
			return d.members.getMember(int(slot) - 1)
		}
		return nil
	}
	for _, current := range d.members.All() {
		if bytes.Equal(current.name, name) {
			return current
		}
	}
	return nil
}

// addMember appends a member whose name d lacks. It keeps d.table at most half full.
func (d *Document) addMember(added member) *member {
	last := d.members.appendMember(added)
	switch count := d.members.count; {
	case 2*count <= len(d.table):
		*d.findSlot(added.name) = int32(count)
	case count > maxUnindexedMembers:
		d.table = make([]int32, 2<<bits.Len(uint(max(count, cap(d.members.head)))))
		for i, current := range d.members.All() {
			*d.findSlot(current.name) = int32(i + 1)
		}
	}
	return last
}
