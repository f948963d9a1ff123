package document

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// MaxWriters bounds the version vector of a document.
	MaxWriters = 4096
	// maxTime is the greatest integer that every JSON parser reads exactly.
	maxTime = 1<<53 - 1
	// maxClockStepMillis is how far the time of a dot may be ahead of its writer's clock.
	maxClockStepMillis = 1000
	// A writer ends after maxWriterIdleMillis without a patch of its document, so that two clones of its process do not both continue it.
	// From maxIdleWriters on it continues, since each writer stays in the vector.
	maxWriterIdleMillis, maxIdleWriters = 30_000, 64
	// legacyWriter, which is above all random writers, marks the stamp of an earlier release. The lower bits have its rank.
	// Such stamps count as one writer per top-level member, and ascend by rank and time.
	legacyWriter = 1 << 48
)

// Dot names one patch: a random writer of 48 bits, and the time of its clock in Unix milliseconds, which ascends for that writer.
type Dot struct{ writer, time uint64 }

var (
	// baseDot is that of the leaves of the value that was put.
	baseDot = Dot{}
	// absentDot is the base of a counter that has never been set.
	absentDot = Dot{time: 1}
)

func (d Dot) isLegacy() bool { return d.writer >= legacyWriter }

// hasWriter reports whether d belongs to the version vector.
func (d Dot) hasWriter() bool { return d.writer > 0 && !d.isLegacy() }

func compareDots(a, b Dot) int {
	return cmp.Or(cmp.Compare(a.writer, b.writer), cmp.Compare(a.time, b.time))
}

// CanContinueAt reports whether the writer of d may date its next patch after d, if its clock reads clock.
func (d Dot) CanContinueAt(clock int64) bool { return clock+maxClockStepMillis > int64(d.time) }

// NextDot returns the dot of a patch of d at the time clock. last is the dot that this process has last used for the key, or zero.
// Its writer continues only if d has exactly that edit, so that a restart, a restore or a failed write cannot reuse a dot.
func (d *Document) NextDot(last Dot, clock int64) Dot {
	time := uint64(min(max(clock, 1), maxTime-maxClockStepMillis))
	isIdle := time > last.time+maxWriterIdleMillis && len(d.vector.dots) < maxIdleWriters
	if index := d.vector.findWriter(last.writer); index >= 0 && !isIdle && d.vector.dots[index] == last && last.CanContinueAt(int64(time)) {
		return Dot{last.writer, max(time, last.time+1)}
	}
	// The kernel reseeds in a cloned virtual machine. A generator in the process would give both clones the same writer.
	var random [8]byte
	_, _ = rand.Read(random[:]) // It cannot fail.
	return Dot{1 + binary.LittleEndian.Uint64(random[:])%(legacyWriter-1), time}
}

// versionVector has the last dot of each writer, in the order in which the writers were added.
type versionVector struct {
	dots []Dot
	// indexes exists once there are more than maxUnindexedMembers writers.
	indexes map[uint64]int
	// recentTimes has the results of listRecentTimes that have several times. Its slices are never modified.
	recentTimes map[uint64][]uint64
}

// findWriter returns -1 if v lacks writer.
func (v *versionVector) findWriter(writer uint64) int {
	if v.indexes == nil {
		return slices.IndexFunc(v.dots, func(dot Dot) bool { return dot.writer == writer })
	}
	if index, found := v.indexes[writer]; found {
		return index
	}
	return -1
}

// addDot covers all edits of the writer up to dot.
func (v *versionVector) addDot(dot Dot) { v.addRecentEdits(dot, nil) }

// addRecentEdits is addDot with the argument times of joinRecentTimes.
func (v *versionVector) addRecentEdits(dot Dot, times []uint64) {
	v.joinRecentTimes(dot, times)
	if index := v.findWriter(dot.writer); index >= 0 {
		v.dots[index].time = max(v.dots[index].time, dot.time)
		return
	}
	if v.dots = append(v.dots, dot); v.indexes == nil && len(v.dots) > maxUnindexedMembers {
		v.indexes = make(map[uint64]int)
	}
	for i := len(v.indexes); v.indexes != nil && i < len(v.dots); i++ {
		v.indexes[v.dots[i].writer] = i
	}
}

// findLatest returns the index of the first dot with the greatest time, or -1.
func (v *versionVector) findLatest() int {
	latest := -1
	for i, dot := range v.dots {
		if latest < 0 || dot.time > v.dots[latest].time {
			latest = i
		}
	}
	return latest
}

// recordEdit makes dot the last edit of d.
func (d *Document) recordEdit(dot Dot) error {
	index := d.vector.findWriter(dot.writer)
	if index < 0 && len(d.vector.dots) >= MaxWriters {
		return fmt.Errorf("%w: it has %d writers, limit %d", ErrTooLarge, len(d.vector.dots), MaxWriters)
	}
	var times []uint64
	if index >= 0 && d.vector.dots[index].time < dot.time {
		times = []uint64{0, dot.time} // The first time is below those of the vector, so the join adds only that of dot.
	}
	d.vector.addRecentEdits(dot, times)
	d.lastEdits = append(d.lastEdits[:0], dot)
	return nil
}

// causalContext is the edits of one top-level member that a version has seen.
type causalContext struct {
	vector *versionVector
	legacy Dot
	// hasOtherOrigin says that the version is a patch of an undone put, so it has seen no edit without a writer.
	hasOtherOrigin bool
}

func (d *Document) getContext(member *node) causalContext {
	return causalContext{vector: &d.vector, legacy: member.getLegacyDot()}
}

func (c causalContext) coversDot(dot Dot) bool {
	if !dot.hasWriter() {
		return !c.hasOtherOrigin && (dot.writer == 0 || compareDots(dot, c.legacy) <= 0)
	}
	index := c.vector.findWriter(dot.writer)
	return index >= 0 && c.vector.dots[index].time >= dot.time
}

// coversNode reports whether c has seen every entry of n and of its descendants.
func (c causalContext) coversNode(n *node) bool {
	return !n.containsEntry(func(e *entry) bool { return !c.coversDot(e.dot) })
}
