// @ts-check
// All text from the node reaches the page through textContent. The Content-Security-Policy forbids innerHTML.

/**
 * @typedef {{name: string, role: string, address: string, direction: string, connected: boolean, relation?: string,
 *   round_trip_ms: number, lag_blocks: number, unreplicated_blocks: number, bytes_received: number, bytes_sent: number,
 *   last_contact?: string, last_error: string}} Peer
 * @typedef {{block: string, since: string, attempts: number, last_error: string, announced_by: string}} MissingBlock
 * @typedef {{code: string, severity: string, message: string, action?: string}} Health
 * @typedef {{name: string, role: string, state: string, health: Health, dataset: string, head_count: number,
 *   heads_digest: string, merged_blocks: number, staged_blocks: number, missing_blocks: number, lag_blocks: number,
 *   unreplicated_blocks: number, pruned_blocks: number, snapshot_bytes: number, snapshot_installing: boolean, counters: Record<string, number>,
 *   peers: Peer[], missing: MissingBlock[]}} Status
 * @typedef {{key: string, authors: string[], time: string}} Conflict
 * @typedef {{time: number, counters: Record<string, number>, lag: number, unreplicated: number}} Sample
 * @typedef {{name: string, getValue: (index: number) => number}} Series
 */
/**
 * @template Row
 * @typedef {{title: string, className?: string, format: (row: Row) => string, getSeverity?: (row: Row) => string}} Column
 */

const STATUS_INTERVAL_MS = 1000;
const CONFLICT_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 15000;
const PLOT_WINDOW_MS = 120000;
const RATE_SAMPLE_COUNT = 10;
const LAGGING_PEER_BLOCKS = 500;
const viewToken = new URLSearchParams(location.search).get("view");

/** @type {Sample[]} */
let samples = [];
/** @type {Status | undefined} */
let latestStatus;
/** The node's clock minus the browser's, so that ages are right when the clocks differ. */
let clockOffsetMs = 0;

/** @param {string} selector @returns {HTMLElement} */
const findElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** @param {string} selector @param {string} text */
function setText(selector, text) {
  const element = findElement(selector);
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} tag @param {string} className @param {...(Node | string)} children @returns {HTMLElement} */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string>} attributes @returns {SVGElement} */
function createShape(tag, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  return shape;
}

/** @param {number} count @returns {string} */
const formatCount = (count) => Math.round(count).toLocaleString("en-US");

/** @param {number} bytes @returns {string} */
function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/** @param {number} seconds @returns {string} */
function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

/** @param {string} time @returns {string} */
const formatAge = (time) => formatDuration(Math.max(0, Date.now() + clockOffsetMs - Date.parse(time)) / 1000);

/** @param {string} text @returns {string} */
const abbreviateIdentifier = (text) => (text.length > 20 ? `${text.slice(0, 8)}…${text.slice(-8)}` : text || "none");

/** @param {string} counter @param {number} index @param {number} sampleCount @returns {number} Increase per second. */
function computeRate(counter, index, sampleCount = 1) {
  const first = samples[Math.max(0, index - sampleCount)], last = samples[index];
  return first === last ? 0 : (last.counters[counter] - first.counters[counter]) * 1000 / (last.time - first.time);
}

/** @template Row @param {string} section @param {Column<Row>[]} columns @param {Row[]} rows */
function renderTable(section, columns, rows) {
  const table = findElement(`${section} table`);
  // Replacing the rows would discard text that the operator is selecting.
  const selection = getSelection();
  if (selection && !selection.isCollapsed && table.contains(selection.anchorNode)) return;
  table.hidden = rows.length === 0;
  const heading = createElement("tr", "", ...columns.map((column) => createElement("th", column.className === "number" ? "number" : "", column.title)));
  table.replaceChildren(heading, ...rows.map((row) => createElement("tr", "", ...columns.map((column) => {
    const cell = createElement("td", column.className ?? "", column.format(row));
    if (column.getSeverity) cell.dataset.severity = column.getSeverity(row);
    return cell;
  }))));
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
    createPlot("Merge rate", formatCount, [createRateSeries("blocks/s", "blocks_merged")]),
    createPlot("Peer traffic", (value) => `${formatBytes(value)}/s`, [createRateSeries("in", "bytes_received"), createRateSeries("out", "bytes_sent")]),
    createPlot("Backlog", formatCount, [
      { name: "behind", getValue: (index) => samples[index].lag },
      { name: "unreplicated", getValue: (index) => samples[index].unreplicated }]));
}

/** @param {Health} health */
function renderHealth(health) {
  findElement("#health").dataset.severity = health.severity;
  setText("#health-code", health.code[0].toUpperCase() + health.code.slice(1).replaceAll("_", " "));
  setText("#health-message", health.message);
  setText("#health-action", health.action ?? "");
}

/** @param {Status} status */
function renderCatchUp(status) {
  const remaining = Math.max(status.lag_blocks, status.staged_blocks + status.missing_blocks);
  findElement("#catch-up").hidden = remaining === 0 || status.health.code === "current";
  const total = status.merged_blocks + remaining, index = samples.length - 1;
  const bar = /** @type {HTMLProgressElement} */ (findElement("#catch-up-bar"));
  if (status.snapshot_bytes > 0) {
    // The size of a snapshot is unknown, so the bar is indeterminate.
    bar.removeAttribute("value");
    const byteRate = formatBytes(computeRate("bytes_received", index, RATE_SAMPLE_COUNT));
    const activity = status.snapshot_installing ? "installing" : `${byteRate}/s`;
    setText("#catch-up-text", `${formatBytes(status.snapshot_bytes)} of a snapshot received · ${activity}`);
    return;
  }
  bar.value = total ? status.merged_blocks / total : 0;
  // The time left follows the decrease of the lag, because the fleet keeps writing during a catch-up.
  const first = samples[Math.max(0, index - RATE_SAMPLE_COUNT)], last = samples[index];
  const lagDecreaseRate = (first.lag - last.lag) * 1000 / (last.time - first.time);
  const timeLeft = lagDecreaseRate > 0 ? `about ${formatDuration(remaining / lagDecreaseRate)} left` : "time left unknown";
  const rate = formatCount(computeRate("blocks_merged", index, RATE_SAMPLE_COUNT));
  setText("#catch-up-text", `${formatCount(status.merged_blocks)} of ${formatCount(total)} blocks · ${rate} blocks/s · ${timeLeft}`);
}

/** @param {Status} status */
function renderPeers(status) {
  const filter = /** @type {HTMLInputElement} */ (findElement("#peer-filter")).value.toLowerCase();
  /** @param {Peer} peer @returns {string} */
  const getSeverity = (peer) => (!peer.connected ? "error" : peer.lag_blocks > LAGGING_PEER_BLOCKS ? "warning" : "ok");
  /** @param {Peer} peer @returns {number} */
  const getRank = (peer) => ["error", "warning", "ok"].indexOf(getSeverity(peer));
  const peers = status.peers
    .filter((peer) => `${peer.name} ${peer.address}`.toLowerCase().includes(filter))
    .sort((a, b) => getRank(a) - getRank(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
  setText("#peers h2", status.role === "relay" ? "Fleet" : "Peers");
  setText("#peers .summary", `${status.peers.filter((peer) => peer.connected).length} of ${status.peers.length} connected`);
  // The figures of a disconnected peer are unknown, not zero.
  /** @param {(peer: Peer) => string} format @returns {(peer: Peer) => string} */
  const ifConnected = (format) => (peer) => (peer.connected ? format(peer) : "–");
  renderTable("#peers", [
    { title: "Device", format: (peer) => peer.name || "unknown", getSeverity },
    { title: "Role", format: (peer) => peer.role },
    { title: "Link", className: "muted", format: (peer) => (peer.connected ? [peer.direction, peer.relation].filter(Boolean).join(", ") : "disconnected") },
    { title: "Address", className: "identifier muted", format: (peer) => peer.address },
    { title: "Round trip", className: "number", format: ifConnected((peer) => `${formatCount(peer.round_trip_ms)} ms`) },
    { title: "Lag", className: "number", format: ifConnected((peer) => formatCount(peer.lag_blocks)) },
    { title: "Unreplicated", className: "number", format: ifConnected((peer) => formatCount(peer.unreplicated_blocks)) },
    { title: "Received", className: "number", format: ifConnected((peer) => formatBytes(peer.bytes_received)) },
    { title: "Sent", className: "number", format: ifConnected((peer) => formatBytes(peer.bytes_sent)) },
    { title: "Last contact", className: "number", format: (peer) => (peer.last_contact ? `${formatAge(peer.last_contact)} ago` : "–") },
    { title: "Last error", className: "wrap muted", format: (peer) => peer.last_error },
  ], peers);
}

/** @param {Status} status */
function renderMissingBlocks(status) {
  findElement("#missing").hidden = status.missing.length === 0;
  setText("#missing .summary", `${status.missing.length} of ${formatCount(status.missing_blocks)}, oldest first`);
  renderTable("#missing", [
    { title: "Block", className: "identifier", format: (missing) => missing.block },
    { title: "Age", className: "number", format: (missing) => formatAge(missing.since) },
    { title: "Attempts", className: "number", format: (missing) => formatCount(missing.attempts) },
    { title: "Announced by", format: (missing) => missing.announced_by },
    { title: "Last error", className: "wrap muted", format: (missing) => missing.last_error },
  ], status.missing);
}

/** @param {Status} status */
function renderStatus(status) {
  const time = performance.now(), previous = samples.at(-1);
  // A counter that decreases means that the node restarted.
  const hasRestarted = previous && Object.entries(status.counters).some(([name, value]) => value < previous.counters[name]);
  samples = hasRestarted ? [] : samples.filter((sample) => time - sample.time <= PLOT_WINDOW_MS + STATUS_INTERVAL_MS);
  samples.push({ time, counters: status.counters, lag: status.lag_blocks, unreplicated: status.unreplicated_blocks });
  latestStatus = status;

  document.title = `${status.name} · dagkv`;
  document.body.classList.remove("stale");
  setText("#node-name", status.name);
  setText("#node-role", `${status.role} · ${status.state}`);
  setText("#dataset", abbreviateIdentifier(status.dataset));
  setText("#heads-digest", abbreviateIdentifier(status.heads_digest));
  findElement("#totals").replaceChildren(...Object.entries({
    "Merged blocks": status.merged_blocks, "Pruned blocks": status.pruned_blocks, "Heads": status.head_count, "Staged blocks": status.staged_blocks,
    "Missing blocks": status.missing_blocks, "Unreplicated writes": status.unreplicated_blocks, "Duplicates received": status.counters.blocks_duplicate,
  }).map(([label, count]) => createElement("div", "card", createElement("div", "label", label), createElement("div", "total", formatCount(count)))));
  renderHealth(status.health);
  renderCatchUp(status);
  renderPlots();
  renderPeers(status);
  renderMissingBlocks(status);
}

/** @param {{conflicts: Conflict[], truncated: boolean}} summary */
function renderConflicts(summary) {
  const count = summary.conflicts.length;
  setText("#conflicts .summary", count === 0 ? "none"
    : `${summary.truncated ? "more than " : ""}${count} ${count === 1 ? "key has" : "keys have"} concurrent versions; a new write resolves them`);
  renderTable("#conflicts", [
    { title: "Key", className: "identifier wrap", format: (conflict) => conflict.key },
    { title: "Winning author", format: (conflict) => conflict.authors[0] },
    { title: "Other authors", className: "wrap", format: (conflict) => conflict.authors.slice(1).join(", ") },
    { title: "Written", className: "number", format: (conflict) => `${formatAge(conflict.time)} ago` },
  ], summary.conflicts);
}

/** @param {string} path @param {number} intervalMs @param {(body: any) => void} render @param {(message: string) => void} renderFailure */
async function pollEndpoint(path, intervalMs, render, renderFailure) {
  for (;;) {
    try {
      // Without a view token, a proxy that added the Authorization header for the page adds it here too.
      const headers = new Headers(viewToken ? { Authorization: `Bearer ${viewToken}` } : {});
      const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      const body = await response.json();
      if (!response.ok) throw new Error(body.error.message);
      // The Date header has a resolution of one second.
      const offsetMs = Date.parse(response.headers.get("Date") ?? "") - Date.now();
      clockOffsetMs = Math.abs(offsetMs) > 3000 ? offsetMs : 0;
      render(body);
    } catch (error) {
      renderFailure(/** @type {Error} */ (error).message);
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

findElement("#peer-filter").addEventListener("input", () => latestStatus && renderPeers(latestStatus));
pollEndpoint("v1/status", STATUS_INTERVAL_MS, renderStatus, (message) => {
  document.body.classList.add("stale");
  renderHealth({ code: "unreachable", severity: "error", message, action: "The figures below are out of date. Check that the node is running." });
});
pollEndpoint("v1/status/conflicts", CONFLICT_INTERVAL_MS, renderConflicts, () => setText("#conflicts .summary", "unavailable"));
