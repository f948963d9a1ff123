package document

import "iter"

// pageMembers is the number of members in a page of a memberList.
const pageMembers = 4096

// memberList grows by pages once it is large. A merge can have 500,000 members, and each copy of those takes 44 MB.
type memberList struct {
	// head precedes pages, and grows only while there are none.
	head  []member
	pages []*[pageMembers]member
	count int
}

func (l *memberList) getMember(index int) *member {
	if index < len(l.head) {
		return &l.head[index]
	}
	index -= len(l.head)
	return &l.pages[index/pageMembers][index%pageMembers]
}

func (l *memberList) appendMember(added member) *member {
	if l.count < max(cap(l.head), pageMembers) {
		l.head = append(l.head, member{})
	} else if l.count == len(l.head)+len(l.pages)*pageMembers {
		l.pages = append(l.pages, new([pageMembers]member))
	}
	last := l.getMember(l.count)
	*last = added
	l.count++
	return last
}

// All yields each member with its index.
func (l *memberList) All() iter.Seq2[int, *member] {
	return func(yield func(int, *member) bool) {
		for i := range l.count {
			if !yield(i, l.getMember(i)) {
				return
			}
		}
	}
}
