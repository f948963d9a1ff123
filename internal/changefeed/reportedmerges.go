package changefeed

import (
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// maxReportedVersions bounds reportedMerges.
const maxReportedVersions = 8192

// reportedMerges has the losers of the merges that a feed has reported last. A merge shows the present, so it has versions
// that the reader reaches later. Without this, a backlog of concurrent patches of one key would merge all of them once for each.
type reportedMerges struct {
	losers       map[string][]api.Version
	versionCount int
}

// AddMerge records the live versions of a document that was reported as merged.
func (m *reportedMerges) AddMerge(key string, live []store.Entry) {
	if m.versionCount -= len(m.losers[key]); len(live) <= 2 {
		delete(m.losers, key)
		return
	}
	if m.losers == nil || m.versionCount+len(live) > maxReportedVersions {
		m.losers, m.versionCount = make(map[string][]api.Version), 0
	}
	m.losers[key], m.versionCount = keyvalue.ListVersions(live[1:]), m.versionCount+len(live)-1
}

// HasLoser reports whether a recorded merge of the key included the version as one that did not win.
func (m *reportedMerges) HasLoser(key string, version api.Version) bool {
	return slices.Contains(m.losers[key], version)
}
