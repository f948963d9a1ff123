package index

// Link creates directory as a consistent copy of the index, of hard links where the file system has them.
func (d *DB) Link(directory string) error { return d.db.Checkpoint(directory) }
