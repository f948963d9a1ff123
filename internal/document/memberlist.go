package document

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"
)

const (
	// pageMembers is the number of members in a page of a memberList.
	pageMembers = 4096
	// maxUnindexedMembers is the member count up to which names are searched linearly.
	maxUnindexedMembers = 32
)

var tableSeed = maphash.MakeSeed()

// memberList has the members of an object in order. It grows by pages once it is large, since a merge can have 500,000 members.
type memberList struct {
	// head precedes pages, and grows only while there are none.
	head  []node
	pages []*[pageMembers]node
	count int
	// table finds members by name, once there are more than maxUnindexedMembers. A slot has an index plus 1.
	// Unlike a map, this table with linear probing copies no name, and takes at most 16 bytes per member.
	table []int32
}

// parseMembers returns the members of a compact object, or none for another value. Of two members with one name the later counts.
func parseMembers(object []byte) (members memberList) {
	if isObject(object) {
		for parsed := range splitMembers(object) {
			members.ensureMember(parsed.name, parsed.quotedName).value = parsed.value
		}
	}
	return members
}

func (l *memberList) getMember(index int) *node {
	if index < len(l.head) {
		return &l.head[index]
	}
	index -= len(l.head)
	return &l.pages[index/pageMembers][index%pageMembers]
}

// All yields each member with its index.
func (l *memberList) All() iter.Seq2[int, *node] {
	return func(yield func(int, *node) bool) {
		for i := range l.count {
			if !yield(i, l.getMember(i)) {
				return
			}
		}
	}
}

// findSlot returns the slot of name in l.table, or the empty slot where it belongs.
func (l *memberList) findSlot(name []byte) *int32 {
	mask := uint64(len(l.table) - 1)
	for i := maphash.Bytes(tableSeed, name); ; i++ {
		if slot := &l.table[i&mask]; *slot == 0 || bytes.Equal(l.getMember(int(*slot)-1).name, name) {
			return slot
		}
	}
}

// findMember returns nil if l lacks name. The result is valid until a member is added.
func (l *memberList) findMember(name []byte) *node {
	if l.table != nil {
		if slot := *l.findSlot(name); slot > 0 {
			return l.getMember(int(slot) - 1)
		}
		return nil
	}
	for i := range l.head {
		if bytes.Equal(l.head[i].name, name) {
			return &l.head[i]
		}
	}
	return nil
}

// findMemberOrEmpty returns an empty node outside l if l lacks name.
func (l *memberList) findMemberOrEmpty(name []byte) *node {
	if member := l.findMember(name); member != nil {
		return member
	}
	return new(node)
}

// ensureMember is findMember, and adds an empty member that aliases its arguments if there is none. quotedName may be nil.
func (l *memberList) ensureMember(name, quotedName []byte) *node {
	if member := l.findMember(name); member != nil {
		return member
	}
	if quotedName == nil {
		quotedName = quoteText(nil, name)
	}
	return l.addMember(name, quotedName)
}

// ensureCopy is ensureMember for the name of source, which l does not alias afterwards.
func (l *memberList) ensureCopy(source *node) *node {
	if member := l.findMember(source.name); member != nil {
		return member
	}
	quotedName := bytes.Clone(source.quotedName)
	name := quotedName[1 : len(quotedName)-1]
	if !bytes.Equal(name, source.name) {
		name = bytes.Clone(source.name)
	}
	return l.addMember(name, quotedName)
}

// addMember keeps l.table at most half full.
func (l *memberList) addMember(name, quotedName []byte) *node {
	if l.count < max(cap(l.head), pageMembers) {
		l.head = append(l.head, node{})
	} else if l.count == len(l.head)+len(l.pages)*pageMembers {
		l.pages = append(l.pages, new([pageMembers]node))
	}
	added := l.getMember(l.count)
	added.name, added.quotedName = name, quotedName
	switch l.count++; {
	case 2*l.count <= len(l.table):
		*l.findSlot(name) = int32(l.count)
	case l.count > maxUnindexedMembers:
		l.table = make([]int32, 2<<bits.Len(uint(max(l.count, cap(l.head)))))
		for i, member := range l.All() {
			*l.findSlot(member.name) = int32(i + 1)
		}
	}
	return added
}
