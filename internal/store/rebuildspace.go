package store

// salvageCopyCount is how often a salvage writes an unreplicated block.
const salvageCopyCount = 2

// HasRoomAfterRebuild reports whether a catch-up would be admitted once a Rebuild has freed all that it can.
// If not, a rebuilt store that needs blocks from its peers could neither serve nor upload.
// isUploadStalled says that the unreplicated writes may not leave without a rebuild.
func (s *Store) HasRoomAfterRebuild(isUploadStalled bool) bool {
	space, view := s.MeasureSpace(), s.View()
	logBytes, _ := s.measureLog() // The rebuild reports a failed listing.
	if space.Subtract(salvageCopyCount*logBytes).GetLevel() < SpaceFull {
		return true
	}
	indexBytes := s.index.MeasureUsage().TotalBytes
	space.AvailableBytes += indexBytes + s.valueCache.GetSize()
	switch {
	case view.Replication.CountUnreplicated() == 0 || view.Horizon.End == 0:
		space.AvailableBytes += logBytes
	case isUploadStalled:
		space = space.Subtract(s.estimateUnreplicatedBytes(view, logBytes))
	default:
		return false // An estimate that is too low would strand the writes, since their upload then needs the catch-up.
	}
	// A small state may use a part of the reserve. It is written twice, and the index estimates its size.
	return space.GetLevel() < SpaceFull || space.Subtract(2*indexBytes).GetLevel() < SpaceCritical
}

// estimateUnreplicatedBytes returns the size of the log from the first unreplicated write on, or logBytes if the index cannot tell.
func (s *Store) estimateUnreplicatedBytes(view *View, logBytes int64) (byteCount int64) {
	positions := Range{First: max(view.Replication.PeerEnd, view.GetPrunedEnd()), End: view.End}
	if s.VisitPackSizes(positions, func(_ Range, size int) { byteCount += int64(size) }) != nil {
		return logBytes
	}
	return byteCount
}
