package dagkv

import (
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// maxReportedVersions bounds reportedMerges.
const maxReportedVersions = 8192

// reportedMerges has the losers of the merges that a watch or a feed has reported last. A merge shows the present, so it has versions
// that the reader reaches later. Without this, a backlog of concurrent patches of one key would merge all of them once for each.
type reportedMerges struct {
	losers       map[string][]Version
	versionCount int
}

func (m *reportedMerges) addMerge(key string, live []store.Entry) {
	if m.versionCount -= len(m.losers[key]); len(live) <= 2 {
		delete(m.losers, key)
		return
	}
	if m.losers == nil || m.versionCount+len(live) > maxReportedVersions {
		m.losers, m.versionCount = make(map[string][]Version), 0
	}
	m.losers[key], m.versionCount = listVersions(live[1:]), m.versionCount+len(live)-1
}

func (m *reportedMerges) hasLoser(key string, version Version) bool {
	return slices.Contains(m.losers[key], version)
}
