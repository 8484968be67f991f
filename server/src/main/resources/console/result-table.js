/** A sortable, paged table of an answer's rows. Only the current page has elements. */
import { compareCells, formatCell, isNumber } from "./cells.js";
import { createButton, createElement, createNote, createScrollArea, createToolbar } from "./dom.js";

/** @import { Cell } from "./cells.js" */

const PAGE_SIZE = 25;
const MAX_NAMED_SOURCES = 3;

/** @param {import("./api.js").Answer} answer @param {(peers: string[]) => void} onSelectPeers */
export function createResultTable(answer, onSelectPeers) {
  const rowOrder = answer.rows.map((_, index) => index);
  const pageCount = Math.ceil(rowOrder.length / PAGE_SIZE);
  let pageIndex = 0;
  let selectedRowIndex = -1;
  const headers = [...answer.columns, "Source"].map((name, columnIndex) =>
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
      columnIndex < answer.columns.length
        ? answer.rows.map((row) => row[columnIndex])
        : answer.sources.map((peers) => peers.join());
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
    const peers = answer.sources[rowIndex];
    const omittedCount = peers.length - MAX_NAMED_SOURCES;
    const label =
      peers.slice(0, MAX_NAMED_SOURCES).join(", ") +
      (omittedCount > 0 ? ` and ${omittedCount} more` : "");
    const row = createElement(
      "tr",
      { className: rowIndex === selectedRowIndex ? "selected" : "" },
      ...answer.rows[rowIndex].map((cell) =>
        createElement("td", { className: isNumber(cell) ? "number" : "" }, createCellContent(cell)),
      ),
      createElement("td", {}, createButton(label, selectRow, "link")),
    );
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
        `No rows match${scope}. A search may need the whole text, in its exact spelling and letter case.`,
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
          {},
          createElement("thead", {}, createElement("tr", {}, ...headers)),
          body,
        ),
      ),
    );
    if (pageCount > 1) element.append(createToolbar(previousButton, pageInput, nextButton, range));
  }
  return { element, getRowOrder: () => rowOrder };
}

/** Keeps null apart from empty text and from the text "unknown". @param {Cell} cell */
export function createCellContent(cell) {
  return cell === null
    ? createElement("i", { className: "note" }, "unknown")
    : createElement("bdi", {}, formatCell(cell));
}
