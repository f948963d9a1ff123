package pack

import (
	"cmp"
	"hash/maphash"

	"github.com/norvane/dagkv/internal/block"
)

// A stream numbers every link that it has introduced or carried. The last ones are its window, and can be named by their distance from its end.
const (
	// WindowSize is the default number of links in a window.
	WindowSize = 2048
	// LongWindowSize is for a relay's stream to a tablet. At peak load it reaches the parents of a branch that is two minutes late.
	// It takes 1.5 MiB on the tablet and 350 KiB on the relay.
	LongWindowSize = 1 << 15
	// linksPerBucket is the mean length of a hash chain in a full windowIndex.
	linksPerBucket = 2
)

// window is the receiver's form. A size of 0 stands for WindowSize.
type window struct {
	size  int
	links []block.Link
	// next is the index in links of the next push.
	next int
}

func (w *window) push(link block.Link) {
	if w.next == len(w.links) {
		w.links = append(w.links, link)
	}
	w.links[w.next], w.next = link, (w.next+1)%cmp.Or(w.size, WindowSize)
}

// getLink requires a distance from 1 to len(w.links).
func (w *window) getLink(distance int) *block.Link {
	return &w.links[(w.next-distance+len(w.links))%len(w.links)]
}

// fingerprintSeed keeps a writer from choosing links with equal fingerprints. Those would fail the digest of a pack.
var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint covers the dot, since a parent's hash does not vouch for the dot that a pack gives it.
func computeFingerprint(link block.Link) uint64 { return maphash.Comparable(fingerprintSeed, link) }

// windowIndex is the sender's form of a window. It has a fingerprint in place of each link, and hash chains, newest first,
// which need no removal: newest has the first index of each bucket, and older the next one of each entry.
type windowIndex struct {
	size          int
	fingerprints  []uint64
	newest, older []uint16
	next          int
}

func (w *windowIndex) isFull() bool { return len(w.fingerprints) == cmp.Or(w.size, WindowSize) }

func (w *windowIndex) getBucket(fingerprint uint64) *uint16 {
	return &w.newest[fingerprint&uint64(len(w.newest)-1)]
}

func (w *windowIndex) push(link block.Link) {
	size, fingerprint := cmp.Or(w.size, WindowSize), computeFingerprint(link)
	if w.newest == nil {
		w.newest = make([]uint16, size/linksPerBucket)
	}
	if w.next == len(w.fingerprints) {
		w.fingerprints, w.older = append(w.fingerprints, 0), append(w.older, 0)
	}
	newest := w.getBucket(fingerprint)
	w.fingerprints[w.next], w.older[w.next], *newest = fingerprint, *newest, uint16(w.next)
	w.next = (w.next + 1) & (size - 1)
}

// findDistance returns the least distance of link, or 0 if the window lacks it.
func (w *windowIndex) findDistance(link block.Link) int {
	if w.newest == nil {
		return 0
	}
	fingerprint, previous := computeFingerprint(link), 0
	for index := *w.getBucket(fingerprint); ; index = w.older[index] {
		distance := (w.next-1-int(index))&(cmp.Or(w.size, WindowSize)-1) + 1
		// An entry that has been overwritten is newer than its predecessor in the chain.
		if distance <= previous {
			return 0
		}
		if w.fingerprints[index] == fingerprint {
			return distance
		}
		previous = distance
	}
}

// hasLinkAt requires a distance from 1 to len(w.fingerprints).
func (w *windowIndex) hasLinkAt(distance int, link block.Link) bool {
	return w.fingerprints[(w.next-distance)&(cmp.Or(w.size, WindowSize)-1)] == computeFingerprint(link)
}
