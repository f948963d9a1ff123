package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/workload"
)

// The fleet's parameters. Times are in milliseconds.
const (
	authorCount       = 4000
	relayCount        = 60
	meanWriteInterval = 4
	// Relays lie in a square with this side, and their delay is their distance.
	regionSize = 30
	// A tablet's one-way delay to its relay is uniform in this range.
	minAccessDelay = 40
	maxAccessDelay = 150
	// A relay pushes new blocks to its tablets at this interval.
	pushInterval   = 100
	maxClockOffset = 500
)

type author struct {
	name        []byte
	lastDot     block.Dot
	relay       int
	accessDelay float64
	clockOffset float64
}

// origin says who wrote a block and when.
type origin struct {
	author *author
	time   float64
	// receivedUntil is when the author's relay sent the last push that the author had received.
	receivedUntil float64
}

func (o *origin) readClock() uint64 {
	return uint64(workload.StartUnixMilliseconds + o.time + o.author.clockOffset)
}

// network models how blocks propagate. Relay delays obey the triangle
// inequality and links keep order, so whoever has a block has its ancestors.
// Blocks are generated in the order in which relay 0 receives them.
type network struct {
	random, writerRandom *rand.Rand
	authors              []author
	relayDelays          [relayCount][relayCount]float64
	pushPhases           [relayCount]float64
	arrivalTime          float64
}

func newNetwork(spec Spec) *network {
	n := &network{random: rand.New(rand.NewPCG(spec.Seed, 1)), authors: make([]author, authorCount)}
	var x, y [relayCount]float64
	for relay := range relayCount {
		x[relay], y[relay] = n.random.Float64()*regionSize, n.random.Float64()*regionSize
		n.pushPhases[relay] = n.random.Float64() * pushInterval
		for other := range relay {
			delay := math.Hypot(x[relay]-x[other], y[relay]-y[other])
			n.relayDelays[relay][other], n.relayDelays[other][relay] = delay, delay
		}
	}
	if spec.Shape == Chain {
		n.authors = n.authors[:1]
	}
	n.writerRandom = rand.New(rand.NewPCG(spec.Seed, 2))
	for index := range n.authors {
		n.authors[index] = author{
			lastDot:     block.Dot{Writer: n.drawWriter()},
			name:        fmt.Appendf(nil, "tablet-%04d", index),
			relay:       index % relayCount,
			accessDelay: minAccessDelay + n.random.Float64()*(maxAccessDelay-minAccessDelay),
			clockOffset: (2*n.random.Float64() - 1) * maxClockOffset,
		}
	}
	return n
}

func (n *network) drawWriter() block.Writer {
	return block.NewWriter(time.UnixMilli(workload.StartUnixMilliseconds), n.writerRandom.Uint64())
}

// chooseOrigin returns the origin of the next block to arrive at relay 0.
func (n *network) chooseOrigin(write *workload.Write) origin {
	n.arrivalTime += n.random.ExpFloat64() * meanWriteInterval
	writer := &n.authors[n.random.IntN(len(n.authors))]
	if write.UnixMilliseconds != 0 {
		writer = &n.authors[write.AuthorIndex%len(n.authors)]
	}
	time := n.arrivalTime - n.relayDelays[writer.relay][0] - writer.accessDelay
	phase := n.pushPhases[writer.relay]
	return origin{writer, time, math.Floor((time-writer.accessDelay-phase)/pushInterval)*pushInterval + phase}
}

// hasReceived reports whether the author of later held the earlier block when it wrote.
func (n *network) hasReceived(later, earlier *origin) bool {
	arrival := earlier.time + earlier.author.accessDelay + n.relayDelays[later.author.relay][earlier.author.relay]
	return arrival <= later.receivedUntil || earlier.author == later.author
}
