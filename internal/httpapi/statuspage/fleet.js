// @ts-check
// The sections about the whole fleet, which only a relay has.

/**
 * @typedef {{current: number, updating: number, offline: number, attention: number}} Counts
 * @typedef {Counts & {time: string}} FleetSample
 * @typedef {{dataset: string, name: string, role: string, version: string, is_connected: boolean, relay: string, last_contact: string, lag_blocks: number,
 *   unreplicated_blocks: number, unreplicated_attachment_bytes?: number, condition: string, severity: string, label: string, action?: string, datasets?: string[]}} Device
 * @typedef {{verdict: {severity: string, headline: string, detail: string, counts: Counts}, devices: Device[], match_count: number,
 *   history: FleetSample[]}} FleetSummary
 */

const MIN_CHART_WINDOW_MS = 60000;
const MAX_LISTED_DATASETS = 4;
/** @type {[keyof Counts, string][]} The chart's bands, from the bottom. */
const CHART_BANDS = [["current", "up to date"], ["updating", "updating"], ["offline", "offline or only sending"], ["attention", "needing attention"]];

const deviceFilter = /** @type {HTMLInputElement} */ (findElement("#device-filter"));
const chartWindow = /** @type {HTMLSelectElement} */ (findElement("#chart-window"));
const conditionFilter = /** @type {HTMLSelectElement} */ (findElement("#condition-filter"));
let showsAllDevices = false;

/** @returns {string} */
function buildFleetPath() {
  const query = new URLSearchParams({ dataset: "*", name: deviceFilter.value.trim(), condition: conditionFilter.value, window: chartWindow.value });
  if (showsAllDevices) query.set("limit", "0");
  return `v1/status/fleet?${query}`;
}

/** @param {FleetSample[]} history At least one sample; the last is the present. */
function renderFleetChart(history) {
  const latest = history[history.length - 1], endTime = Date.parse(latest.time);
  const windowMs = Math.max(MIN_CHART_WINDOW_MS, endTime - Date.parse(history[0].time));
  const positions = history.map((sample) => 100 - (endTime - Date.parse(sample.time)) * 100 / windowMs);
  // stacks[i][n] is the number of devices in the n lowest bands of sample i.
  const stacks = history.map((sample) => CHART_BANDS.reduce((sums, [band], index) => [...sums, sums[index] + sample[band]], [0]));
  const maximum = Math.max(1, ...stacks.map((sums) => sums[CHART_BANDS.length]));
  /** @param {number} level @returns {string[]} */
  const listPoints = (level) => stacks.map((sums, index) => `${positions[index]},${100 - sums[level] * 100 / maximum}`);
  findElement("#chart svg").replaceChildren(...CHART_BANDS.map(([band], level) =>
    createShape("polygon", { class: `band-${band}`, points: [...listPoints(level + 1), ...listPoints(level).reverse()].join(" ") })));
  findElement("#chart .legend").replaceChildren(...CHART_BANDS.map(([band, label]) =>
    createElement("span", `band-${band}`, `${formatCount(latest[band])} ${label}`)));
  setText("#chart-maximum", formatCount(maximum));
  setText("#chart-start", `${formatDuration(windowMs / 1000)} ago`);
}

/** @param {Device} device @returns {string} */
const getMarkerSeverity = (device) => (["offline", "upload_only", "left", "revoked"].includes(device.condition) ? "inactive" : device.severity);

/** @param {Device} device @returns {string} */
function formatLastContact(device) {
  if (device.is_connected) return "now";
  // A device that is known only by name has Go's zero time.
  return Date.parse(device.last_contact) > 0 ? `${formatAge(device.last_contact)} ago` : "unknown";
}

/** A disconnected device may have written more since its last report. @param {Device} device @returns {string} */
function formatUnsentChanges(device) {
  const attachments = device.unreplicated_attachment_bytes ? ` and ${formatBytes(device.unreplicated_attachment_bytes)} of attachments` : "";
  return formatCount(device.unreplicated_blocks) + attachments + (device.is_connected ? "" : " when last heard");
}

/** A row is that of the dataset in which the device is worst off. @param {Device} device @returns {string} */
const formatCondition = (device) => (hasNamedDatasets() && (device.severity !== "ok" || device.condition === "left") ? `${device.label} (${device.dataset})` : device.label);

/** @param {Device} device @returns {string} */
function formatDatasets({ datasets = [] }) {
  return datasets.length > MAX_LISTED_DATASETS ? `${formatCount(datasets.length)} datasets` : datasets.join(", ");
}

/** @param {FleetSummary} summary */
function renderDevices({ devices, match_count: matchCount }) {
  const isTruncated = devices.length < matchCount;
  setText("#devices .summary", matchCount === 0 ? "none matches"
    : `${isTruncated ? `${formatCount(devices.length)} of ` : ""}${formatCount(matchCount)}${hasNamedDatasets() ? " in all datasets" : ""}, the most urgent first; a write is one save or one batch`);
  findElement("#show-all").hidden = !isTruncated;
  renderTable("#devices", [
    { title: "Device", className: "name", format: (device) => device.name },
    { title: "Status", className: "status", format: formatCondition, getSeverity: getMarkerSeverity },
    { title: "Last heard", className: "number", format: formatLastContact },
    { title: "Writes behind", className: "number", format: (device) => formatCount(device.lag_blocks) },
    { title: "Unsent writes", className: "number", format: formatUnsentChanges },
    { title: "Datasets", className: "muted wrap", format: formatDatasets },
    { title: "Through", className: "muted", format: (device) => (device.role === "relay" ? "is a relay" : device.relay) },
    { title: "Version", className: "muted version", format: (device) => device.version },
    { title: "What to do", className: "wrap", format: (device) => device.action ?? "" },
  ], devices);
}

/** @param {FleetSummary} summary */
function renderFleet(summary) {
  findElement("#fleet").hidden = findElement("#verdict").hidden = false;
  findElement("#verdict").dataset.severity = summary.verdict.severity;
  setText("#verdict strong", summary.verdict.headline);
  setText("#verdict span", summary.verdict.detail);
  findElement("#chart").hidden = summary.history.length < 2 && hasNamedDatasets(); // A token for some datasets gets no history.
  renderFleetChart(summary.history);
  renderDevices(summary);
}
