// @ts-check
// The list of conflicts, and the lookup of one record.

/**
 * @typedef {{key: string, authors: string[], version_count: number, time: string, is_merged?: boolean}} ConflictEntry
 * @typedef {{author?: string, time?: string}} Origin
 * @typedef {Origin & {path: string, text: string}} Member
 * @typedef {Member & {kind: string}} MemberConflict
 * @typedef {Origin & {deleted: boolean, is_compared: boolean, changes: {path: string, old?: string, new?: string, is_conflict?: boolean}[], change_count: number}} Edit
 * @typedef {{key: string, state: string, members: Member[], conflicts: MemberConflict[], conflict_count: number, history: Edit[],
 *   next_page?: string, is_history_truncated: boolean, similar_keys: string[], has_more_similar_keys?: boolean, other_datasets?: string[],
 *   attachments: Attachment[]}} RecordSummary
 * @typedef {{key: string, bytes: number, version?: string, author?: string, is_conflict?: boolean}} Attachment
 */

const LOOKUP_RETRY_INTERVAL_MS = 2000;

const conflictSearch = /** @type {HTMLInputElement} */ (findElement("#conflict-search"));
const lookupInput = /** @type {HTMLInputElement} */ (findElement("#lookup-key"));
/** @type {string[]} The last key of each page of conflicts before the one that is shown. */
let conflictPageEnds = [];
/** @type {string | undefined} The last key of the page that is shown, if another page follows. */
let nextConflictPage;
/** @type {RecordSummary | undefined} */
let shownRecord;
let lookupCount = 0;
/** @type {{dataset?: string} | undefined} The search for another dataset with conflicts, and its result. */
let otherConflictSearch;

/** @returns {string} */
const buildConflictPath = () => buildDatasetPath("v1/status/conflicts", { search: conflictSearch.value.trim(), start_after: conflictPageEnds.at(-1) ?? "" });

/** @param {ConflictEntry} conflict @returns {string} */
function formatAuthors({ authors, version_count: versionCount }) {
  if (authors.length === 1) return "see the record"; // A later patch has stored the conflict.
  return authors.join(", ") + (versionCount > authors.length ? ` and ${formatCount(versionCount - authors.length)} more` : "");
}

/** Finds one other dataset with conflicts. Each request may scan a dataset, so it runs once for each selected one. */
async function findOtherConflicts() {
  const search = otherConflictSearch = /** @type {{dataset?: string}} */ ({});
  for (const { name } of heldDatasets.filter((dataset) => dataset.name !== shownDataset)) {
    const summary = await fetchJSON(`v1/status/conflicts?${new URLSearchParams({ dataset: name })}`).catch(() => undefined);
    if (search !== otherConflictSearch) return;
    if (summary?.conflicts.length > 0) {
      search.dataset = name;
      conflictPoller.poll();
      return;
    }
  }
}

/** @returns {string} A qualifier for a statement about the shown dataset alone. */
const formatDatasetScope = () => (hasNamedDatasets() ? ` in the dataset ${shownDataset}` : "");

/** @param {{conflicts: ConflictEntry[], truncated: boolean}} summary */
function renderConflicts({ conflicts, truncated }) {
  const count = conflicts.length, hasPages = truncated || conflictPageEnds.length > 0;
  nextConflictPage = truncated ? conflicts.at(-1)?.key : undefined;
  findElement("#conflict-pages").hidden = !hasPages;
  findElement("#previous-conflicts").toggleAttribute("disabled", conflictPageEnds.length === 0);
  findElement("#next-conflicts").toggleAttribute("disabled", !truncated);
  setText("#conflict-page", `Page ${formatCount(conflictPageEnds.length + 1)}`);
  const subject = hasPages ? "These records were" : `${count} ${count === 1 ? "record was" : "records were"}`;
  if (count === 0 && !otherConflictSearch) findOtherConflicts();
  const hint = otherConflictSearch?.dataset ? `. The dataset ${otherConflictSearch.dataset} has conflicts: select it at the top.` : "";
  setText("#conflicts .summary", count > 0 ? `${subject} edited on several devices at once${formatDatasetScope()}. Select one to see all its edits.`
    : (conflictSearch.value.trim() ? "none matches" : hasPages ? "no more" : "none") + formatDatasetScope() + hint);
  renderTable("#conflicts", [
    { title: "Record", className: "identifier wrap", format: (conflict) => conflict.key, activate: openRecord },
    { title: "Version shown", format: (conflict) => (conflict.is_merged ? "merged by field" : conflict.authors[0]) },
    { title: "Edited on", className: "wrap", format: formatAuthors },
    { title: "Edited", className: "number", format: (conflict) => `${formatAge(conflict.time)} ago` },
  ], conflicts);
}

/** @param {string} path A JSON Pointer. @returns {string} */
const formatPath = (path) => (path === "" ? "(whole record)" : path.slice(1).split("/").map((name) => name.replaceAll("~1", "/").replaceAll("~0", "~")).join(" › "));

/** @param {Origin} origin @returns {string} */
const formatOriginTime = ({ time }) => (time ? new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" }) : "");

/** @param {MemberConflict} conflict @returns {string} */
function describeConflict({ kind, path, text }) {
  if (kind === "removed") return path === "" ? "(deleted)" : "(removed)";
  if (kind === "total") return `(added ${text})`;
  return kind === "value" ? text : "(not shown: dagkv versions prints it)";
}

/** @param {Edit} edit @returns {HTMLElement} */
function createEditItem(edit) {
  const lines = edit.changes.map((change) => createElement("div", "change", createElement("bdi", "muted", formatPath(change.path)), " ",
    ...(change.old === undefined ? [] : [createElement("del", "", change.old), " → "]),
    change.new === undefined ? "(removed)" : createElement("ins", "", change.new), change.is_conflict ? " (lost to another edit)" : ""));
  const omittedCount = edit.change_count - edit.changes.length;
  const note = edit.deleted ? "Deleted the record." : !edit.is_compared ? "Saved the record. The version before it is not at hand for a comparison."
    : omittedCount > 0 ? `and ${formatCount(omittedCount)} more` : lines.length === 0 ? "Saved the record without a change." : "";
  return createElement("li", "", createElement("div", "", createElement("bdi", "author", edit.author ?? ""), " ", createElement("span", "muted", formatOriginTime(edit))),
    ...lines, createElement("div", "muted", note));
}

/** @param {RecordSummary} record */
function appendHistory(record) {
  findElement("#record-history ol").append(...record.history.map(createEditItem));
  findElement("#earlier-edits").hidden = !record.next_page;
  if (record.is_history_truncated) findElement("#history-truncated").hidden = false;
}

/** @param {RecordSummary} record @returns {string} */
function describeAbsentRecord({ key, similar_keys: similarKeys, has_more_similar_keys: hasMore, other_datasets: otherDatasets }) {
  return [
    `No record${hasNamedDatasets() ? ` of the dataset ${shownDataset}` : ""} has this key${key === key.trim() ? "" : ", which starts or ends with a space"}.`,
    otherDatasets ? `It is in: ${otherDatasets.join(", ")}. Select the dataset at the top.` : "",
    hasMore ? `The first ${similarKeys.length} of the keys that start with it follow; type more of it to see others.` : similarKeys.length > 0 ? "These start with it:" : "",
  ].filter(Boolean).join(" ");
}

/** The value at path may be an object, or be hidden by a plain value above it. @param {Member[]} members @param {string} path @returns {string} */
function formatShownValue(members, path) {
  const overlapping = members.filter((member) => `${member.path}/`.startsWith(`${path}/`) || path.startsWith(`${member.path}/`));
  if (overlapping.length === 0) return "(none)";
  if (overlapping[0].path === path) return overlapping[0].text;
  return path === "" ? "(the fields below)" : overlapping.map((member) => `${formatPath(member.path)}: ${member.text}`).join("\n");
}

/** @param {Attachment} attachment @returns {string} */
function describeAttachmentConflict({ author, is_conflict: isConflict }) {
  return author === undefined ? "" : isConflict ? `From ${author}; it has lost to another edit` : `From ${author}; the one shown`;
}

/** @param {RecordSummary} record */
function renderRecord(record) {
  const { state, members, conflicts, conflict_count: conflictCount } = record;
  findElement("#record").hidden = false;
  setText("#record h3", record.key);
  setText("#record-state", state === "deleted" ? "This record is deleted." : state === "present" ? `As of ${formatOriginTime({ time: new Date().toISOString() })}`
    : describeAbsentRecord(record));
  renderTable("#similar-keys", [{ title: "Record", className: "identifier wrap", format: (key) => key, activate: openRecord }], record.similar_keys);
  /** @type {Column<Member>} */
  const pathColumn = { title: "Field", className: "wrap", format: (member) => formatPath(member.path) };
  /** @type {Column<Origin>[]} */
  const originColumns = [{ title: "Changed by", format: (origin) => origin.author ?? "" }, { title: "When", className: "muted", format: formatOriginTime }];
  findElement("#record-conflicts").hidden = conflictCount === 0;
  setText("#record-conflicts strong", `${formatCount(conflictCount)} ${conflictCount === 1 ? "edit is" : "edits are"} not part of this record`
    + (conflicts.length < conflictCount ? `; the first ${conflicts.length} follow` : ""));
  renderTable("#record-conflicts", [
    pathColumn, { title: "Value shown", className: "wrap value", format: (conflict) => formatShownValue(members, conflict.path) },
    { title: "Other edit", className: "wrap value", format: describeConflict }, ...originColumns,
  ], conflicts);
  renderTable("#record-members", [pathColumn, { title: "Value", className: "wrap value", format: (member) => member.text }, ...originColumns], members);
  renderTable("#record-attachments", [
    { title: "Attachment", className: "identifier wrap", format: (attachment) => attachment.key, activate: saveAttachment },
    { title: "Size", className: "number", format: (attachment) => formatBytes(attachment.bytes) },
    { title: "Conflict", className: "wrap", format: describeAttachmentConflict },
  ], record.attachments);
  findElement("#record-history").hidden = record.history.length === 0 && !record.is_history_truncated;
  findElement("#record-history ol").replaceChildren();
  findElement("#history-truncated").hidden = true;
  appendHistory(record);
}

/** Shows the record key, or with startAfter adds a page to its history. @param {string} key @param {string} startAfter */
async function lookUpRecord(key, startAfter = "") {
  const lookupNumber = ++lookupCount;
  setText("#lookup-message", "Looking it up…");
  const [result] = await Promise.allSettled([fetchJSON(buildDatasetPath("v1/status/record", { key, start_after: startAfter }))]);
  if (lookupNumber !== lookupCount) return;
  if (result.status === "fulfilled") {
    setText("#lookup-message", "");
    shownRecord = startAfter && shownRecord ? { ...shownRecord, next_page: result.value.next_page } : result.value;
    if (!startAfter) getSelection()?.removeAllRanges(); // A selection would pause the tables.
    (startAfter ? appendHistory : renderRecord)(result.value);
    return;
  }
  findElement("#record").hidden = !startAfter;
  const needsToken = isRefusal(result.reason);
  setText("#lookup-message", needsToken ? "To show records, this page needs a token with read access."
    : `The lookup failed: ${result.reason instanceof StatusError ? result.reason.message : "the device is not answering"}`);
  if (needsToken) requestToken(findElement("#lookup"));
  // A dataset that is joining, or a device that restarts, answers later.
  if (!(result.reason instanceof StatusError) || [404, 503].includes(result.reason.status)) {
    setTimeout(() => lookupNumber === lookupCount && lookUpRecord(key, startAfter), LOOKUP_RETRY_INTERVAL_MS);
  }
}

/** A link cannot carry the token, so the page fetches the content. The browser only saves it, since a device has supplied it. @param {string} key @param {number} rowIndex */
async function saveAttachment(key, rowIndex) {
  const version = shownRecord?.attachments[rowIndex]?.version;
  setText("#lookup-message", "Fetching the attachment…");
  try {
    const response = await fetchResponse(buildDatasetPath(`v1/attachments/${encodeURIComponent(key)}`, version ? { version } : {}), enteredToken ?? viewToken, null);
    const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(await response.blob()), download: key.replaceAll("/", "-") });
    link.click();
    setTimeout(() => URL.revokeObjectURL(link.href), 60000);
    setText("#lookup-message", `Saved ${link.download}.`);
  } catch (error) {
    setText("#lookup-message", `The attachment is not available: ${error instanceof StatusError ? error.message : "the transfer was interrupted"}`);
  }
}

/** @param {string} key */
function openRecord(key) {
  lookupInput.value = key;
  findElement("#lookup").scrollIntoView();
  lookUpRecord(key);
}
