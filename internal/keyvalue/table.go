// Package keyvalue reads, scans, writes, patches and imports the keys of one dataset.
package keyvalue

import "github.com/norvane/dagkv/internal/instance"

// Table reads and writes the keys of one dataset. Its methods are safe for concurrent use.
type Table struct {
	*instance.Gate
	groups       *ScanGroups
	patchQueue   patchQueue
	patchWriters *patchWriters
}

// NewTable takes the groups that all tables with the read budget of datasetGate share.
func NewTable(datasetGate *instance.Gate, groups *ScanGroups) *Table {
	return &Table{Gate: datasetGate, groups: groups, patchWriters: newPatchWriters()}
}
