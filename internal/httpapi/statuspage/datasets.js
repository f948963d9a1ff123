// @ts-check
// The datasets of the node. The lookup, the conflicts and the sections about the node show one of them.

/**
 * @typedef {{name: string, access: string, health: Health, lag_blocks: number, unreplicated_blocks: number, pinned_attachment_bytes: number}} Dataset
 * @typedef {{name: string, role: string, datasets: Dataset[]}} DatasetSummary
 */

const DEFAULT_DATASET = "default";
const SEVERITIES = ["error", "warning", "info", "ok"];
/** @type {Record<string, string>} */
const ACCESS_LABELS = { read: "Reads", write: "Reads and writes", leaving: "Leaving: sends its last changes" };

const datasetSelect = /** @type {HTMLSelectElement} */ (findElement("#dataset-select"));
/** @type {Dataset[]} */
let heldDatasets = [];
/** It is empty while the node holds none. */
let shownDataset = "";

/** @param {string} path @param {Record<string, string>} query @returns {string} */
const buildDatasetPath = (path, query = {}) => `${path}?${new URLSearchParams({ ...query, dataset: shownDataset })}`;

/** @returns {boolean} Whether the page needs to name datasets at all. */
const hasNamedDatasets = () => heldDatasets.some((dataset) => dataset.name !== DEFAULT_DATASET);

/** The URL's fragment names the dataset, so that a link or a reload keeps it. @returns {string} */
function chooseDataset() {
  const names = heldDatasets.map((dataset) => dataset.name);
  return [location.hash.slice(1), shownDataset, DEFAULT_DATASET].find((name) => names.includes(name)) ?? names[0] ?? "";
}

/** @param {string} name */
function selectDataset(name) {
  location.hash = name;
}

/** @param {DatasetSummary} summary */
function renderDatasets({ name, role, datasets }) {
  document.title = `${name} · dagkv`;
  setText("#node-name", name);
  setText("#node-role", role);
  const names = datasets.map((dataset) => dataset.name).sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  if (names.join() !== [...datasetSelect.options].map((option) => option.value).join()) datasetSelect.replaceChildren(...names.map((text) => new Option(text)));
  if (datasetSelect.value !== shownDataset) datasetSelect.value = shownDataset;
  datasetSelect.hidden = !hasNamedDatasets();
  document.body.classList.toggle("without-dataset", datasets.length === 0);
  findElement("#datasets").hidden = !hasNamedDatasets() && datasets.length > 0;
  const lateCount = datasets.filter((dataset) => dataset.health.code !== "current").length;
  setText("#datasets .summary", datasets.length === 0 ? `This ${role} holds none that you may see. Its datasets are set with dagkv fleet grant.`
    : `${formatCount(datasets.length)} on this ${role}, ${lateCount === 0 ? "all up to date" : `${formatCount(lateCount)} not up to date`}`);
  renderTable("#datasets", [
    { title: "Dataset", className: "name", format: (dataset) => dataset.name, activate: selectDataset },
    { title: "Status", className: "status", format: (dataset) => formatHealthCode(dataset.health.code), getSeverity: (dataset) => dataset.health.severity },
    { title: "Access", format: (dataset) => ACCESS_LABELS[dataset.access] ?? dataset.access },
    { title: "Writes behind", className: "number", format: (dataset) => formatCount(dataset.lag_blocks) },
    { title: "Unsent writes", className: "number", format: (dataset) => formatCount(dataset.unreplicated_blocks) },
    { title: "What to do", className: "wrap", format: (dataset) => dataset.health.action ?? "" },
  ], [...datasets].sort((a, b) => SEVERITIES.indexOf(a.health.severity) - SEVERITIES.indexOf(b.health.severity)));
}
