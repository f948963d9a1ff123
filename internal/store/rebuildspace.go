package store

// HasRoomAfterRebuild reports whether a catch-up would be admitted once a Rebuild has freed all that it can.
// If not, a rebuilt store that needs blocks from its peers could neither serve nor upload.
// isUploadBlocked says that the unreplicated writes cannot leave without a rebuild.
func (s *Store) HasRoomAfterRebuild(isUploadBlocked bool) bool {
	space, view := s.MeasureSpace(), s.View()
	logBytes, _ := s.measureLog() // The rebuild reports a failed listing.
	if space.Subtract(salvageCopyCount*logBytes).GetLevel() < SpaceFull {
		return true
	}
	// An estimate that is too low would strand the unreplicated writes. Only a complete log needs no catch-up before their upload.
	if view.Replication.CountUnreplicated() > 0 && view.Horizon.End > 0 {
		return isUploadBlocked && space.Subtract(logBytes).GetLevel() < SpaceFull
	}
	indexBytes := s.index.MeasureUsage().TotalBytes
	space.AvailableBytes += indexBytes + s.valueCache.GetSize() + logBytes
	// A small state may use a part of the reserve. It is written twice, and the index estimates its size.
	return space.GetLevel() < SpaceFull || space.Subtract(2*indexBytes).GetLevel() < SpaceCritical
}

// salvageCopyCount is how often a salvage writes an unreplicated block.
const salvageCopyCount = 2
