// @ts-check
// Elements, formats and tables. The server concatenates common.js, node.js, datasets.js, fleet.js, records.js and main.js into one script.
// All text from the node reaches the page through textContent. The Content-Security-Policy forbids innerHTML.

/**
 * @template Row
 * @typedef {{title: string, className?: string, format: (row: Row) => string, getSeverity?: (row: Row) => string,
 *   activate?: (text: string, rowIndex: number) => void}} Column A column with activate shows its text as a button.
 */

/** The node's clock minus the browser's, so that ages are right when the clocks differ. */
let clockOffsetMs = 0;

/** @param {string} selector @returns {HTMLElement} */
const findElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** @param {string | Element} target A selector or an element. @param {string} text */
function setText(target, text) {
  const element = typeof target === "string" ? findElement(target) : target;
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

/** @type {(count: number) => string} */
const formatCount = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 }).format;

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

/**
 * Updates the cells in place, so that a poll of thousands of rows changes few elements.
 * @template Row @param {string} section @param {Column<Row>[]} columns @param {Row[]} rows
 */
function renderTable(section, columns, rows) {
  const table = /** @type {HTMLTableElement} */ (findElement(`${section} table`));
  // An update would discard or change text that the operator is copying.
  const selection = getSelection();
  const isPaused = selection !== null && !selection.isCollapsed && selection.containsNode(table, true);
  findElement(section).classList.toggle("paused", isPaused);
  if (isPaused) return;
  table.hidden = rows.length === 0;
  if (!table.tHead) {
    const headings = columns.map((column) => createElement("th", column.className?.includes("number") ? "number" : "", column.title));
    table.createTHead().append(createElement("tr", "", ...headings));
    table.createTBody();
  }
  const body = table.tBodies[0], rowElements = [...body.children];
  for (const surplus of rowElements.slice(rows.length)) surplus.remove();
  rows.forEach((row, rowIndex) => {
    const rowElement = rowElements[rowIndex] ?? body.appendChild(createTableRow(columns));
    columns.forEach((column, columnIndex) => {
      const cell = /** @type {HTMLElement} */ (rowElement.children[columnIndex]), severity = column.getSeverity?.(row);
      setText(cell.firstElementChild ?? cell, column.format(row));
      if (cell.dataset.severity !== severity) cell.dataset.severity = severity;
    });
  });
}

/** @template Row @param {Column<Row>[]} columns @returns {HTMLElement} */
function createTableRow(columns) {
  return createElement("tr", "", ...columns.map((column) => {
    const cell = createElement("td", column.className ?? "");
    cell.dataset.title = column.title; // A narrow screen shows it in place of the heading row.
    const { activate } = column;
    if (activate) {
      const button = cell.appendChild(createElement("button", "link"));
      button.addEventListener("click", () => activate(button.textContent ?? "", /** @type {HTMLTableRowElement} */ (cell.parentElement).sectionRowIndex));
    }
    return cell;
  }));
}
