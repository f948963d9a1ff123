package tree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

const graphStep = 5 * time.Millisecond

// graphNode handles one route per serviceTime.
type graphNode struct {
	*Tree
	ends        []*graphEnd
	serviceTime time.Duration
	busyUntil   time.Time
	changeCount int
}

// graphEnd receives routes in order, each after delay. From closeTime on, if that is set, the node knows that the connection has ended.
type graphEnd struct {
	*Edge
	node      *graphNode
	peer      *graphEnd
	delay     time.Duration
	inbox     []graphArrival
	closeTime time.Time
}

type graphArrival struct {
	at    time.Time
	route *wire.Route
}

// graph runs the trees of many nodes on a simulated clock. Every open connection is responsive.
type graph struct {
	nodes      []*graphNode
	now        time.Time
	random     *rand.Rand
	routeCount int
}

func newGraph(seed uint64, relayCount, tabletCount int) *graph {
	g := &graph{now: startTime, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range relayCount + tabletCount {
		g.nodes = append(g.nodes, &graphNode{Tree: New(g.now, fmt.Sprint("node-", seed, "-", index), index < relayCount)})
	}
	return g
}

func (g *graph) connect(a, b *graphNode) *graphEnd {
	if a == b || slices.ContainsFunc(a.ends, func(end *graphEnd) bool { return end.peer.node == b }) {
		return nil
	}
	delay := time.Duration(1+g.random.IntN(20)) * graphStep
	own := &graphEnd{Edge: a.AddEdge(g.now, b.name, b.isRelay, 0), node: a, delay: delay}
	own.peer = &graphEnd{Edge: b.AddEdge(g.now, a.name, a.isRelay, 0), node: b, delay: delay, peer: own}
	a.ends, b.ends = append(a.ends, own), append(b.ends, own.peer)
	return own
}

// connectRandomly gives each node links to up to degree earlier ones.
func (g *graph) connectRandomly(nodes []*graphNode, degree int) {
	for index, node := range nodes {
		for _, other := range g.random.Perm(index)[:min(index, degree)] {
			g.connect(node, nodes[other])
		}
	}
}

// cut ends a connection. Each end notices that at its own time within maxDelay.
func (g *graph) cut(end *graphEnd, maxDelay time.Duration) {
	for _, side := range []*graphEnd{end, end.peer} {
		side.inbox, side.closeTime = nil, g.now.Add(time.Duration(g.random.Int64N(int64(maxDelay))))
	}
}

func (g *graph) kill(node *graphNode, maxDelay time.Duration) {
	for _, end := range node.ends {
		g.cut(end, maxDelay)
	}
	g.nodes = slices.DeleteFunc(g.nodes, func(other *graphNode) bool { return other == node })
}

func (g *graph) updateNode(node *graphNode) {
	node.ends = slices.DeleteFunc(node.ends, func(end *graphEnd) bool {
		if end.LastReceived = g.now; !end.closeTime.IsZero() && !g.now.Before(end.closeTime) {
			node.RemoveEdge(g.now, end.Edge)
		}
		return end.HasFailed
	})
	previous := node.upstream
	if node.Update(g.now); node.upstream != previous {
		node.changeCount++
	}
	for _, end := range node.ends {
		end.QueueRoute(g.now)
		for _, message := range end.TakeMessages() {
			if route, isRoute := message.(*wire.Route); isRoute && end.closeTime.IsZero() {
				end.peer.inbox = append(end.peer.inbox, graphArrival{g.now.Add(end.delay), route})
				g.routeCount++
			}
		}
	}
}

// runFor calls check, which may be nil, after each step.
func (g *graph) runFor(duration time.Duration, check func()) {
	for step := range duration / graphStep {
		g.now = g.now.Add(graphStep)
		for _, node := range g.nodes {
			isUpdateDue, offset := step%40 == 0, g.random.IntN(max(1, len(node.ends)))
			for index := range node.ends {
				end := node.ends[(offset+index)%len(node.ends)]
				if len(end.inbox) > 0 && !g.now.Before(end.inbox[0].at) && !g.now.Before(node.busyUntil) {
					end.HandleRoute(g.now, end.inbox[0].route)
					end.inbox, isUpdateDue, node.busyUntil = end.inbox[1:], true, g.now.Add(node.serviceTime)
				}
			}
			if isUpdateDue {
				g.updateNode(node)
			}
		}
		if check != nil {
			check()
		}
	}
}

func (g *graph) takeChangeCount() (total int) {
	for _, node := range g.nodes {
		total, node.changeCount = total+node.changeCount, 0
	}
	return total
}

func (n *graphNode) getParent() *graphNode {
	if index := slices.IndexFunc(n.ends, func(end *graphEnd) bool { return end.Edge == n.upstream }); index >= 0 {
		return n.ends[index].peer.node
	}
	return nil
}

func (g *graph) findRoot() *graphNode {
	return g.nodes[slices.IndexFunc(g.nodes, func(node *graphNode) bool { return node.upstream == nil })]
}

// checkForest requires that the upstreams form no loop, and that neighbours have one root, which is alive and ranks before them.
func (g *graph) checkForest() error {
	for _, node := range g.nodes {
		root := node
		for depth := 0; root.getParent() != nil; depth++ {
			if root = root.getParent(); depth > len(g.nodes) {
				return fmt.Errorf("the upstreams of %s form a loop", node.name)
			}
		}
		if !node.route.hasRoot(root.rank) || root.rank > node.rank || !slices.Contains(g.nodes, root) {
			return fmt.Errorf("%s has the path %v, and its upstreams lead to rank %d", node.name, node.route.Path, root.rank)
		}
		for _, end := range node.ends {
			if !end.peer.node.route.hasRoot(root.rank) {
				return fmt.Errorf("%s and its neighbour %s have different roots", node.name, end.peer.node.name)
			}
		}
	}
	return nil
}

// requireStableForest also requires that no node sends a further route.
func (g *graph) requireStableForest(t *testing.T, situation string) {
	t.Helper()
	routeCount := g.routeCount
	g.runFor(2*rootSettleTime, nil)
	if err := g.checkForest(); err != nil || g.routeCount != routeCount {
		t.Fatalf("%s: error = %v after %d further routes, expected neither", situation, err, g.routeCount-routeCount)
	}
}
