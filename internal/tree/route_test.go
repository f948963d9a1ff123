package tree

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// maxSettleTime exceeds the time that the graphs of these tests need to form a tree.
const maxSettleTime = 20 * time.Second

func TestAssumedRouteIsNotAdvertised(t *testing.T) {
	tablet := New(startTime, "tablet", false)
	e := tablet.AddEdge(startTime, "relay", true, 0)
	tablet.Update(startTime)
	e.QueueRoute(startTime)
	messages := e.TakeMessages()
	route := messages[len(messages)-1].(*wire.Route)
	if expected := []uint64{ComputeRank("tablet", false)}; !route.IsSubscribed || !slices.Equal(route.Path, expected) {
		t.Errorf("the tablet sent %+v, expected a subscription with the path %v", route, expected)
	}
}

// The neighbours of the root notice its death at different times, and every tenth node is slow.
func TestDeadRootDoesNotCirculate(t *testing.T) {
	const maxChangesPerNode = 12
	for name, test := range map[string]struct{ relayCount, tabletCount, degree, seedCount int }{
		"full mesh of relays":    {40, 0, 40, 2},
		"sparse relays":          {60, 0, 3, 10},
		"site without a relay":   {0, 100, 3, 10},
		"relays between tablets": {15, 45, 2, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var changeCounts, routeCounts []int
			var maxRepairTime time.Duration
			for seed := range uint64(test.seedCount) {
				g := newGraph(seed, test.relayCount, test.tabletCount)
				g.random.Shuffle(len(g.nodes), func(i, j int) { g.nodes[i], g.nodes[j] = g.nodes[j], g.nodes[i] })
				g.connectRandomly(g.nodes, test.degree)
				g.runFor(maxSettleTime, nil)
				g.requireStableForest(t, fmt.Sprint("seed ", seed, ", at the start"))
				for index := 0; index < len(g.nodes); index += 10 {
					g.nodes[index].serviceTime = 10 * graphStep
				}
				g.takeChangeCount()
				killTime, routeCount := g.now, g.routeCount
				g.kill(g.findRoot(), time.Second)
				g.runFor(3*maxSettleTime, func() {
					if g.checkForest() != nil {
						maxRepairTime = max(maxRepairTime, g.now.Sub(killTime))
					}
				})
				changeCounts, routeCounts = append(changeCounts, g.takeChangeCount()), append(routeCounts, g.routeCount-routeCount)
				g.requireStableForest(t, fmt.Sprint("seed ", seed, ", after the root's death"))
			}
			t.Logf("%s: changes of upstream %v, routes %v, one root after at most %v", name, changeCounts, routeCounts, maxRepairTime)
			if limit := maxChangesPerNode * (test.relayCount + test.tabletCount); slices.Max(changeCounts) > limit {
				t.Errorf("changes of upstream by seed = %v, expected at most %d", changeCounts, limit)
			}
		})
	}
}

func TestRandomFaultsEndInOneTreePerGroup(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		g := newGraph(seed, int(seed%9), 4+int(seed%13))
		drawNode := func() *graphNode { return g.nodes[g.random.IntN(len(g.nodes))] }
		for range 80 {
			switch node, kind := drawNode(), g.random.IntN(20); {
			case kind < 12:
				g.connect(node, drawNode())
			case kind < 18 && len(node.ends) > 0:
				g.cut(node.ends[g.random.IntN(len(node.ends))], 3*time.Second)
			case kind == 18:
				node.RenewRank(g.now)
			case kind == 19:
				// A tablet that restarts has its old rank, and has forgotten its sequence number.
				g.kill(node, 3*time.Second)
				g.nodes = append(g.nodes, &graphNode{Tree: New(g.now, node.name, node.isRelay)})
			}
			g.runFor(time.Duration(g.random.IntN(100))*graphStep, nil)
		}
		g.runFor(maxSettleTime, nil)
		g.requireStableForest(t, fmt.Sprint("seed ", seed))
	}
}

// Tablets keep the routes of dead roots and connections for many seconds, and one has a root that never existed.
func TestTabletsNeverChangeTheUpstreamOfConnectedRelays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		g := newGraph(seed, 8, 16)
		relays, tablets := slices.Clone(g.nodes[:8]), slices.Clone(g.nodes[8:])
		g.connectRandomly(relays, 3+int(seed%6))
		for _, tablet := range tablets {
			for _, index := range g.random.Perm(len(relays))[:2] {
				g.connect(tablet, relays[index])
			}
		}
		requireNoDetour := func() {
			for _, relay := range relays {
				if relay.upstream != nil && !relay.upstream.isRelay {
					t.Fatalf("seed %d: %s follows a tablet with the path %v", seed, relay.name, relay.route.Path)
				}
			}
		}
		g.runFor(5*time.Second, requireNoDetour)
		g.takeChangeCount()
		g.kill(tablets[0], time.Hour)
		for _, end := range tablets[0].ends {
			end.peer.inbox = []graphArrival{{g.now, &wire.Route{Path: []uint64{1, tablets[0].rank}, Cost: tabletHopCost, Sequence: 9}}}
		}
		if g.runFor(5*time.Second, requireNoDetour); g.takeChangeCount() > 0 {
			t.Fatalf("seed %d: a false root changed an upstream", seed)
		}
		root := g.findRoot()
		g.kill(root, time.Second)
		for _, end := range root.ends {
			if !end.isRelay {
				end.peer.closeTime = g.now.Add(maxSettleTime / 2)
			}
		}
		g.runFor(maxSettleTime, requireNoDetour)
	}
}

func TestTabletsJoinTwoGroupsOfRelaysAtOneRelay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		g := newGraph(seed, 8, 4)
		g.connectRandomly(g.nodes[:4], 4)
		g.connectRandomly(g.nodes[4:8], 4)
		g.runFor(5*time.Second, nil)
		for index, tablet := range g.nodes[8:] {
			g.connect(tablet, g.nodes[index])
			g.connect(tablet, g.nodes[4+index])
		}
		if g.runFor(2*rootSettleTime+2*time.Second, nil); g.checkForest() != nil {
			t.Fatalf("seed %d: %v", seed, g.checkForest())
		}
		g.runFor(5*time.Second, nil)
		g.requireStableForest(t, fmt.Sprint("seed ", seed))
		entries := slices.DeleteFunc(slices.Clone(g.nodes[:8]), func(relay *graphNode) bool {
			return relay.upstream == nil || relay.upstream.isRelay
		})
		if len(entries) != 1 {
			t.Errorf("seed %d: %d relays follow a tablet, expected 1", seed, len(entries))
		}
	}
}

func TestSequenceNumberTravelsOnlyAlongTheRequest(t *testing.T) {
	g := newGraph(1, 20, 0)
	g.connectRandomly(g.nodes, len(g.nodes))
	g.runFor(5*time.Second, nil)
	g.takeChangeCount()
	root, routeCount := g.findRoot(), g.routeCount
	end := root.ends[0]
	g.cut(end, graphStep)
	g.runFor(2*time.Second, nil)
	// The relay tells all its peers of the loss and of its new route. The request and its answer take two hops.
	if relay := end.peer.node; !relay.route.hasRoot(root.rank) || g.takeChangeCount() != 2 || g.routeCount-routeCount > 2*len(g.nodes)+6 {
		t.Errorf("the relay has the path %v after %d routes, expected a path to %d", relay.route.Path, g.routeCount-routeCount, root.rank)
	}
}

func TestDistanceExpiresOnceItsRootIsUnused(t *testing.T) {
	const oldRoot, newRoot = 2, 1
	for name, test := range map[string]struct {
		elapsed              time.Duration
		isAdvertised, isKept bool
	}{
		"the node has just left the root": {distanceLifetime - time.Second, false, true},
		"a standby still advertises it":   {distanceLifetime, true, true},
		"nobody uses it":                  {distanceLifetime, false, false},
	} {
		relay := New(startTime, "relay", true)
		upstream, standby := relay.AddEdge(startTime, "upstream", true, 0), relay.AddEdge(startTime, "standby", true, 0)
		upstream.HandleRoute(startTime, &wire.Route{Path: []uint64{oldRoot}})
		relay.Update(startTime)
		if test.isAdvertised {
			standby.HandleRoute(startTime, &wire.Route{Path: []uint64{oldRoot, standby.identity}, Cost: 1})
		}
		leftAt := startTime.Add(time.Hour)
		upstream.HandleRoute(leftAt, &wire.Route{Path: []uint64{newRoot}})
		relay.Update(leftAt)
		relay.Check(leftAt.Add(test.elapsed))
		_, hasOldRoot := relay.distances[oldRoot]
		if _, hasNewRoot := relay.distances[newRoot]; hasOldRoot != test.isKept || !hasNewRoot {
			t.Errorf("%s: distances = %v, expected root %d, and root %d only if isKept=%v", name, relay.distances, newRoot, oldRoot, test.isKept)
		}
	}
}
