// @ts-check
// Polling, and the banner that says when the figures are out of date.

const FLEET_INTERVAL_MS = 2000;
const CONFLICT_INTERVAL_MS = 3000;
const UNSENT_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 15000;
/** A request that has been pending for this long shows the banner, although it may still succeed. */
const UNRESPONSIVE_MS = 3000;
const viewToken = new URLSearchParams(location.search).get("view");

/** A response with an error status. */
class StatusError extends Error {
  /** @param {number} status */
  constructor(status) {
    super(`HTTP status ${status}`);
    this.status = status;
  }
}

/** @param {string} path @returns {Promise<any>} */
async function fetchJSON(path) {
  // Without a view token, a proxy that added the Authorization header for the page adds it here too.
  const headers = new Headers(viewToken ? { Authorization: `Bearer ${viewToken}` } : {});
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new StatusError(response.status);
  // The Date header has a resolution of one second.
  const offsetMs = Date.parse(response.headers.get("Date") ?? "") - Date.now();
  clockOffsetMs = Math.abs(offsetMs) > 3000 ? offsetMs : 0;
  return response.json();
}

/** Polls one endpoint, and records whether its figures are out of date. */
class Poller {
  /** @type {number | undefined} When the pending request started. */
  requestTime;
  successTime = Date.now();
  /** @type {unknown} The error of the last request. */
  failure;
  requestCount = 0;
  timer = 0;

  /** @param {() => string} buildPath @param {number} intervalMs @param {(body: any) => void} render */
  constructor(buildPath, intervalMs, render) {
    this.buildPath = buildPath;
    this.intervalMs = intervalMs;
    this.render = render;
  }

  /** Requests now, and then after each interval. It supersedes a pending request. */
  async poll() {
    clearTimeout(this.timer);
    const requestNumber = ++this.requestCount;
    this.requestTime ??= Date.now();
    const [result] = await Promise.allSettled([fetchJSON(this.buildPath())]);
    if (requestNumber !== this.requestCount) return;
    this.requestTime = undefined;
    this.timer = setTimeout(() => this.poll(), this.intervalMs);
    this.failure = result.status === "rejected" ? result.reason : undefined;
    if (result.status === "fulfilled") {
      this.successTime = Date.now();
      this.render(result.value);
    }
    renderStaleness();
  }

  /** @returns {boolean} */
  isStale() {
    return this.failure !== undefined || (this.requestTime !== undefined && Date.now() - this.requestTime >= UNRESPONSIVE_MS);
  }
}

const fleetPoller = new Poller(buildFleetPath, FLEET_INTERVAL_MS, renderFleet);
const conflictPoller = new Poller(() => "v1/status/conflicts", CONFLICT_INTERVAL_MS, renderConflicts);
const unsentPoller = new Poller(() => "v1/status/unsent", UNSENT_INTERVAL_MS, (summary) => { unsentSummary = summary; });
const statusPoller = new Poller(() => "v1/status", STATUS_INTERVAL_MS, (/** @type {Status} */ status) => {
  if (status.role === "relay" && fleetPoller.requestCount === 0) fleetPoller.poll();
  renderStatus(status);
});

function renderStaleness() {
  // A node that is not ready has no conflict list, which says nothing about the other figures.
  if (conflictPoller.failure !== undefined) setText("#conflicts .summary", "unavailable");
  if (unsentPoller.failure !== undefined) unsentSummary = undefined;
  const poller = [statusPoller, fleetPoller].find((candidate) => candidate.isStale());
  document.body.classList.toggle("stale", poller !== undefined);
  findElement("#stale").hidden = poller === undefined;
  if (!poller) return;
  const isRefused = poller.failure instanceof StatusError && poller.failure.status === 401;
  setText("#stale strong", isRefused ? "This link is no longer valid" : `${findElement("#node-name").textContent} is not answering`);
  setText("#stale-age", `The figures below are ${formatDuration((Date.now() - poller.successTime) / 1000)} old.`);
  setText("#stale-action", isRefused ? "Run dagkv status on the device for its new link." : "Check that it is running, and that this computer can reach it.");
}

deviceFilter.addEventListener("input", () => fleetPoller.poll());
conditionFilter.addEventListener("change", () => fleetPoller.poll());
chartWindow.addEventListener("change", () => fleetPoller.poll());
findElement("#show-all").addEventListener("click", () => {
  showsAllDevices = true;
  fleetPoller.poll();
});
setInterval(renderStaleness, STATUS_INTERVAL_MS / 2);
statusPoller.poll();
conflictPoller.poll();
unsentPoller.poll();
