package readiness

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/norvane/dagkv/internal/codec"
)

// Each device has one reporter among the relays, which sends its changes to the relays that it is connected to.
// Relays also compare digests of buckets of records, which repairs whatever those updates have missed.
const (
	// Counts that change while a device stays connected are published once per refreshIntervalPerDevice times
	// the record count. A relay therefore receives at most 67 such records a second, whatever the size of the fleet.
	refreshIntervalPerDevice = 15 * time.Millisecond
	// refreshesPerSave thins out the disk writes for a device that is connected elsewhere, whose reporter can send its counts again.
	refreshesPerSave = 10
	// A relay that is not connected to all others publishes its own record once per heartbeatInterval.
	// Those others regard it, and the devices that it reports, as connected for heartbeatTimeout.
	heartbeatInterval = 30 * time.Second
	heartbeatTimeout  = 75 * time.Second
	// takeoverDelay limits how often two relays that both regard a tablet as their subscriber replace each other's report.
	takeoverDelay = 2 * time.Second
	// maxEndedRunContact is how long bytes of a run that has ended may still arrive after a later run is known.
	maxEndedRunContact = 30 * time.Second
	// MaxBucketCount limits the result of Summarize, which has about recordsPerBucket records in each bucket.
	MaxBucketCount   = 256
	recordsPerBucket = 8
)

// Observe records the condition of this relay, or of a device that is connected to it. isSubscriber says that the device follows this relay.
func (t *Table) Observe(now time.Time, name string, condition Condition, isSubscriber bool) {
	e := t.byName[name]
	if e == nil {
		return
	}
	if name == t.owner.Name {
		t.recordFleetCount(now, condition.SharedCount+condition.LagBlocks)
	}
	condition.Position = e.adjustPosition(now, &condition)
	e.direct = &condition
	report := &e.Report
	switch isOwn := report.Reporter == t.owner.Name && report.IsConnected; {
	case name != t.owner.Name && (e.IsRelay || condition.Position.precedes(report.Position)):
	case isOwn && report.OwnHealth == condition.OwnHealth && report.Version == condition.Version:
		previous := report.Condition
		report.Condition, previous.LastContact = condition, condition.LastContact
		if previous != condition {
			e.needsRefresh = true
			t.recordChange(e)
		}
	case isOwn || name == t.owner.Name || e.hasLaterContact() && (!t.isReportedConnected(now, e) || isSubscriber && now.Sub(e.receivedAt) >= takeoverDelay):
		report.Reporter, report.IsConnected, report.Condition = t.owner.Name, true, condition
		t.publish(now, e)
	}
}

// outrankedRun is a run, at one epoch, that this relay has observed below the report of another run since startTime.
type outrankedRun struct {
	runID, epoch uint64
	startTime    time.Time
}

// adjustPosition returns the position of condition, without the epoch if its run has stayed in contact while another outranked it.
// That run has not ended, so the other belongs to a second device with this name, and their epochs do not order them.
func (e *entry) adjustPosition(now time.Time, condition *Condition) Position {
	position, run := condition.Position, &e.outranked
	if run.runID == position.RunID && run.epoch == position.Epoch {
		if condition.LastContact.Sub(run.startTime) > maxEndedRunContact {
			position.Epoch = 0
		}
	} else if position.RunID != e.Report.Position.RunID && position.precedes(e.Report.Position) {
		*run = outrankedRun{position.RunID, position.Epoch, now}
	}
	return position
}

// hasLaterContact reports whether e.direct may be later than e.Report, which a half-open connection's is not.
// Bytes after the arrival of the report suffice, since the clock of its reporter may be ahead.
func (e *entry) hasLaterContact() bool {
	contact := e.direct.LastContact
	return e.Report.Position.precedes(e.direct.Position) || !contact.Before(e.Report.LastContact) || !contact.Before(e.receivedAt)
}

// RecordDisconnect records that this relay's connection to a device has ended.
func (t *Table) RecordDisconnect(name string) {
	e := t.byName[name]
	if e == nil || e.direct == nil {
		return
	}
	// Every neighbour of a lost relay makes the same change, so none publishes it. A live relay refutes it.
	if e.IsRelay && e.Report.IsConnected {
		if e.Report.IsConnected = false; !e.direct.Position.precedes(e.Report.Position) {
			e.Report.Condition = *e.direct
		}
		e.Report.raiseRevision(e.Report.Revision)
		t.recordChange(e)
	}
	// The reporter's own connection may be half open, so this relay may be the only one that knows of a fault or an unsent write.
	hasNews := e.direct.UnreplicatedBlocks > e.Report.UnreplicatedBlocks || e.direct.OwnHealth != e.Report.OwnHealth
	if !e.IsRelay && hasNews && e.Report.Position.precedes(e.direct.Position) {
		e.Report.raiseRevision(e.Report.Revision)
		e.Report.Condition = *e.direct
		t.recordChange(e)
		t.markUnpublished(e)
	}
	e.direct = nil
	t.retractStaleReport(e)
}

// retractStaleReport corrects this relay's report of a connection that it does not have.
// The revision rises by the minimum, so that the report of a relay that has taken the device over still wins.
func (t *Table) retractStaleReport(e *entry) {
	if e.Report.Reporter == t.owner.Name && e.Report.IsConnected && e.direct == nil {
		e.Report.IsConnected = false
		e.Report.raiseRevision(e.Report.Revision)
		t.recordChange(e)
		t.markUnpublished(e)
	}
}

func (t *Table) publish(now time.Time, e *entry) {
	e.Report.raiseRevision(max(e.Report.Revision, getUnixMilliseconds(now)))
	t.recordChange(e)
	t.markUnpublished(e)
}

func (t *Table) markUnpublished(e *entry) {
	if t.owner.IsRelay && !e.isUnpublished {
		e.isUnpublished, t.unpublished = true, append(t.unpublished, e)
	}
}

func (t *Table) getRefreshInterval() time.Duration {
	return time.Duration(len(t.entries)) * refreshIntervalPerDevice
}

// TakeUpdates returns the records to send to every connected relay.
func (t *Table) TakeUpdates(now time.Time) (devices []Device) {
	if !now.Before(t.nextRefresh) {
		t.nextRefresh = now.Add(t.getRefreshInterval())
		for _, e := range t.entries {
			if e.needsRefresh && e.direct != nil && e.Report.Reporter == t.owner.Name {
				t.publish(now, e)
			}
		}
	}
	if !now.Before(t.nextHeartbeat) || !now.Before(t.nextDistantReport) && t.hasDistantRelay(now) {
		t.nextHeartbeat, t.nextDistantReport = now.Add(heartbeatInterval), now.Add(distantReportInterval)
		if slices.ContainsFunc(t.relays, func(e *entry) bool { return e.direct == nil && !t.owner.isRevoked(e.Name) }) {
			t.publish(now, t.byName[t.owner.Name])
		}
	}
	for _, e := range t.unpublished {
		e.isUnpublished, e.needsRefresh, devices = false, false, append(devices, e.Device)
	}
	t.unpublished = nil
	return devices
}

// PublishRows adds the rows of owner, which a tablet has sent or this relay has changed, to the next result of TakeRowUpdates.
func (t *Table) PublishRows(owner string) {
	if t.owner.IsRelay && !t.rows.GetRows(owner).IsStored {
		t.unpublishedRows[owner] = true
	}
}

// TakeRowUpdates returns the rows to send to every connected relay.
func (t *Table) TakeRowUpdates() (list []DeviceRows) {
	for _, owner := range slices.Sorted(maps.Keys(t.unpublishedRows)) {
		list = append(list, t.rows.GetRows(owner))
	}
	clear(t.unpublishedRows)
	return list
}

// Merge adds a record from another relay.
func (t *Table) Merge(now time.Time, device *Device) {
	e := t.addEntry(device.Name, device.IsRelay, device.IsRelay)
	if e == nil {
		return
	}
	isChanged := t.mergeMark(e, device.Mark)
	if received := t.orderReports(e, device.Report); received.supersedes(&e.Report) {
		if e.Report.Revision == 0 || e.Report.IsConnected != received.IsConnected {
			t.recordChange(e)
		}
		e.Report, e.receivedAt, isChanged = received, now, true
		e.fleetCountAtReport = t.getDelayedFleetCount()
		if e.direct == nil && e.Name != t.owner.Name {
			t.setRole(e, device.IsRelay)
			e.WasRelay = e.WasRelay || device.WasRelay
		}
		t.retractStaleReport(e)
	}
	isSaveDue := e.Report.Revision-e.savedRevision >= uint64(refreshesPerSave*t.getRefreshInterval().Milliseconds())
	if isChanged && (!e.Report.IsConnected || isSaveDue) {
		t.recordChange(e)
	}
	t.updateDigest(e)
}

// orderReports gives the later observation, of e.Report and received, the greater revision, and returns received.
// Every relay makes the same change, so only the reporter publishes it.
func (t *Table) orderReports(e *entry, received Report) Report {
	held := &e.Report
	// A standby's amendment adds nothing to this relay's final observation at the same position.
	isRetracted := held.Reporter == t.owner.Name && !held.IsConnected && received.Reporter == held.Reporter && received.IsConnected &&
		received.Position == held.Position && held.Position != Position{}
	switch {
	case received.Reporter == e.Name && received.IsConnected, held.Reporter == e.Name && held.IsConnected:
		// A connected relay's report of itself is the original, whatever its position.
	case (isRetracted || received.Position.precedes(held.Position)) && received.supersedes(held):
		held.raiseRevision(received.Revision)
		if t.recordChange(e); held.Reporter == t.owner.Name {
			t.markUnpublished(e)
		}
	case held.Position.precedes(received.Position) && !received.supersedes(held):
		received.raiseRevision(held.Revision)
	case received.Revision == held.Revision && received.Reporter == held.Reporter && received.IsConnected != held.IsConnected:
		return resolveRevisionTie(*held, received)
	}
	return received
}

// resolveRevisionTie returns a disconnected report that supersedes a retraction and an amendment with one revision, which
// unreleased builds produced. The arguments may be in either order. Without an order of positions, it hides no unreplicated block.
func resolveRevisionTie(retraction, amendment Report) Report {
	if retraction.IsConnected {
		retraction, amendment = amendment, retraction
	}
	isRetractionFinal := amendment.Position.precedes(retraction.Position) || amendment.Position == retraction.Position && amendment.Position != Position{}
	if retraction.Position.precedes(amendment.Position) || !isRetractionFinal && amendment.UnreplicatedBlocks > retraction.UnreplicatedBlocks {
		retraction.Condition = amendment.Condition
	}
	retraction.raiseRevision(retraction.Revision)
	return retraction
}

// updateDigest covers the fields that are equal on all relays once the updates in flight have arrived.
func (t *Table) updateDigest(e *entry) {
	count := e.Mark.MergedCount
	if e.Report.IsConnected {
		count = min(count, 1)
	}
	fields := codec.AppendUints(codec.AppendBytes(nil, []byte(e.Name)), e.Mark.Epoch, count, e.Report.Revision, e.rowDigest)
	digest := computeDigest(append(fields, e.Report.Reporter...))
	t.digest, e.digest = t.digest-e.digest+digest, digest
}

func computeDigest(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

// GetDigest changes whenever Summarize does.
func (t *Table) GetDigest() uint64 { return t.digest }

// GetRowDigest is equal in two tables that have the same rows.
func (t *Table) GetRowDigest() uint64 { return t.rowDigest }

// GetRelayDigest is equal in two tables that have the same relays.
func (t *Table) GetRelayDigest() (digest uint64) {
	for _, e := range t.relays {
		digest += e.nameDigest
	}
	return digest
}

// Summarize returns a 32-bit digest of each bucket of records.
func (t *Table) Summarize() []uint64 {
	return t.digestBuckets(min(1+len(t.entries)/recordsPerBucket, MaxBucketCount))
}

func (t *Table) digestBuckets(count int) []uint64 {
	buckets := make([]uint64, count)
	for _, e := range t.entries {
		buckets[e.nameDigest%uint64(count)] ^= uint64(uint32(e.digest))
	}
	return buckets
}

// MatchesSummary reports whether another table's summary, which is not empty, describes this one too.
func (t *Table) MatchesSummary(summary []uint64) bool {
	return slices.Equal(t.digestBuckets(len(summary)), summary)
}

// ListDifferences returns the slots of the records in the buckets that differ from another table's summary, which is not empty.
func (t *Table) ListDifferences(summary []uint64) (slots []int) {
	own := t.digestBuckets(len(summary))
	for _, e := range t.entries {
		if bucket := e.nameDigest % uint64(len(summary)); own[bucket] != summary[bucket] {
			slots = append(slots, e.slot)
		}
	}
	return slots
}

// GetDevice returns the record in slot.
func (t *Table) GetDevice(slot int) Device { return t.entries[slot].Device }

// isReportedConnected reports whether the report of e says that it is connected, and its reporter is alive.
func (t *Table) isReportedConnected(now time.Time, e *entry) bool {
	reporter := t.byName[e.Report.Reporter]
	return e.Report.IsConnected && reporter != nil &&
		(reporter.direct != nil || reporter.Report.IsConnected && !reporter.receivedAt.IsZero() && now.Sub(reporter.receivedAt) < heartbeatTimeout)
}

// ListFleet returns each device as this relay sees it at now, sorted by name. The lag of a
// disconnected device is relative to fleetCount, the most blocks that any device is known to have merged.
func (t *Table) ListFleet(now time.Time, fleetCount uint64) []Device {
	devices := make([]Device, len(t.entries))
	for i, e := range t.entries {
		devices[i] = e.Device
		report := &devices[i].Report
		report.IsConnected = e.direct != nil || t.isReportedConnected(now, e)
		switch reporter := t.byName[report.Reporter]; {
		case e.direct != nil:
			if !e.direct.Position.precedes(report.Position) || e.Name == t.owner.Name {
				report.Condition = *e.direct
			}
		case !report.IsConnected:
			report.LagBlocks = max(report.LagBlocks, fleetCount-min(fleetCount, report.SharedCount))
			// An unchanged report is not sent again, so a device whose relay is lost was in contact as long as that relay.
			if e.Report.IsConnected && reporter != nil && reporter.Report.LastContact.After(report.LastContact) {
				report.LastContact = reporter.Report.LastContact
			}
		case reporter.direct != nil && reporter.direct.LastContact.After(report.LastContact):
			// The reporter had not lost the device when it last sent anything.
			report.LastContact = reporter.direct.LastContact
		}
		if report.IsConnected {
			report.LagBlocks = t.countFleetLag(e, &report.Condition)
		} else {
			report.LastContact = e.limitLastContact(now, report.LastContact)
		}
		if e.IsRelay {
			report.Reporter = e.Name
		}
	}
	// A tablet that is known only by its rows has never been connected to a relay.
	devices = slices.DeleteFunc(devices, func(device Device) bool {
		return !device.IsRelay && device.Report.Revision == 0 && device.Report.LastContact.IsZero() && len(t.rows.GetRows(device.Name).Rows) > 0
	})
	slices.SortFunc(devices, func(a, b Device) int { return strings.Compare(a.Name, b.Name) })
	return devices
}

// limitLastContact returns contact, or the time at which this node first found it in the future, if that is earlier.
// The record keeps contact, since the wrong clock may be this node's.
func (e *entry) limitLastContact(now, contact time.Time) time.Time {
	// Round(0) selects the wall clock, which is all that a caller of ListFleet sees.
	if !contact.Round(0).Equal(e.futureContact) {
		if !contact.Round(0).After(now) {
			return contact
		}
		e.futureContact, e.futureContactSeenAt = contact.Round(0), now
	}
	if limit := now.Add(-now.Sub(e.futureContactSeenAt)); limit.Before(e.futureContact) {
		return limit
	}
	return contact
}

// countFleetLag returns the lag of a connected device. condition has it relative to the observing relay, which may lag itself.
func (t *Table) countFleetLag(e *entry, condition *Condition) uint64 {
	observer := t.byName[e.Report.Reporter]
	if e.direct != nil {
		observer = t.byName[t.owner.Name]
	}
	if observer == e && e.direct == nil {
		return e.countReportedLag()
	}
	if observer == nil || observer == e {
		return condition.LagBlocks
	}
	observerLag := observer.countReportedLag()
	if observer.direct != nil {
		observerLag = max(observerLag, t.countFleetLag(observer, observer.direct))
	}
	// Two backlogs that are each in flight must not add up to a lag.
	if observerLag <= MaxInFlightBlocks {
		return condition.LagBlocks
	}
	// The device may have the observer's missing blocks from another relay.
	aheadCount := condition.Position.MergedCount - min(condition.Position.MergedCount, condition.SharedCount)
	return condition.LagBlocks + observerLag - min(observerLag, aheadCount)
}
