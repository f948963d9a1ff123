package store

// HasRoomAfterRebuild reports whether a catch-up would be admitted once a Rebuild has freed all that it can.
// If not, a rebuilt store that needs blocks from its peers could neither serve nor upload. Unreplicated writes keep their log files.
func (s *Store) HasRoomAfterRebuild() bool {
	space := s.MeasureSpace()
	if space.GetLevel() < SpaceFull {
		return true
	}
	indexBytes := s.index.MeasureUsage().TotalBytes
	space.AvailableBytes += indexBytes + s.valueCache.GetSize()
	if s.View().Replication.CountUnreplicated() == 0 {
		logBytes, _ := s.measureLog() // The rebuild reports a failed listing.
		space.AvailableBytes += logBytes
	}
	// A small state may use a part of the reserve. It is written twice, and the index estimates its size.
	return space.GetLevel() < SpaceFull || space.Subtract(2*indexBytes).GetLevel() < SpaceCritical
}
