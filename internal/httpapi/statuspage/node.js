// @ts-check
// The sections about the node that serves the page.

/**
 * @typedef {{name: string, role: string, address: string, direction: string, connected: boolean, relation?: string,
 *   round_trip_ms: number, lag_blocks: number, unreplicated_blocks: number, bytes_received: number, bytes_sent: number,
 *   last_contact?: string, last_error: string, refusal?: string}} Peer
 * @typedef {{block: string, since: string, attempts: number, last_error: string, announced_by: string}} MissingBlock
 * @typedef {{code: string, severity: string, message: string, action?: string}} Health
 * @typedef {{name: string, role: string, state: string, health: Health, dataset: string, head_count: number,
 *   heads_digest: string, merged_blocks: number, staged_blocks: number, missing_blocks: number, lag_blocks: number,
 *   unreplicated_blocks: number, unconfirmed_blocks: number, pinned_attachment_bytes: number, pruned_blocks: number, snapshot_bytes: number, snapshot_installing: boolean, counters: Record<string, number>,
 *   progress: number, seconds_left: number, peers: Peer[], missing: MissingBlock[]}} Status
 * @typedef {{time: number, counters: Record<string, number>, lag: number, unreplicated: number}} Sample
 * @typedef {{name: string, getValue: (index: number) => number}} Series
 */

const STATUS_INTERVAL_MS = 1000;
const PLOT_WINDOW_MS = 120000;
/** @type {Record<string, string>} The health codes whose own words are not plain. */
const HEALTH_LABELS = {
  no_relay: "No relay in reach", sync_off: "Sync is off", upload_only: "Only sending changes",
  current: "Up to date", catching_up: "Updating", uploading: "Sending changes", storage_error: "Disk full or failing",
  damaged_blocks: "Damaged data", lost_writes: "Changes were lost", missing_blocks: "Stuck on a missing change",
  ahead_of_relays: "Has changes that the relays lack",
};

/** @type {[RegExp, string][]} Phrases of connection errors, and an operator's words for them. The original is in dagkv status. */
const ERROR_PHRASES = [
  [/\bTLS handshake: /g, "no secure connection: "], [/\b(remote error: )?tls: /g, ""],
  [/\b(dial|read|write) tcp[46]?( \S+)?: ((connect|read|write): )?/g, ""],
  [/\b(i\/o timeout|context deadline exceeded)\b/g, "no answer in time"], [/\bconnection refused\b/g, "nothing is listening at that address"],
  [/(?<=^|: )(connection closed by the peer: )?((unexpected )?EOF|connection reset by peer|broken pipe)\b/g, "the other device closed the connection"],
];

/** @param {string} text @returns {string} */
const simplifyError = (text) => ERROR_PHRASES.reduce((simplified, [phrase, words]) => simplified.replace(phrase, words), text);

/** @type {Sample[]} */
let samples = [];

/** @param {string} text @returns {string} */
const abbreviateIdentifier = (text) => (text.length > 20 ? `${text.slice(0, 8)}…${text.slice(-8)}` : text || "none");

/** @param {string} counter @param {number} index @returns {number} Increase per second. */
function computeRate(counter, index) {
  const first = samples[Math.max(0, index - 1)], last = samples[index];
  return first === last ? 0 : (last.counters[counter] - first.counters[counter]) * 1000 / (last.time - first.time);
}

/** @param {string} title @param {(value: number) => string} format @param {Series[]} seriesList @returns {HTMLElement} */
function createPlot(title, format, seriesList) {
  // The first sample has no rate.
  const plotted = samples.slice(1), endTime = samples[samples.length - 1].time;
  const valueLists = seriesList.map((series) => plotted.map((_, index) => series.getValue(index + 1)));
  const peak = Math.max(10, ...valueLists.flat()), step = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / step) * step;
  const drawing = createShape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title });
  const positions = plotted.map((sample) => 100 - (endTime - sample.time) * 100 / PLOT_WINDOW_MS);
  valueLists.forEach((values, index) => {
    if (values.length === 0) return;
    const points = values.map((value, i) => `${positions[i]},${99 - value * 98 / maximum}`).join(" ");
    drawing.append(
      createShape("polygon", { class: `series-${index}`, points: `${positions[0]},100 ${points} 100,100` }),
      createShape("polyline", { class: `series-${index}`, points }));
  });
  const legend = seriesList.map((series, index) => createElement("span", `series-${index}`, `${format(valueLists[index].at(-1) ?? 0)} ${series.name}`));
  return createElement("figure", "card",
    createElement("figcaption", "", createElement("span", "", title), ...legend),
    createElement("div", "label maximum", format(maximum)), drawing,
    createElement("div", "label axis", createElement("span", "", "2 min ago"), createElement("span", "", "now")));
}

function renderPlots() {
  /** @param {string} name @param {string} counter @returns {Series} */
  const createRateSeries = (name, counter) => ({ name, getValue: (index) => computeRate(counter, index) });
  findElement("#plots").replaceChildren(
    createPlot("Writes applied", formatCount, [createRateSeries("per second", "blocks_merged")]),
    createPlot("Network traffic", (value) => `${formatBytes(value)}/s`, [createRateSeries("in", "bytes_received"), createRateSeries("out", "bytes_sent")]),
    createPlot("Backlog", formatCount, [
      { name: "behind", getValue: (index) => samples[index].lag },
      { name: "unsent", getValue: (index) => samples[index].unreplicated }]));
}

/** @param {string} code @returns {string} */
const formatHealthCode = (code) => HEALTH_LABELS[code] ?? code[0].toUpperCase() + code.slice(1).replaceAll("_", " ");

/** @param {Health} health */
function renderHealth(health) {
  findElement("#health").dataset.severity = health.severity;
  setText("#health-code", formatHealthCode(health.code));
  setText("#health-message", simplifyError(health.message));
  setText("#health-action", health.action ?? "");
}

/** @type {{operation_count: number, is_exact: boolean} | undefined} The changes in the unreplicated writes, if the node has counted them. */
let unsentSummary;

/** A write is one save or one batch. @param {number} count @returns {string} */
const formatWriteCount = (count) => `${formatCount(count)} ${count === 1 ? "write" : "writes"}`;

/** @param {Status} status @returns {string} */
function describeUnsentChanges(status) {
  if (!unsentSummary?.operation_count) return `${formatWriteCount(status.unreplicated_blocks)} not sent`;
  const { operation_count: count, is_exact: isExact } = unsentSummary;
  return `${isExact ? "" : "At least "}${formatCount(count)} unsent ${count === 1 ? "change" : "changes"}`;
}

/** Writes in flight on a current node are routine, and would make the banner flicker. @param {Status} status */
function renderUnsentChanges(status) {
  const hasUnsentWrites = (/** @type {Dataset | Status} */ dataset) => dataset.unreplicated_blocks > 0 && dataset.health.code !== "current";
  // A reset erases all datasets.
  const otherCount = heldDatasets.filter((dataset) => dataset.name !== shownDataset && hasUnsentWrites(dataset)).reduce((sum, dataset) => sum + dataset.unreplicated_blocks, 0);
  // A relay pins each new attachment for a moment.
  const pinnedBytes = status.role === "relay" ? 0
    : heldDatasets.filter((dataset) => dataset.name !== shownDataset).reduce((sum, dataset) => sum + dataset.pinned_attachment_bytes, status.pinned_attachment_bytes);
  const hasUnsentChanges = hasUnsentWrites(status) || otherCount > 0, hasOnlyCopy = hasUnsentChanges || pinnedBytes > 0;
  const changeText = otherCount > 0 ? `${formatWriteCount(otherCount + status.unreplicated_blocks)} not sent` : describeUnsentChanges(status);
  const description = [hasUnsentChanges ? changeText : "", pinnedBytes > 0 ? `${formatBytes(pinnedBytes)} of attachments not yet on the relays` : ""].filter(Boolean).join("; ");
  findElement("#unsent").hidden = !hasOnlyCopy && (status.unconfirmed_blocks === 0 || status.health.code !== "no_relay");
  setText("#unsent strong", hasOnlyCopy ? description : `${formatWriteCount(status.unconfirmed_blocks)} not on a relay`);
  setText("#unsent span", hasOnlyCopy ? `This ${status.role} may have the only copy. Keep it connected; do not reset this ${status.role}.`
    : "Only tablets may have a copy. Connect one of them to a relay; do not reset this tablet.");
}

/** @param {Status} status */
function renderCatchUp(status) {
  const parts = [];
  if (status.snapshot_bytes > 0) {
    parts.push(`${formatBytes(status.snapshot_bytes)} of a copy of the data received${status.snapshot_installing ? ", installing" : ""}`);
  } else if (status.lag_blocks > 0) {
    parts.push(`${formatWriteCount(status.lag_blocks)} to receive`);
  }
  if (status.unreplicated_blocks > 0) parts.push(`${formatWriteCount(status.unreplicated_blocks)} to send`);
  findElement("#catch-up").hidden = parts.length === 0 || status.health.code === "current" || !status.peers.some((peer) => peer.connected);
  /** @type {HTMLProgressElement} */ (findElement("#catch-up-bar")).value = status.progress;
  parts.push(status.seconds_left < 0 ? "time left unknown" : `about ${formatDuration(Math.max(1, status.seconds_left))} left`);
  setText("#catch-up-text", parts.join(" · "));
}

/** @param {Status} status */
function renderPeers(status) {
  const peers = [...status.peers].sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  setText("#peers .summary", `${formatCount(peers.filter((peer) => peer.connected).length)} open`);
  // A peer that has disconnected keeps its last figures. Those of a peer that never connected are unknown, not zero.
  /** @param {(peer: Peer) => string} format @returns {(peer: Peer) => string} */
  const formatIfKnown = (format) => (peer) => (peer.last_contact ? format(peer) : "–");
  renderTable("#peers", [
    { title: "Device", format: (peer) => peer.name || "unknown", getSeverity: (peer) => (peer.connected ? "ok" : "inactive") },
    { title: "Role", format: (peer) => peer.role },
    { title: "Link", className: "muted", format: (peer) => (peer.connected ? [peer.direction, peer.relation].filter(Boolean).join(", ") : "disconnected") },
    { title: "Address", className: "identifier muted", format: (peer) => peer.address },
    { title: "Round trip", className: "number", format: formatIfKnown((peer) => `${formatCount(peer.round_trip_ms)} ms`) },
    { title: "Behind", className: "number", format: (peer) => (peer.connected ? formatCount(peer.lag_blocks) : "–") },
    { title: "Unsent", className: "number", format: formatIfKnown((peer) => formatCount(peer.unreplicated_blocks)) },
    { title: "Received", className: "number", format: formatIfKnown((peer) => formatBytes(peer.bytes_received)) },
    { title: "Sent", className: "number", format: formatIfKnown((peer) => formatBytes(peer.bytes_sent)) },
    { title: "Last heard", className: "number", format: (peer) => (peer.last_contact ? `${formatAge(peer.last_contact)} ago` : "–") },
    { title: "Last error", className: "wrap muted", format: (peer) => simplifyError(peer.last_error) },
  ], peers);
}

/** @param {Status} status */
function renderMissingBlocks(status) {
  findElement("#missing").hidden = status.missing.length === 0;
  setText("#missing .summary", `${status.missing.length} of ${formatCount(status.missing_blocks)}, oldest first`);
  renderTable("#missing", [
    { title: "Write", className: "identifier", format: (missing) => missing.block },
    { title: "Age", className: "number", format: (missing) => formatAge(missing.since) },
    { title: "Attempts", className: "number", format: (missing) => formatCount(missing.attempts) },
    { title: "Announced by", format: (missing) => missing.announced_by },
    { title: "Last error", className: "wrap muted", format: (missing) => simplifyError(missing.last_error) },
  ], status.missing);
}

/** @param {Status} status */
function renderStatus(status) {
  const time = performance.now(), previous = samples.at(-1);
  // A counter that decreases means that the node restarted.
  const hasRestarted = previous && Object.entries(status.counters).some(([name, value]) => value < previous.counters[name]);
  samples = hasRestarted ? [] : samples.filter((sample) => time - sample.time <= PLOT_WINDOW_MS + STATUS_INTERVAL_MS);
  samples.push({ time, counters: status.counters, lag: status.lag_blocks, unreplicated: status.unreplicated_blocks });

  setText("#health h2", `This ${status.role}${hasNamedDatasets() ? `, in the dataset ${shownDataset}` : ""}`);
  setText("#dataset", abbreviateIdentifier(status.dataset));
  setText("#heads-digest", abbreviateIdentifier(status.heads_digest));
  findElement("#totals").replaceChildren(...Object.entries({
    "Writes applied": status.merged_blocks, "Old writes not stored": status.pruned_blocks, "Concurrent branches": status.head_count,
    "Waiting for earlier writes": status.staged_blocks, "Missing writes": status.missing_blocks, "Unsent writes": status.unreplicated_blocks,
    "Received twice": status.counters.blocks_duplicate,
  }).map(([label, count]) => createElement("div", "card", createElement("div", "label", label), createElement("div", "total", formatCount(count)))));
  renderUnsentChanges(status);
  renderHealth(status.health);
  renderCatchUp(status);
  renderPlots();
  renderPeers(status);
  renderMissingBlocks(status);
}
