package topology

import (
	"maps"
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

// A tablet that downloads nothing can only be a leaf of the tree. Links to leaves do not connect a
// site, so they do not count towards the degree. The other tablets are forwarders.

// leafRetention is how long the search for forwarders skips a tablet that was a leaf. One that
// leaves the mode upload_only does not wait for it, since it starts a search of its own.
const leafRetention = 10 * time.Minute

func (l *Link) isForwarder() bool { return !l.report.IsLeaf }

// recordLeaf takes the tree's new report on a tablet's link.
func (p *Planner) recordLeaf(link *Link, report tree.Report) {
	schedule := &p.peers
	if schedule.isUploadOnly != report.IsLocalUploadOnly {
		schedule.isUploadOnly = report.IsLocalUploadOnly
		clear(schedule.leafTimes)
	}
	if !report.IsLeaf {
		delete(schedule.leafTimes, link.peer.Name)
	}
}

// updateLeaves renews the records of the connected leaves, and removes the expired ones.
func (p *Planner) updateLeaves(now time.Time) {
	for _, link := range p.links {
		if link.report.IsLeaf {
			p.peers.leafTimes[link.peer.Name] = now
		}
	}
	maps.DeleteFunc(p.peers.leafTimes, func(_ string, leafTime time.Time) bool { return now.Sub(leafTime) > leafRetention })
}

func (p *Planner) isKnownLeaf(entry *addressEntry) bool {
	_, isLeaf := p.peers.leafTimes[entry.name]
	return isLeaf
}
