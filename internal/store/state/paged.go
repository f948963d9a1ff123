package state

// A memtable grows page by page. A slice would either be copied as it grows or be reserved
// in full while its predecessor is still live, and both fill a tablet's heap to its limit.
const (
	pageLength = 512
	// keyPageBytes exceeds block.MaxKeyBytes.
	keyPageBytes = 16 << 10
)

// pagedList is an append-only list whose elements never move. A copy of it stays readable during later appends.
type pagedList[T any] struct {
	pages  []*[pageLength]T
	length int
}

func (l *pagedList[T]) getElement(index uint32) *T {
	return &l.pages[index/pageLength][index%pageLength]
}

func (l *pagedList[T]) appendElement(element T) {
	if l.length%pageLength == 0 {
		l.pages = append(l.pages, new([pageLength]T))
	}
	*l.getElement(uint32(l.length)) = element
	l.length++
}

// keyList is a pagedList of keys.
type keyList struct {
	pages []*[keyPageBytes]byte
	// A key starts at the end of the previous one, or else at the start of its page. It never ends a page.
	ends pagedList[uint32]
	// size is the end of the last key.
	size int
}

func (l *keyList) getKey(index uint32) []byte {
	end := *l.ends.getElement(index)
	start := end - end%keyPageBytes
	if index > 0 {
		start = max(start, *l.ends.getElement(index - 1))
	}
	return l.pages[end/keyPageBytes][start%keyPageBytes : end%keyPageBytes]
}

func (l *keyList) appendKey(key []byte) {
	if capacity := len(l.pages) * keyPageBytes; l.size+len(key) >= capacity {
		l.pages, l.size = append(l.pages, new([keyPageBytes]byte)), capacity
	}
	l.size += copy(l.pages[len(l.pages)-1][l.size%keyPageBytes:], key)
	l.ends.appendElement(uint32(l.size))
}
