package store

// HasRoomAfterRebuild reports whether a catch-up would be admitted once a Rebuild has freed all that it can.
// If not, a rebuilt store that needs blocks from its peers could neither serve nor upload.
func (s *Store) HasRoomAfterRebuild() bool {
	space, view := s.MeasureSpace(), s.View()
	logBytes, _ := s.measureLog() // The rebuild reports a failed listing.
	if space.Subtract(logBytes).GetLevel() < SpaceFull {
		return true
	}
	indexBytes := s.index.MeasureUsage().TotalBytes
	space.AvailableBytes += indexBytes + s.valueCache.GetSize()
	if unreplicated := view.Replication.Unreplicated; len(unreplicated) == 0 {
		space.AvailableBytes += logBytes
	} else {
		// The log stays until the rebuild has written the unreplicated part again.
		var rewrittenBytes int64
		if s.VisitPackSizes(Range{First: unreplicated[0].First, End: view.End}, func(_ Range, size int) { rewrittenBytes += int64(size) }) != nil {
			rewrittenBytes = logBytes
		}
		space = space.Subtract(rewrittenBytes)
	}
	// A small state may use a part of the reserve. It is written twice, and the index estimates its size.
	return space.GetLevel() < SpaceFull || space.Subtract(2*indexBytes).GetLevel() < SpaceCritical
}
