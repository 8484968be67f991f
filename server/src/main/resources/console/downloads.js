/** Saves an answer as a file whose name and content both state its status and version, with its query. */
import { getFullName, listPathMappings } from "./api.js";
import { formatCell, formatExactJson } from "./cells.js";
import { createElement } from "./dom.js";

/** @import { Answer, PeerCoverage, Query } from "./api.js" @import { Cell } from "./cells.js" */

/** Without it, Excel reads a CSV file in a legacy code page. */
const BYTE_ORDER_MARK = "\uFEFF";
const CELL_PART = /[^;\t\r\n]+/g;
const ORDINARY_TEXT = /^[\p{L}\p{N}][^;\t\r\n]*$/u;
const OBJECT_URL_LIFETIME_MILLIS = 60_000;

const PROVENANCE_COLUMNS = [
  "(source)",
  "(source name)",
  "(status)",
  "(version)",
  "(data version)",
  "(limit reached)",
  "(unreached)",
  "(query)",
  "(parameters)",
  "(asking peer)",
  "(retrieved at)",
  "(covered)",
  "(excluded)",
  "(sha256)",
  "(confirmed at)",
];

/** @typedef {{query: Query, asking_peer: string, retrieved_at: string}} Citation */

/** @param {Query} query @param {string} askingPeer @returns {Citation} */
export function createCitation({ sql, params }, askingPeer) {
  const time = new Date().toISOString().replace(/\.\d+/, "");
  return { query: { sql, params }, asking_peer: askingPeer, retrieved_at: time };
}

/** @param {Cell[][]} records */
function formatCsv(records) {
  return records.map((record) => `${record.map(formatCsvCell).join(",")}\r\n`).join("");
}

/**
 * Returns the SHA-256 of the CSV of the answer's own columns. A browser computes none on a page that
 * is neither HTTPS nor on loopback.
 * @param {Answer} answer
 */
async function computeDigest(answer) {
  if (!isSecureContext) return null;
  const bytes = new TextEncoder().encode(formatCsv([answer.columns, ...answer.rows]));
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * Only the first row gets the long cells. An empty answer gets one row without a source.
 * @param {Citation} citation @param {Answer} answer
 * @param {Answer} table has the columns of `answer`, and the rows that the page lists
 * @param {number[]} rowOrder the indexes of those rows in the page's order
 */
export async function downloadCsv(citation, answer, table, rowOrder) {
  const rows = rowOrder.map((index) => [
    ...table.rows[index],
    table.sources[index].join(", "),
    table.sources[index].map((peer) => getFullName(answer, peer)).join(" | "),
  ]);
  if (rows.length === 0) rows.push([...answer.columns.map(() => null), "", ""]);
  const shortCells = [
    answer.status,
    String(answer.version),
    answer.data_version,
    answer.limit_reached ?? false,
  ];
  const longCells = [
    answer.unreached.map(({ peer, reason }) => `${peer} (${reason})`).join(", "),
    citation.query.sql,
    JSON.stringify(citation.query.params),
    citation.asking_peer,
    citation.retrieved_at,
    answer.covered.map(({ peer }) => peer).join(", "),
    (answer.excluded ?? []).flatMap(({ peers }) => peers).join(", "),
    await computeDigest(answer),
    answer.confirmed_at ?? null,
  ];
  const emptyCells = longCells.map(() => null);
  const records = [
    [...answer.columns, ...PROVENANCE_COLUMNS],
    ...rows.map((row, index) => [...row, ...shortCells, ...(index === 0 ? longCells : emptyCells)]),
  ];
  saveFile(answer, "csv", new Blob([BYTE_ORDER_MARK, formatCsv(records)], { type: "text/csv" }));
}

/** Saves the response with its paths in full. @param {Citation} citation @param {Answer} answer */
export async function downloadJson(citation, answer) {
  const { path_tree: tree, ...fields } = answer;
  /** @param {PeerCoverage} entry */
  const expandPaths = (entry) => ({
    ...entry,
    paths: entry.paths.map((path) => listPathMappings(tree, path)),
  });
  const json = formatExactJson({
    ...citation,
    sha256: await computeDigest(answer),
    ...fields,
    unreached: answer.unreached.map(expandPaths),
    covered: answer.covered.map(expandPaths),
  });
  saveFile(answer, "json", new Blob([json], { type: "application/json" }));
}

/**
 * Follows `peerquery query --format csv`, and a test compares the two: all but null is quoted, and
 * an apostrophe precedes text that a spreadsheet would evaluate as a formula. Where the list
 * separator is a semicolon, a spreadsheet also starts a cell after a semicolon, tab or line break.
 * @param {Cell} cell
 */
export function formatCsvCell(cell) {
  if (cell === null) return "";
  const text =
    typeof cell === "string" && !ORDINARY_TEXT.test(cell)
      ? cell.replace(CELL_PART, neutralizeFormula)
      : formatCell(cell);
  return `"${text.replaceAll('"', '""')}"`;
}

/** @param {string} text */
function neutralizeFormula(text) {
  return /^[\s\p{Cc}"]*[=+\-@]/u.test(text) ? `'${text}` : text;
}

/** @param {Answer} answer @param {string} extension @param {Blob} content */
function saveFile(answer, extension, content) {
  const href = URL.createObjectURL(content);
  createElement("a", {
    href,
    download: `answer-${answer.status}-version-${answer.version}.${extension}`,
  }).click();
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MILLIS);
}
