package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

// exchangesDevices reports whether both ends are relays of the same dataset.
func (s *Session) exchangesDevices() bool {
	return s.replica.config.IsRelay && s.peer.IsRelay && s.offer.hasAnnouncement
}

// checkDevices runs on a relay. It sends its table's changes to the other relays, and to each peer a mark that they have supplied.
func (r *Replica) checkDevices(now time.Time, isGossipDue bool) {
	if isGossipDue || r.devices.table.HasNewFact() {
		r.observeDevices(now)
		for updates := range slices.Chunk(r.devices.table.TakeUpdates(now), wire.MaxDevicesPerFrame) {
			r.sendToRelays(encodeDevices(updates))
		}
		r.publishRows()
	}
	if isGossipDue {
		r.sendNextSummary()
	}
	otherRelay, hasOtherRelay := r.devices.table.FindOtherRelay()
	for _, s := range r.sessions {
		s.sendPendingDevices()
		if !s.peer.IsRelay && s.hasAnnounced() && !s.device.hasSentRelay && hasOtherRelay {
			s.device.hasSentRelay = true
			s.queue(&wire.OtherRelay{Name: otherRelay})
		}
		if mark := r.devices.table.GetMark(s.peer.Name); s.hasHello && !mark.IsZero() && mark.RunID != s.hello.RunID && mark != s.device.sentMark {
			s.device.sentMark = mark
			s.queue(&wire.Mark{Mark: mark})
		}
	}
}

func (r *Replica) publishRows() {
	for _, m := range wire.SplitRows(r.devices.table.TakeRowUpdates()) {
		r.sendToRelays(m)
	}
}

func (r *Replica) sendToRelays(m wire.Message) {
	for _, s := range r.sessions {
		if s.exchangesDevices() {
			s.queueForwarded(m)
		}
	}
}

func encodeDevices(devices []readiness.Device) *wire.Devices {
	m := new(wire.Devices)
	for i := range devices {
		m.Records = append(m.Records, devices[i].Encode())
	}
	return m
}

// sendNextSummary compares the table with the next relay that has not seen its current digest. An idle fleet sends none.
func (r *Replica) sendNextSummary() {
	d := &r.devices
	for range r.sessions {
		d.summaryIndex = (d.summaryIndex + 1) % len(r.sessions)
		if s := r.sessions[d.summaryIndex]; s.exchangesDevices() && s.device.summarizedDigest != d.table.GetDigest() {
			s.sendSummary(false)
			return
		}
	}
}

func (s *Session) sendSummary(isReply bool) {
	table := s.replica.devices.table
	s.device.summarizedDigest = table.GetDigest()
	s.queue(&wire.DeviceSummary{Digests: table.Summarize(), IsReply: isReply, RowDigest: table.GetRowDigest()})
}

var errDevicesFromTablet = errors.New("peer sent a part of the device table, which only relays exchange")

func (s *Session) handleDeviceSummary(m *wire.DeviceSummary) error {
	if !s.exchangesDevices() {
		return errDevicesFromTablet
	}
	// A transfer in progress ends first, or else a slow link would restart it for ever. A later summary finds the rest.
	if len(s.device.pendingSlots) > 0 {
		s.device.summarizedDigest = 0
		return nil
	}
	table := s.replica.devices.table
	s.device.pendingSlots, s.device.hasOtherRows = table.ListDifferences(m.Digests), m.RowDigest != table.GetRowDigest()
	if !m.IsReply && !table.MatchesSummary(m.Digests) {
		s.sendSummary(true)
	}
	s.sendPendingDevices()
	return nil
}

// sendPendingDevices sends one frame at most, and only after the previous one has left.
func (s *Session) sendPendingDevices() {
	const maxOutboxBytes = 4 << 10
	slots := s.device.pendingSlots[:min(len(s.device.pendingSlots), wire.MaxDevicesPerFrame)]
	if len(slots) == 0 || s.outboxBytes > maxOutboxBytes {
		return
	}
	table, devices := s.replica.devices.table, make([]readiness.Device, len(slots))
	var rowList []readiness.DeviceRows
	for i, slot := range slots {
		devices[i] = table.GetDevice(slot)
		if rows := table.GetRowSet().GetRows(devices[i].Name); len(rows.Rows) > 0 && s.device.hasOtherRows {
			rowList = append(rowList, rows)
		}
	}
	s.device.pendingSlots = s.device.pendingSlots[len(slots):]
	s.queue(encodeDevices(devices))
	for _, m := range wire.SplitRows(rowList) {
		s.queueForwarded(m)
	}
	if request := s.device.deferredRequest; request != nil && len(s.device.pendingSlots) == 0 {
		s.device.deferredRequest = nil
		s.handleHeadsRequest(request)
	}
}

func (s *Session) handleDevices(now time.Time, m *wire.Devices) error {
	r := s.replica
	if !s.exchangesDevices() {
		return errDevicesFromTablet
	}
	for _, record := range m.Records {
		device, err := readiness.DecodeDevice(record)
		if err != nil {
			return err
		}
		if device.Name == r.config.Name {
			r.observeOwnMark(device.Mark)
		}
		r.devices.table.Merge(now, &device)
	}
	return nil
}
