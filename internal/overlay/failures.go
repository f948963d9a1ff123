package overlay

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/transport"
)

const (
	// maxInboundFailures bounds the disconnected inbound peers that Failures lists.
	maxInboundFailures = 256
	// warningInterval spaces the warnings about refused certificates and versions.
	warningInterval = time.Minute
	// isolationWarningDelay is how long a node has no link before it logs a warning.
	isolationWarningDelay = time.Minute
)

// Failure describes the last dial or connection of a peer that is not connected.
type Failure struct {
	// Name is empty if the node at Address never identified itself.
	Name    string
	Address string
	Error   error
	Time    time.Time
	// Inbound means that the peer had dialled this node.
	Inbound bool
}

type failureState struct {
	// inbound is keyed by peer name. Outbound failures are in the address book.
	inbound           map[string]Failure
	lastWarningTime   time.Time
	lastLinkTime      time.Time
	isolationReported bool
}

// Failures lists the addresses whose last dial or connection failed, sorted by
// name and address. It omits peers that are connected now.
func (o *Overlay) Failures() []Failure {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.listFailures()
}

func (o *Overlay) listFailures() []Failure {
	var failures []Failure
	inbound := maps.Clone(o.failures.inbound)
	for _, entry := range o.book.entries {
		if entry.lastError != nil {
			failures = append(failures, Failure{Name: entry.name, Address: entry.address, Error: entry.lastError, Time: entry.lastErrorTime})
			delete(inbound, entry.name)
		}
	}
	failures = slices.DeleteFunc(slices.AppendSeq(failures, maps.Values(inbound)), func(failure Failure) bool {
		link := o.links[failure.Name]
		return link != nil && link.confirmed
	})
	slices.SortFunc(failures, func(a, b Failure) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return failures
}

func (o *Overlay) recordDialFailure(entry *addressEntry, err error) {
	entry.lastError, entry.lastErrorTime = err, time.Now()
	o.logFailure(entry.address, err)
}

// recordRefusal handles an inbound connection that did not become a link.
func (o *Overlay) recordRefusal(address string, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if refused, ok := errors.AsType[*transport.CertificateError](err); ok && refused.PeerName != "" {
		o.recordInboundFailure(refused.PeerName, address, refused)
	}
	o.logFailure(address, err)
}

func (o *Overlay) recordInboundFailure(name, address string, err error) {
	inbound := o.failures.inbound
	inbound[name] = Failure{Name: name, Address: address, Error: err, Time: time.Now(), Inbound: true}
	if len(inbound) > maxInboundFailures {
		oldest := slices.MinFunc(slices.Collect(maps.Values(inbound)), func(a, b Failure) int { return a.Time.Compare(b.Time) })
		delete(inbound, oldest.Name)
	}
}

// logFailure warns only about failures that need an operator. Drops and
// timeouts are routine on cellular links.
func (o *Overlay) logFailure(address string, err error) {
	_, refused := errors.AsType[*transport.CertificateError](err)
	needsOperator := refused || errors.Is(err, transport.ErrRejected) || errors.Is(err, transport.ErrProtocolMismatch)
	if needsOperator && time.Since(o.failures.lastWarningTime) >= warningInterval {
		o.failures.lastWarningTime = time.Now()
		o.logger.Warn("peer connection refused", "address", address, "error", err)
		return
	}
	o.logger.Debug("peer connection failed", "address", address, "error", err)
}

// reportIsolation logs once when a node has long had no link, and once when it recovers.
func (o *Overlay) reportIsolation(linkCount int, now time.Time) {
	state := &o.failures
	if linkCount > 0 {
		if state.isolationReported {
			o.logger.Info("a peer is reachable again", "offline", now.Sub(state.lastLinkTime).Round(time.Second))
		}
		state.lastLinkTime, state.isolationReported = now, false
		return
	}
	if state.isolationReported || now.Sub(state.lastLinkTime) < isolationWarningDelay {
		return
	}
	if failures := o.listFailures(); len(failures) > 0 {
		state.isolationReported = true
		o.logger.Warn("no peer is reachable", "address", failures[0].Address, "error", failures[0].Error)
	}
}
