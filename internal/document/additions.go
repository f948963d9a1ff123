package document

// ListLastAdditionTimes returns, by JSON Pointer, the time of the latest addition that is part of each visible counter.
func (d *Document) ListLastAdditionTimes() map[string]uint64 {
	times := make(map[string]uint64)
	d.ensureResolved()
	visitNodes(&d.members, nil, func(path []byte, n *node) bool {
		for i := 0; n.branch != nil && i < len(n.branch.entries); i++ {
			if e := &n.branch.entries[i]; e.kind == kindTotal && !e.isConflict {
				times[string(path)] = max(times[string(path)], e.dot.time)
			}
		}
		return true
	})
	return times
}
