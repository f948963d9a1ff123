// @ts-check
// The token, polling, and the banner that says when the figures are out of date.

const DATASET_INTERVAL_MS = 2000;
const FLEET_INTERVAL_MS = 2000;
const CONFLICT_INTERVAL_MS = 3000;
const UNSENT_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 15000;
/** A request that has been pending for this long shows the banner, although it may still succeed. */
const UNRESPONSIVE_MS = 3000;
const TOKEN_STORAGE_KEY = "dagkv-token";
const viewToken = new URLSearchParams(location.search).get("view");
const tokenInput = /** @type {HTMLInputElement} */ (findElement("#token"));
/** The token that the user has entered. It lasts as long as the tab, and is never part of a URL. */
let enteredToken = sessionStorage.getItem(TOKEN_STORAGE_KEY);

/** A response with an error status. */
class StatusError extends Error {
  /** @param {number} status @param {string | undefined} message */
  constructor(status, message) {
    super(message ?? `HTTP status ${status}`);
    this.status = status;
  }
}

/** @param {unknown} failure @returns {boolean} Whether another token may succeed. */
const isRefusal = (failure) => failure instanceof StatusError && [401, 403].includes(failure.status);

/** @param {string} path @param {string | null} token @returns {Promise<any>} */
async function fetchJSON(path, token = enteredToken ?? viewToken) {
  return (await fetchResponse(path, token, AbortSignal.timeout(REQUEST_TIMEOUT_MS))).json();
}

/** @param {string} path @param {string | null | undefined} token @param {AbortSignal | null} signal @returns {Promise<Response>} */
async function fetchResponse(path, token, signal) {
  // Without a token, a proxy that added the Authorization header for the page adds it here too.
  const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
  const response = await fetch(path, { headers, signal });
  if (!response.ok) throw new StatusError(response.status, await response.json().then((body) => body.error?.message, () => undefined));
  // The Date header has a resolution of one second.
  const offsetMs = Date.parse(response.headers.get("Date") ?? "") - Date.now();
  clockOffsetMs = Math.abs(offsetMs) > 3000 ? offsetMs : 0;
  return response;
}

/** Polls one endpoint, and records whether its figures are out of date. */
class Poller {
  /** @type {number | undefined} When the pending request started. */
  requestTime;
  successTime = Date.now();
  hasSucceeded = false;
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
      this.hasSucceeded = true;
      this.render(result.value);
    }
    renderStaleness();
  }

  /** Also discards the result of a pending request. */
  stop() {
    clearTimeout(this.timer);
    this.requestCount++;
    this.requestTime = this.failure = undefined;
  }

  /** @returns {boolean} */
  isStale() {
    return this.failure !== undefined || (this.requestTime !== undefined && Date.now() - this.requestTime >= UNRESPONSIVE_MS);
  }
}

const fleetPoller = new Poller(buildFleetPath, FLEET_INTERVAL_MS, renderFleet);
const conflictPoller = new Poller(buildConflictPath, CONFLICT_INTERVAL_MS, renderConflicts);
const unsentPoller = new Poller(() => buildDatasetPath("v1/status/unsent"), UNSENT_INTERVAL_MS, (summary) => { unsentSummary = summary; });
const statusPoller = new Poller(() => buildDatasetPath("v1/status"), STATUS_INTERVAL_MS, renderStatus);
const datasetPoller = new Poller(() => "v1/status/datasets", DATASET_INTERVAL_MS, (/** @type {DatasetSummary} */ summary) => {
  heldDatasets = summary.datasets;
  if (summary.role === "relay" && fleetPoller.requestCount === 0) fleetPoller.poll();
  if (chooseDataset() !== shownDataset) showDataset();
  renderDatasets(summary);
});

/** Discards what the page shows of the previous dataset. */
function showDataset() {
  datasetSelect.value = shownDataset = chooseDataset();
  samples = [];
  unsentSummary = undefined;
  conflictPageEnds = [];
  otherConflictSearch = undefined;
  lookupCount++;
  setText("#lookup-message", "");
  getSelection()?.removeAllRanges();
  findElement("#record").hidden = findElement("#conflicts table").hidden = true;
  for (const poller of [statusPoller, conflictPoller, unsentPoller]) shownDataset ? poller.poll() : poller.stop();
  if (lookupInput.value && shownDataset) lookUpRecord(lookupInput.value);
}

/** Shows the token's form in section. @param {HTMLElement} section */
function requestToken(section) {
  const form = findElement("#token-form");
  if (form.parentElement !== section) section.append(form);
  form.hidden = false;
}

/** @param {string | null} token */
function storeToken(token) {
  enteredToken = token;
  if (token === null) sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  else sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  findElement("#sign-out").hidden = token === null;
}

async function submitToken() {
  const token = tokenInput.value.trim();
  const [result] = await Promise.allSettled([fetchJSON("v1/status/datasets", token)]);
  if (result.status === "rejected") {
    setText("#token-message", result.reason instanceof StatusError ? "This device does not accept that token." : "The token is malformed, or the device is not answering.");
    return;
  }
  storeToken(token);
  tokenInput.value = "";
  setText("#token-message", "");
  findElement("#token-form").hidden = true;
  // The new token may cover other datasets.
  heldDatasets = result.value.datasets;
  datasetPoller.failure = undefined;
  datasetPoller.poll();
  showDataset();
}

/** The next list of datasets explains such a failure. @param {unknown} failure @returns {boolean} */
const isAboutAccess = (failure) => isRefusal(failure) || (failure instanceof StatusError && failure.status === 404);

function renderStaleness() {
  // A node that is not ready has no conflict list, which says nothing about the other figures.
  if (conflictPoller.failure !== undefined) setText("#conflicts .summary", isRefusal(conflictPoller.failure) ? "need a token with read access" : "unavailable");
  if (unsentPoller.failure !== undefined) unsentSummary = undefined;
  const isSignedOut = isRefusal(datasetPoller.failure);
  document.body.classList.toggle("signed-out", isSignedOut);
  findElement("#sign-in").hidden = !isSignedOut;
  if (isSignedOut) {
    setText("#sign-in strong", enteredToken ? "This token is no longer valid" : datasetPoller.hasSucceeded ? "This link is no longer valid"
      : viewToken ? "This link does not open the status page" : "The status page needs a token");
    findElement("#record").hidden = true;
    requestToken(findElement("#sign-in"));
  }
  const poller = isSignedOut ? undefined : [statusPoller, datasetPoller, fleetPoller].find((candidate) => candidate.isStale() && !isAboutAccess(candidate.failure));
  document.body.classList.toggle("stale", poller !== undefined);
  findElement("#stale").hidden = poller === undefined;
  if (!poller) return;
  setText("#stale strong", `${findElement("#node-name").textContent} is not answering`);
  setText("#stale-age", `The figures below are ${formatDuration((Date.now() - poller.successTime) / 1000)} old.`);
}

/** @param {string} selector @param {() => void} submit */
function addSubmitListener(selector, submit) {
  findElement(selector).addEventListener("submit", (event) => {
    event.preventDefault();
    submit();
  });
}

/** @param {string[]} pageEnds */
function showConflictPage(pageEnds) {
  conflictPageEnds = pageEnds;
  nextConflictPage = undefined;
  findElement("#conflicts .scroll").scrollTop = 0;
  conflictPoller.poll();
}

addSubmitListener("#token-form", submitToken);
addSubmitListener("#lookup-form", () => lookUpRecord(lookupInput.value));
findElement("#sign-out").hidden = enteredToken === null;
findElement("#sign-out").addEventListener("click", () => {
  storeToken(null);
  location.reload();
});
findElement("#earlier-edits").addEventListener("click", () => shownRecord && lookUpRecord(shownRecord.key, shownRecord.next_page));
conflictSearch.addEventListener("input", () => showConflictPage([]));
findElement("#previous-conflicts").addEventListener("click", () => showConflictPage(conflictPageEnds.slice(0, -1)));
findElement("#next-conflicts").addEventListener("click", () => nextConflictPage !== undefined && showConflictPage([...conflictPageEnds, nextConflictPage]));
deviceFilter.addEventListener("input", () => fleetPoller.poll());
conditionFilter.addEventListener("change", () => fleetPoller.poll());
chartWindow.addEventListener("change", () => fleetPoller.poll());
findElement("#show-all").addEventListener("click", () => {
  showsAllDevices = true;
  fleetPoller.poll();
});
setInterval(renderStaleness, STATUS_INTERVAL_MS / 2);
datasetSelect.addEventListener("change", () => selectDataset(datasetSelect.value));
addEventListener("hashchange", showDataset);
datasetPoller.poll();
