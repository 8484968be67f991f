/** A sortable, paged table of an answer's rows. Only the current page has elements. */
import { getFullName } from "./api.js";
import { compareCells, formatCell, isNumber } from "./cells.js";
import {
  createButton,
  createElement,
  createErrorBox,
  createNote,
  createScrollArea,
  createToolbar,
  formatNames,
} from "./dom.js";

/** @import { Cell } from "./cells.js" */

const PAGE_SIZE = 25;
/** All but the start of the digest that names a record without a key. */
const DIGEST_SUFFIX = /(?<=\/[0-9a-f]{6})[0-9a-f]{26}(?=(?::\d+)?$)/;
/** The middle of a key that would widen the table. */
const LONG_KEY_MIDDLE = /(?<=\/[^/]{8})[^/]{17,}(?=[^/]{8}$)/;
const MAX_NAMED_SOURCES = 3;

/**
 * A last column `record_url` is not shown, but makes a link of a column `record` before it.
 * @param {import("./api.js").Answer} answer @param {(peers: string[]) => void} onSelectPeers
 * @param {(row: Cell[]) => Promise<HTMLElement>} [explainRow] answers "Why this row?"
 * @param {(row: Cell[]) => Promise<HTMLElement>} [locateRow] answers "Where in its fonds?"
 */
export function createResultTable(answer, onSelectPeers, explainRow, locateRow) {
  const hasRecordLinks =
    answer.columns.at(-2) === "record" && answer.columns.at(-1) === "record_url";
  const columns = hasRecordLinks ? answer.columns.slice(0, -1) : answer.columns;
  const rowOrder = answer.rows.map((_, index) => index);
  const pageCount = Math.ceil(rowOrder.length / PAGE_SIZE);
  let pageIndex = 0;
  let selectedRowIndex = -1;
  const headers = [...columns, "Source"].map((name, columnIndex) =>
    createElement(
      "th",
      { scope: "col" },
      createButton(name, () => sortRows(columnIndex), "sort"),
    ),
  );
  const body = createElement("tbody");
  const range = createElement("span", { className: "note", ariaLive: "polite" });
  const previousButton = createButton("Previous", () => changePage(pageIndex - 1));
  const nextButton = createButton("Next", () => changePage(pageIndex + 1));
  const pageInput = createElement("input", {
    type: "number",
    ariaLabel: "Page",
    min: "1",
    max: String(pageCount),
    onchange: () => changePage(Math.trunc(Number(pageInput.value)) - 1),
  });

  /** @param {number} columnIndex the index after the last column means the sources */
  function sortRows(columnIndex) {
    const direction = headers[columnIndex].ariaSort === "ascending" ? -1 : 1;
    for (const header of headers) header.ariaSort = null;
    headers[columnIndex].ariaSort = direction === 1 ? "ascending" : "descending";
    const keys =
      columnIndex < columns.length
        ? answer.rows.map((row) => row[columnIndex])
        : answer.sources.map((peers) => peers.map((peer) => getFullName(answer, peer)).join());
    rowOrder.sort((left, right) => compareCells(keys[left], keys[right], direction));
    showPage(0);
  }

  /** @param {number} requestedIndex */
  function changePage(requestedIndex) {
    const previousIndex = pageIndex;
    showPage(requestedIndex);
    if (pageIndex !== previousIndex) element.scrollIntoView();
  }

  /** @param {number} requestedIndex */
  function showPage(requestedIndex) {
    pageIndex = Math.max(0, Math.min(requestedIndex, pageCount - 1));
    const offset = pageIndex * PAGE_SIZE;
    const rows = rowOrder.slice(offset, offset + PAGE_SIZE).map(createRow);
    body.replaceChildren(...rows);
    const [first, last, total] = [offset + 1, offset + rows.length, rowOrder.length].map((count) =>
      count.toLocaleString("en"),
    );
    range.textContent = `Rows ${first} to ${last} of ${total}`;
    pageInput.value = String(pageIndex + 1);
    // A disabled button would lose the keyboard focus.
    previousButton.ariaDisabled = String(pageIndex === 0);
    nextButton.ariaDisabled = String(pageIndex === pageCount - 1);
  }

  /** @param {number} rowIndex */
  function createRow(rowIndex) {
    const cells = answer.rows[rowIndex];
    const peers = answer.sources[rowIndex];
    const label = formatNames(
      peers.map((peer) => getFullName(answer, peer)),
      MAX_NAMED_SOURCES,
    );
    const row = createElement(
      "tr",
      { className: rowIndex === selectedRowIndex ? "selected" : "" },
      ...cells
        .slice(0, columns.length)
        .map((cell, index) =>
          createElement(
            "td",
            { className: isNumber(cell) ? "number" : "" },
            hasRecordLinks && index === columns.length - 1 && cell !== null
              ? createRecordLink(
                  formatCell(cell).replace(DIGEST_SUFFIX, "…").replace(LONG_KEY_MIDDLE, "…"),
                  cells[index + 1],
                )
              : createCellContent(cell),
          ),
        ),
      createElement("td", {}, createButton(label, selectRow, "link")),
    );
    const lastCell = row.cells[columns.length];
    if (locateRow)
      lastCell.append(createDetailButton(row, "Where in its fonds?", () => locateRow(cells)));
    if (explainRow)
      lastCell.append(createDetailButton(row, "Why this row?", () => explainRow(cells)));
    // A narrow screen shows each cell on its own line, after this label.
    for (const [index, header] of headers.entries())
      row.cells[index].dataset.label = header.textContent;
    function selectRow() {
      selectedRowIndex = rowIndex;
      for (const sibling of body.children) sibling.classList.toggle("selected", sibling === row);
      onSelectPeers(peers);
    }
    return row;
  }

  const element = createElement("div", { className: "results" });
  if (pageCount === 0) {
    const scope = answer.status === "complete" ? "" : " in the archives that answered";
    element.append(
      createNote(
        `No rows match${scope}. Check the spelling: some searches need whole words, and some the whole text in its exact letter case.`,
      ),
    );
  } else {
    for (const [index, header] of headers.entries()) {
      header.classList.toggle(
        "number",
        answer.rows.some((row) => isNumber(row[index] ?? null)),
      );
    }
    showPage(0);
    element.append(
      createScrollArea(
        createElement(
          "table",
          { className: "rows" },
          createElement("thead", {}, createElement("tr", {}, ...headers)),
          body,
        ),
      ),
    );
    if (pageCount > 1) element.append(createToolbar(previousButton, pageInput, nextButton, range));
  }
  return { element, getRowOrder: () => rowOrder };
}

/** Toggles an explanation below `row`. @param {HTMLTableRowElement} row @param {string} label
 * @param {() => Promise<HTMLElement>} loadExplanation */
function createDetailButton(row, label, loadExplanation) {
  const cell = createElement("td", { colSpan: row.cells.length, ariaLive: "polite" });
  const explanationRow = createElement("tr", { className: "trace" }, cell);
  const button = createButton(label, toggleExplanation, "link why");
  button.ariaExpanded = "false";
  async function toggleExplanation() {
    button.ariaExpanded = String(!explanationRow.isConnected);
    if (explanationRow.isConnected) return explanationRow.remove();
    cell.replaceChildren(createNote("Asking the archives…"));
    row.after(explanationRow);
    cell.replaceChildren(await loadExplanation().catch(createErrorBox));
  }
  return button;
}

/** Another member supplies `url`, so only a web address becomes a link. @param {string} text @param {Cell} url */
export function createRecordLink(text, url) {
  const label = createElement("bdi", {}, text);
  return typeof url === "string" && /^https?:\/\/\S+$/i.test(url)
    ? createElement("a", { href: url, target: "_blank", rel: "noreferrer" }, label)
    : label;
}

/** Keeps null apart from empty text and from the text "unknown". @param {Cell} cell */
export function createCellContent(cell) {
  return cell === null
    ? createElement("i", { className: "note" }, "unknown")
    : createRecordLink(formatCell(cell), cell);
}
