package files

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/selection"
)

// ratePeriod is the time over which a sender's rate is measured.
const ratePeriod = 2 * time.Second

// retryPolicy spaces the attempts of a download that all peers have refused, or whose disk has failed.
var retryPolicy = backoff.Policy{Min: 250 * time.Millisecond, Max: backoff.MaxConvergenceDelay}

func (d *download) addHolder(name string) {
	delete(d.refusals, name)
	if !slices.Contains(d.holders, name) {
		d.holders = append(d.holders[max(0, len(d.holders)+1-maxHolders):], name)
	}
}

// rankPeer returns a higher number for a peer that is asked earlier, and 0 for one that is not asked.
func (d *download) rankPeer(p *Peer) int {
	switch name := p.config.Name; {
	case d.refusals[name]:
		return 0
	case slices.Contains(d.holders, name):
		return 4
	case d.scope == ScopeHolders, d.scope == ScopeRelays && !p.config.IsRelay:
		return 0
	case name == d.exchange.upstreamName:
		return 3
	case p.config.IsRelay:
		return 2
	default:
		return 1
	}
}

func (d *download) needsPeer() bool {
	return d.peer == nil && d.missingCount > 0 && d.status.Err == nil && len(d.handles) > 0
}

// askAgain forgets the refusals of a download without a sender.
func (d *download) askAgain(now time.Time) {
	if d.needsPeer() {
		clear(d.refusals)
		d.choosePeer(now)
	}
}

// choosePeer gives a download without a sender the best peer that has not refused it. Of two equal ones that is the newer connection.
func (d *download) choosePeer(now time.Time) {
	if !d.needsPeer() {
		return
	}
	var best *Peer
	bestRank := 1
	for _, p := range d.exchange.peers {
		if rank := d.rankPeer(p); rank >= bestRank {
			best, bestRank = p, rank
		}
	}
	if d.setPeer(best); best != nil {
		return
	}
	if d.retry.IsDue(now) {
		d.retry.RecordFailure(now, retryPolicy)
	}
	if !d.status.IsUnavailable {
		d.status.IsUnavailable = true
		d.notify()
	}
}

func (d *download) setPeer(p *Peer) {
	if d.peer != nil {
		d.peer.downloadCount--
		d.rewind()
	}
	if d.peer = p; p != nil {
		p.downloadCount++
		p.config.Wake()
	}
}

func (d *download) recordRefusal(now time.Time) {
	d.refusals[d.peer.config.Name] = true
	d.setPeer(nil)
	d.choosePeer(now)
}

// reviewSender applies the rule of package selection to the files that p sends.
func (p *Peer) reviewSender(now time.Time) {
	if p.downloadCount == 0 || len(p.requested) == 0 {
		p.sender = nil
		return
	}
	if p.sender == nil {
		p.sender = &selection.Sender{Name: p.config.Name, Period: ratePeriod}
	}
	e := p.exchange
	downloads := slices.DeleteFunc(slices.Clone(e.downloads), func(d *download) bool { return d.peer != p })
	p.sender.RemainingBytes = 0
	for _, d := range downloads {
		p.sender.RemainingBytes += float64(d.missingCount) * ExtentBytes
	}
	e.selector.Measure(now, p.sender)
	var successor *Peer
	name := e.selector.ChooseSuccessor(now, p.sender, func(yield func(selection.Candidate) bool) {
		for _, other := range e.peers {
			isCandidate := slices.ContainsFunc(downloads, func(d *download) bool { return d.rankPeer(other) > 0 })
			if isCandidate && !yield(selection.Candidate{Name: other.config.Name, IsRelay: other.config.IsRelay}) {
				return
			}
		}
	})
	for _, other := range e.peers {
		if other.config.Name == name {
			successor = other
		}
	}
	for _, d := range downloads {
		if successor != nil && d.rankPeer(successor) > 0 {
			d.setPeer(successor)
		}
	}
}
