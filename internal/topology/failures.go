package topology

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/transport"
)

const (
	// maxInboundFailures bounds the disconnected inbound peers that ListFailures lists.
	maxInboundFailures = 256
	// warningInterval spaces the warnings about refused connections. It is also
	// how long a node has no link before it logs a warning.
	warningInterval = time.Minute
)

// Failure describes the last dial or connection of a peer that is not connected.
type Failure struct {
	// Name is empty if the node at Address never identified itself.
	Name    string
	Address string
	Error   error
	Time    time.Time
	// IsInbound means that the peer had dialled this node.
	IsInbound bool
}

type failureLog struct {
	// inbound is keyed by peer name. Outbound failures are in the address book.
	inbound              map[string]Failure
	lastWarningTime      time.Time
	hasReportedIsolation bool
}

// allowWarning reports whether warningInterval has passed since it last returned true.
func (f *failureLog) allowWarning(now time.Time) bool {
	isAllowed := now.Sub(f.lastWarningTime) >= warningInterval
	if isAllowed {
		f.lastWarningTime = now
	}
	return isAllowed
}

// ListFailures lists the addresses whose last dial or connection failed, sorted by
// name and address. It omits peers that are connected now.
func (p *Planner) ListFailures() []Failure {
	var failures []Failure
	inbound := maps.Clone(p.failures.inbound)
	for _, entry := range p.book.entries {
		if entry.lastError != nil {
			failures = append(failures, Failure{Name: entry.name, Address: entry.address, Error: entry.lastError, Time: entry.lastErrorTime})
			delete(inbound, entry.name)
		}
	}
	failures = slices.DeleteFunc(slices.AppendSeq(failures, maps.Values(inbound)), func(failure Failure) bool {
		link := p.linksByName[failure.Name]
		return link != nil && link.hasHello
	})
	slices.SortFunc(failures, func(a, b Failure) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return failures
}

func (p *Planner) recordDialFailure(entry *addressEntry, err error, now time.Time) {
	entry.lastError, entry.lastErrorTime = err, now
	p.logFailure(entry.address, err, now)
}

// RecordRefusal handles an inbound connection that did not become a link.
func (p *Planner) RecordRefusal(now time.Time, address string, err error) {
	if refused, ok := errors.AsType[*transport.CertificateError](err); ok && refused.PeerName != "" {
		p.recordInboundFailure(refused.PeerName, address, refused, now)
	}
	p.logFailure(address, err, now)
}

func (p *Planner) recordInboundFailure(name, address string, err error, now time.Time) {
	inbound := p.failures.inbound
	inbound[name] = Failure{Name: name, Address: address, Error: err, Time: now, IsInbound: true}
	if len(inbound) > maxInboundFailures {
		oldest := slices.MinFunc(slices.Collect(maps.Values(inbound)), func(a, b Failure) int {
			return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Name, b.Name))
		})
		delete(inbound, oldest.Name)
	}
}

// logFailure warns only about failures that need an operator. Drops and
// timeouts are routine on cellular links.
func (p *Planner) logFailure(address string, err error, now time.Time) {
	_, refused := errors.AsType[*transport.CertificateError](err)
	needsOperator := refused || errors.Is(err, transport.ErrRejected) || errors.Is(err, transport.ErrProtocolMismatch)
	if needsOperator && p.failures.allowWarning(now) {
		p.logger.Warn("peer connection refused", "address", address, "error", err)
		return
	}
	p.logger.Debug("peer connection failed", "address", address, "error", err)
}

// reportIsolation logs once when a node has long had no link, and once when it recovers.
func (p *Planner) reportIsolation(hasLink bool, now time.Time) {
	state := &p.failures
	if hasLink {
		if state.hasReportedIsolation {
			p.logger.Info("a peer is reachable again", "offline", now.Sub(p.lastLinkTime).Round(time.Second))
		}
		p.lastLinkTime, state.hasReportedIsolation = now, false
		return
	}
	if state.hasReportedIsolation || now.Sub(p.lastLinkTime) < warningInterval {
		return
	}
	if failures := p.ListFailures(); len(failures) > 0 {
		state.hasReportedIsolation = true
		p.logger.Warn("no peer is reachable", "address", failures[0].Address, "error", failures[0].Error)
	}
}
