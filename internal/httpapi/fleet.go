package httpapi

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/fleetview"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	defaultSummaryDevices = 100
	defaultChartWindow    = time.Hour
)

func (s *Server) handleFleet(x *exchange) error {
	minSilence, err := x.parseDuration("stale", 0)
	if err != nil {
		return err
	}
	devices, err := s.listFleet(x)
	if err != nil {
		return err
	}
	if x.query.Get("stale") != "" {
		now := time.Now()
		devices = slices.DeleteFunc(devices, func(device dagkv.FleetDevice) bool {
			return device.IsConnected || now.Sub(device.LastContact) < minSilence
		})
	}
	x.Header().Set("Content-Type", contentTypeJSONLines)
	x.WriteHeader(http.StatusOK)
	for _, device := range devices {
		line, err := protocol.Marshal(device)
		if err != nil {
			return err
		}
		if _, err := x.Write(line); err != nil {
			return newDisconnectError(err)
		}
	}
	return nil
}

// fleetSummary is what the status page polls. The relay sorts and filters, so that a poll's size does not grow with the fleet.
type fleetSummary struct {
	Verdict fleetview.Verdict  `json:"verdict"`
	Devices []fleetview.Device `json:"devices"`
	// MatchCount counts the devices that match the filters, also past the limit.
	MatchCount int                `json:"match_count"`
	History    []fleetview.Sample `json:"history"`
}

func (s *Server) handleFleetSummary(x *exchange) error {
	limit, err := x.parseInteger("limit", defaultSummaryDevices, 0, math.MaxInt)
	if err != nil {
		return err
	}
	window, err := x.parseDuration("window", defaultChartWindow)
	if err != nil {
		return err
	}
	now := time.Now()
	rows, err := s.listFleet(x)
	if err != nil {
		return err
	}
	devices := fleetview.KeepMostUrgent(fleetview.AssessDevices(rows))
	verdict := fleetview.DeriveVerdict(devices)
	condition := dagkv.Condition(x.query.Get("condition"))
	if condition != "" && !slices.Contains(fleetview.Conditions, condition) {
		return protocol.Errorf(dagkv.ErrInvalid, "condition %.40q is not one of %v", condition, fleetview.Conditions)
	}
	if condition == dagkv.ConditionLeft {
		devices = fleetview.AssessDevices(rows) // A device that has moved has a more urgent row in its new dataset.
	}
	devices = fleetview.FilterDevices(devices, x.query.Get("name"), condition)
	summary := fleetSummary{Verdict: verdict, Devices: devices, MatchCount: len(devices)}
	// The history is that of all datasets together.
	if names := s.listDatasets(dagkv.Token{}); x.dataset == dagkv.AllDatasets && len(x.authorization.Datasets) == 0 || slices.Equal(names, []string{x.dataset}) {
		summary.History = s.fleetHistory.List(now, window)
	}
	summary.History = append(summary.History, fleetview.Sample{Time: now, Counts: verdict.Counts})
	if limit > 0 {
		summary.Devices = devices[:min(limit, len(devices))]
	}
	return x.writeJSON(summary)
}

func (s *Server) listFleet(x *exchange) ([]dagkv.FleetDevice, error) {
	if x.dataset == dagkv.AllDatasets {
		return s.listFleetOfDatasets(x.authorization.Token)
	}
	return s.getFleet(x.node)
}

// listFleetOfDatasets returns the rows of each dataset that token covers, by dataset and name.
func (s *Server) listFleetOfDatasets(token dagkv.Token) (rows []dagkv.FleetDevice, err error) {
	if s.nodeRole != "relay" {
		return nil, dagkv.ErrNotRelay
	}
	for _, name := range slices.Sorted(slices.Values(s.listDatasets(token))) {
		var devices []dagkv.FleetDevice
		node, err := s.node.Dataset(name)
		if err == nil {
			devices, err = s.getFleet(node)
		}
		if errors.Is(err, dagkv.ErrStorage) {
			// A dataset that cannot be opened must not look like one without problems.
			devices = []dagkv.FleetDevice{{
				Name: s.nodeName, Role: s.nodeRole, Version: dagkv.GetRelease(), IsConnected: true, Relay: s.nodeName, LastContact: time.Now().UTC(),
				Health: dagkv.HealthStorageError, Condition: dagkv.ConditionFault,
			}}
		} else if err != nil && !errors.Is(err, dagkv.ErrUnknownDataset) {
			return nil, err
		}
		for i := range devices {
			devices[i].Dataset = name
		}
		rows = append(rows, devices...)
	}
	return rows, nil
}

// recordFleetHistory samples the fleet until ctx ends or the node closes. On a tablet it returns at once.
func (s *Server) recordFleetHistory(ctx context.Context) {
	ticker := time.NewTicker(fleetview.SampleInterval)
	defer ticker.Stop()
	for {
		rows, err := s.listFleetOfDatasets(dagkv.Token{})
		if err != nil {
			return
		}
		devices := fleetview.KeepMostUrgent(fleetview.AssessDevices(rows))
		s.fleetHistory.Add(fleetview.Sample{Time: time.Now(), Counts: fleetview.DeriveVerdict(devices).Counts})
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// emitFleetMetrics aggregates, because a series per device and relay would be 240,000 series in a full fleet.
func emitFleetMetrics(emit emitFunc, devices []fleetview.Device) {
	counts := map[dagkv.Condition]float64{}
	var relayCount float64
	var maxLagBlocks, offlineUnreplicatedBlocks, offlineAttachmentBytes uint64
	for i := range devices {
		device := &devices[i]
		counts[device.Condition]++
		isExcluded := device.Condition == dagkv.ConditionRevoked || device.Condition == dagkv.ConditionLeft
		relayCount += convertBoolean(device.Role == "relay" && !isExcluded)
		switch {
		case isExcluded || device.Condition == dagkv.ConditionReconnecting:
		case device.Condition == dagkv.ConditionUploadOnly:
		case device.IsConnected:
			maxLagBlocks = max(maxLagBlocks, device.LagBlocks)
		default:
			offlineUnreplicatedBlocks += device.UnreplicatedBlocks
			offlineAttachmentBytes += device.UnreplicatedAttachmentBytes
		}
	}
	for _, condition := range fleetview.Conditions {
		emit("fleet_devices", "Devices of the whole fleet, by condition.", counts[condition], map[string]string{"condition": string(condition)})
	}
	emit("fleet_relays", "Relays of the fleet that are not revoked, including this one.", relayCount, nil)
	emit("fleet_max_lag_blocks", "Greatest lag of a connected device in the fleet.", float64(maxLagBlocks), nil)
	emit("fleet_offline_unreplicated_blocks", "Writes whose only copy is on an offline device.", float64(offlineUnreplicatedBlocks), nil)
	emit("fleet_offline_unreplicated_attachment_bytes", "Attachments whose only copy is on an offline device.", float64(offlineAttachmentBytes), nil)
}
