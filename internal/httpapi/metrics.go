package httpapi

import (
	"maps"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/fleetview"
)

type metrics struct {
	requestCount    *prometheus.CounterVec
	requestDuration *prometheus.HistogramVec
	// getRegistry builds the registry at the first scrape. Most tablets are never scraped.
	getRegistry func() *prometheus.Registry
}

func newMetrics() *metrics {
	m := &metrics{
		requestCount: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "dagkv_http_requests_total", Help: "API requests by route, method and status code.",
		}, []string{"route", "method", "code"}),
		requestDuration: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "dagkv_http_request_duration_seconds", Help: "Duration of API requests.",
			Buckets: prometheus.ExponentialBuckets(0.0002, 4, 9),
		}, []string{"route", "method"}),
	}
	m.getRegistry = sync.OnceValue(func() *prometheus.Registry {
		registry := prometheus.NewRegistry()
		registry.MustRegister(m.requestCount, m.requestDuration, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		return registry
	})
	return m
}

func (m *metrics) observeRequest(route, method string, statusCode int, duration time.Duration) {
	switch method {
	case http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPatch, http.MethodPost, http.MethodDelete:
	default:
		method = "other" // Clients choose the method, and label values must be a bounded set.
	}
	m.requestCount.WithLabelValues(route, method, strconv.Itoa(statusCode)).Inc()
	m.requestDuration.WithLabelValues(route, method).Observe(duration.Seconds())
}

func (s *Server) handleScrape(x *exchange) error {
	datasets := prometheus.NewRegistry()
	datasets.MustRegister(statusCollector{s, x.authorization.Token})
	// A gzip writer costs a tablet more memory than the response.
	promhttp.HandlerFor(prometheus.Gatherers{s.metrics.getRegistry(), datasets}, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(x, x.request)
	return nil
}

// statusCollector exports one Status of each dataset that token covers, and on a relay one assessment of its fleet.
type statusCollector struct {
	server *Server
	token  dagkv.Token
}

type emitFunc func(name, help string, value float64, labels prometheus.Labels)

// Describe sends nothing, which registers the collector as unchecked.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			valueType = prometheus.CounterValue
		}
		description := prometheus.NewDesc("dagkv_"+name, help, nil, labels)
		metric, err := prometheus.NewConstMetric(description, valueType, value)
		if err != nil {
			metric = prometheus.NewInvalidMetric(description, err)
		}
		output <- metric
	}
	datasets, genesis := c.server.listDatasetStatuses(c.token), dagkv.BlockID("")
	for i := range datasets {
		held, emitLabeled := &datasets[i], emit
		// The series of the default dataset have no label, as in a fleet that has no other.
		if held.Name == dagkv.DefaultDataset {
			genesis = held.Status.Dataset
		} else {
			emitLabeled = func(name, help string, value float64, labels prometheus.Labels) {
				extended := prometheus.Labels{"dataset": held.Name}
				maps.Copy(extended, labels)
				emit(name, help, value, extended)
			}
		}
		emitLabeled("access", "The device's access to the dataset.", 1, prometheus.Labels{"access": string(held.Access)})
		emitStatusMetrics(emitLabeled, &held.Status)
		if node, err := c.server.node.Dataset(held.Name); err == nil {
			if devices, err := c.server.getFleet(node); err == nil {
				emitFleetMetrics(emitLabeled, fleetview.AssessDevices(devices))
			}
		}
	}
	emit("info", "Identity of the node.", 1, prometheus.Labels{"name": c.server.nodeName, "role": c.server.nodeRole, "dataset": string(genesis)})
}

func emitStatusMetrics(emit emitFunc, status *dagkv.Status) {
	emit("health", "The current health code.", 1, prometheus.Labels{"code": string(status.Health.Code), "severity": string(status.Health.Severity)})
	emit("ready", "1 when the node serves data.", convertBoolean(status.State == dagkv.StateReady), nil)
	emit("storage_error", "1 while a disk failure blocks writes.", convertBoolean(status.StorageError != ""), nil)
	emit("disk_full", "1 while the node fetches no blocks for lack of space.", convertBoolean(status.DiskFull), nil)
	emit("disk_available_bytes", "Free space of the data directory's file system.", float64(status.DiskAvailableBytes), nil)
	emit("disk_days_left", "Days until a relay's growth fills its disk, or -1 without an estimate.", status.DiskDaysLeft, nil)
	emit("erasure_overdue", "1 while the node stores values that its retention age should have removed.", convertBoolean(status.ErasureOverdue), nil)
	emit("damaged_attachments", "Attachments that have failed a hash, and are not yet repaired.", float64(status.DamagedAttachments), nil)
	emit("missing_attachments", "Referenced attachments that a relay does not have.", float64(status.MissingAttachments), nil)
	emit("lost_attachments", "Missing attachments that have vanished from the disk, or that no peer has sent for 3 days. That is 10 minutes for one from before the relay's set-up, restore or upgrade.", float64(status.LostAttachments), nil)
	emit("attachments_refused", "1 while a relay has no room for an attachment.", convertBoolean(status.AttachmentsRefused), nil)
	emit("lost_blocks", "Blocks that damage has destroyed, until that is acknowledged.", float64(status.LostBlocks), nil)
	emit("heads", "Merged blocks without a merged child.", float64(status.HeadCount), nil)
	emit("merged_blocks", "Blocks in the visible history.", float64(status.MergedBlocks), nil)
	emit("staged_blocks", "Fetched blocks that have an unmerged ancestor.", float64(status.StagedBlocks), nil)
	emit("missing_blocks", "Known blocks that are not stored.", float64(status.MissingBlocks), nil)
	emit("damaged_blocks", "Stored blocks that failed a checksum.", float64(status.DamagedBlocks), nil)
	emit("pruned_blocks", "Merged blocks that were pruned or replaced by a snapshot.", float64(status.PrunedBlocks), nil)
	emit("snapshot_bytes", "Received bytes of the snapshot in progress, or 0.", float64(status.SnapshotBytes), nil)
	emit("blocks_skipped_total", "Blocks that snapshots stood in for since the start.", float64(status.Counters.BlocksSkipped), nil)
	emit("index_rebuilds_total", "Rebuilds of a damaged index since the start.", float64(status.Counters.IndexRebuilds), nil)
	emit("staged_blocks_skipped_total", "Skipped blocks that were staged.", float64(status.Counters.StagedBlocksSkipped), nil)
	emit("snapshots_installed_total", "Snapshots installed since the start.", float64(status.Counters.SnapshotsInstalled), nil)
	emit("unreplicated_blocks", "Local writes that no peer is known to hold.", float64(status.UnreplicatedBlocks), nil)
	emit("unreplicated_attachment_bytes", "Content of attachments whose only known copy is on this node.", float64(status.UnreplicatedAttachmentBytes), nil)
	emit("pinned_attachment_bytes", "Content of attachments that this node keeps until two relays have it.", float64(status.PinnedAttachmentBytes), nil)
	emit("unconfirmed_blocks", "Local writes that no relay is known to hold.", float64(status.UnconfirmedBlocks), nil)
	emit("lag_blocks", "Estimated blocks that connected peers have and this node lacks.", float64(status.LagBlocks), nil)
	emit("blocks_received_total", "Blocks received from peers.", float64(status.Counters.BlocksReceived), nil)
	emit("blocks_duplicate_total", "Received blocks that were already stored.", float64(status.Counters.BlocksDuplicate), nil)
	emit("blocks_merged_total", "Blocks merged since the start.", float64(status.Counters.BlocksMerged), nil)
	emit("source_changes_total", "Times that this node took another connection as its source.", float64(status.Counters.SourceChanges), nil)
	emit("walks_started_total", "Fetches that this node requested.", float64(status.Counters.WalksStarted), nil)
	emit("received_bytes_total", "Bytes received from peers.", float64(status.Counters.BytesReceived), nil)
	emit("sent_bytes_total", "Bytes sent to peers.", float64(status.Counters.BytesSent), nil)

	expirySeconds := math.Inf(1)
	if !status.CertificateExpiryTime.IsZero() {
		expirySeconds = float64(status.CertificateExpiryTime.Unix())
	}
	emit("certificate_expiry_timestamp_seconds", "When the certificate expires unless a relay renews it. +Inf on a relay.", expirySeconds, nil)

	var oldestMissingAge time.Duration
	if len(status.Missing) > 0 {
		oldestMissingAge = time.Since(status.Missing[0].Since)
	}
	emit("oldest_missing_block_age_seconds", "Age of the oldest missing block, or 0.", oldestMissingAge.Seconds(), nil)

	// Peers are aggregated: a series per tablet and relay would be 240,000 series in a full fleet.
	var connectedCount, relayCount float64
	var maxPeerLag uint64
	for i := range status.Peers {
		if peer := &status.Peers[i]; peer.Connected {
			connectedCount++
			relayCount += convertBoolean(peer.Role == "relay")
			maxPeerLag = max(maxPeerLag, peer.LagBlocks)
		}
	}
	emit("connected_peers", "Connected peers of any role.", connectedCount, nil)
	emit("connected_relays", "Connected relays.", relayCount, nil)
	emit("max_peer_lag_blocks", "Greatest lag of a connected peer behind this node.", float64(maxPeerLag), nil)
}

func convertBoolean(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
