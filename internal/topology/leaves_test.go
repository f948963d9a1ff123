package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/tree"
)

// testSite has tablets without a relay that know each other's addresses.
type testSite struct {
	*testNetwork
	isFullMode map[*testNode]bool
}

func newTestSite(t *testing.T, tabletCount int) testSite {
	site := testSite{newTestNetwork(t), map[*testNode]bool{}}
	var members []Member
	for index := range tabletCount {
		node := site.addNode(fmt.Sprint("tablet-", index), "")
		node.config.AdvertiseAddress = node.config.Name + ":1"
		site.byAddress[node.config.AdvertiseAddress] = node
		members = append(members, Member{Role: identity.RoleTablet, Address: node.config.AdvertiseAddress})
	}
	for _, node := range site.nodes {
		shuffleSlice(node.config.Random, members)
		for _, member := range members {
			node.learnMember(member)
		}
	}
	return site
}

// setFullMode ends the connections of nodes, as a change of the sync mode does.
func (s testSite) setFullMode(nodes ...*testNode) {
	for _, node := range nodes {
		s.isFullMode[node] = true
		for _, link := range node.links {
			link.driver.Close()
		}
	}
}

func (s testSite) runWithReports(duration time.Duration) {
	for range duration / stepInterval {
		s.step()
		for _, end := range s.ends {
			if report := (tree.Report{IsLeaf: !s.isFullMode[end.peer.node], IsLocalUploadOnly: !s.isFullMode[end.node]}); report != end.link.report {
				end.node.SetReport(end.link, report)
			}
		}
	}
}

// requireConnected requires that the first tablet reaches all others through tablets in the mode full.
func (s testSite) requireConnected() {
	s.t.Helper()
	reached := []*testNode{s.nodes[0]}
	for index := 0; index < len(reached); index++ {
		for _, name := range reached[index].listPeers() {
			if peer := s.byAddress[name+":1"]; s.isFullMode[reached[index]] && !slices.Contains(reached, peer) {
				reached = append(reached, peer)
			}
		}
	}
	if len(reached) != len(s.nodes) {
		s.t.Fatalf("the first tablet reaches %d tablets, expected %d", len(reached), len(s.nodes))
	}
}

func TestUploadOnlyTabletsDoNotSplitASite(t *testing.T) {
	site := newTestSite(t, 40)
	site.setFullMode(site.nodes[:4]...)
	site.runWithReports(20 * time.Second)
	site.requireConnected()
	site.runWithReports(40 * time.Second)
	for _, node := range site.nodes {
		node.dialTimes = nil
	}
	site.runWithReports(time.Minute)
	site.requireConnected()
	for _, node := range site.nodes {
		if len(node.dialTimes) > 2 || !site.isFullMode[node] && len(node.links) > maxDegree {
			t.Errorf("%s has %d links and has dialled %d times in a minute, expected at most %d and 2", node.config.Name, len(node.links), len(node.dialTimes), maxDegree)
		}
	}
}

func TestTabletsThatLeaveUploadOnlyFindEachOther(t *testing.T) {
	site := newTestSite(t, 40)
	site.runWithReports(time.Minute)
	site.setFullMode(site.nodes[:3]...)
	site.runWithReports(30 * time.Second)
	site.requireConnected()
}
