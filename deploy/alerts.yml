# Example Prometheus alerts for relays. /metrics needs a token, and one with the access "metrics" reads no key and no value:
#
#   (umask 077; dagkv token create --data /var/lib/dagkv --name prometheus --access metrics > /etc/prometheus/dagkv-token)
#   chown prometheus /etc/prometheus/dagkv-token
#
# A token belongs to one relay, so give each relay a scrape config of its own, with labels: {job: dagkv}.
#
#   scrape_configs:
#     - job_name: dagkv
#       authorization: {credentials_file: /etc/prometheus/dagkv-token}
#       static_configs: [{targets: ["127.0.0.1:7421"]}]
#
# An alert has the label "dataset", unless it concerns the default one.
# Tablets are offline routinely, so no alert fires for a short absence of one.
groups:
  - name: dagkv
    rules:
      - alert: DagkvDown
        expr: up{job="dagkv"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Check the process and the scrape token."

      - alert: DagkvStorageError
        expr: dagkv_storage_error == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} rejects writes. Free space in the data directory, or replace the disk."

      - alert: DagkvDiskFull
        expr: dagkv_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for further blocks. Free space, or enlarge the disk."

      - alert: DagkvLostWrites
        expr: dagkv_lost_blocks > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost writes to disk damage. Check the disk, and run dagkv acknowledge-loss."

      - alert: DagkvNotReady
        expr: dagkv_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still joining or recovering. dagkv status gives the reason."

      - alert: DagkvRelayIsolated
        expr: dagkv_connected_relays == 0 and on (instance, dataset) dagkv_fleet_relays > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no other relay, so the writes of its tablets stay at the depot."

      - alert: DagkvBlockUnavailable
        expr: dagkv_oldest_missing_block_age_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lacked a block for {{ $value | humanizeDuration }}. dagkv status --verbose names it."

      - alert: DagkvDamagedBlocks
        expr: dagkv_damaged_blocks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged blocks that no peer has repaired. Check the disk."

      - alert: DagkvRelayLacksHistory
        expr: dagkv_pruned_blocks > 0 and on (instance) dagkv_info{role="relay"}
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has every value, but not all history. If another relay has it, start this one on an empty directory once dagkv status --until-current succeeds on it. Ignore this with --retention-bytes."

      # 15,000 blocks are one minute of the fleet's peak write rate.
      - alert: DagkvFallingBehind
        expr: dagkv_lag_blocks > 15000 and deriv(dagkv_lag_blocks[5m]) >= 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind, and the lag is not decreasing."

      - alert: DagkvRepeatedFetches
        expr: rate(dagkv_blocks_duplicate_total[10m]) > 1 + 0.5 * rate(dagkv_blocks_received_total[10m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "More than half of the blocks that {{ $labels.instance }} receives are already stored."

      # A tablet that reaches a relay always has at least 640 days left.
      - alert: DagkvCertificateExpiring
        expr: dagkv_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 90 days. Connect it to a relay, or enrol it again."

      - alert: DagkvServerErrors
        expr: sum by (instance) (rate(dagkv_http_requests_total{code=~"500|507"}[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "API requests fail on {{ $labels.instance }}. Its log has the errors."

  # Every relay reports all devices of its datasets. The median gives one alert, and ignores a relay that is cut off.
  - name: dagkv-fleet
    rules:
      - alert: DagkvFleetRelayOffline
        expr: quantile by (job, dataset) (0.5, dagkv_fleet_devices{condition="relay_offline"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Relays that are offline: {{ $value }}. dagkv fleet status names them."

      - alert: DagkvFleetNeedsAttention
        expr: quantile by (job, dataset, condition) (0.5, dagkv_fleet_devices{condition=~"fault|blocked|needs_upgrade|long_silent|far_behind"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Devices in the condition {{ $labels.condition }}: {{ $value }}. The status page says what to do."

      - alert: DagkvFleetOnlyCopy
        expr: quantile by (job, dataset) (0.5, dagkv_fleet_offline_unreplicated_blocks) > 0
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "Offline devices hold the only copy of {{ $value }} writes. Connect them, and do not reset them."

      - alert: DagkvFleetOnlyCopyOfAttachments
        expr: quantile by (job, dataset) (0.5, dagkv_fleet_offline_unreplicated_attachment_bytes) > 0
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "Offline devices hold the only copy of {{ $value }} bytes of attachments. Connect them, and do not reset them."

      # The comparison with a recent peak ignores tablets that are switched off one by one in the evening.
      - alert: DagkvFleetOutage
        expr: >-
          quantile by (job, dataset) (0.5, dagkv_fleet_devices{condition="current"})
          < 0.5 * quantile by (job, dataset) (0.5, max_over_time(dagkv_fleet_devices{condition="current"}[15m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} devices are up to date, under half as many as a few minutes ago."

      - alert: DagkvDiskFilling
        expr: dagkv_disk_days_left >= 0 < 14
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full in {{ $value | humanize }} days. Grow it, or set a retention."

      - alert: DagkvAttachmentsLost
        expr: dagkv_lost_attachments + dagkv_damaged_attachments > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} lost or damaged attachments, which no peer has repaired. Keep its last backup, and run dagkv verify."

      - alert: DagkvErasureOverdue
        expr: dagkv_erasure_overdue == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} stores values that are older than its --retention-age. dagkv status says what to do."
