/** The parts of the search box that the console and the public page share. */
import { formatCell } from "./cells.js";
import { createCountFailure, createCountSummary } from "./count-summary.js";
import { createElement, createNote } from "./dom.js";
import { createPersonPicker } from "./person-picker.js";
import { createRecordLink } from "./result-table.js";

/** @import { Answer } from "./api.js" @import { Cell } from "./cells.js" @import { Filters } from "./links.js" */

/** Stands for the search box where a link names a saved search. */
export const SEARCH_BOX_TITLE = "";
export const SEARCH_BOX_LABEL = "Names or words";
const NOUN = "record";

export function createSyntaxNote() {
  return createNote(
    'All words must occur. Write "a phrase", this OR that, -without, begin* or similar~.',
  );
}

/**
 * Runs the queries other than `rows`, and returns their counts and the person picker.
 * @param {string[]} queryNames @param {(name: string) => Promise<Answer>} runQuery
 * @param {Filters} filters @param {(change: Filters) => void} onFilter @param {() => unknown} onRetry
 */
export async function loadSummary(queryNames, runQuery, filters, onFilter, onRetry) {
  /** @param {string} name */
  const runOptionalQuery = (name) => (queryNames.includes(name) ? runQuery(name) : undefined);
  try {
    const [archive, year, kind, persons] = await Promise.all([
      runQuery("archive"),
      runOptionalQuery("year"),
      runOptionalQuery("kind"),
      Promise.all(queryNames.filter((name) => name.startsWith("person_")).map(runQuery)),
    ]);
    const summary = createCountSummary(NOUN, { archive, year, kind }, filters, onFilter, onRetry);
    summary.append(createPersonPicker(persons, filters, onFilter));
    return summary;
  } catch (error) {
    return createCountFailure(NOUN, error, filters, onFilter);
  }
}

/**
 * Returns the function that shows the records above a row, or undefined without a hierarchy.
 * @param {string[]} queryNames @param {(record: string) => Promise<Answer>} queryAncestors
 */
export function createRowLocator(queryNames, queryAncestors) {
  if (!queryNames.includes("ancestors")) return undefined;
  /** @param {Cell[]} row */
  return async (row) => {
    const { rows, status } = await queryAncestors(formatCell(row[row.length - 2]));
    if (status === "partial") return createNote("Not all archives have answered. Try again.");
    if (rows.length === 0) return createNote("No hierarchy arrives for this record.");
    const items = rows.map(([title, record, url]) =>
      createElement("li", {}, createRecordLink(formatCell(title ?? record), url)),
    );
    return createElement("ol", { className: "ancestors" }, ...items);
  };
}

/**
 * Returns `answer` with one row for each record, in which different texts are joined, and without
 * the columns that no row knows. `rowIndexes` has the rows of `answer` that each one stands for.
 * @param {Answer} answer
 */
export function mergeRecords(answer) {
  const recordColumn = answer.columns.length - 2;
  /** @type {Map<Cell | number, number[]>} */
  const indexesByRecord = new Map();
  for (const [index, row] of answer.rows.entries()) {
    const record = row[recordColumn] ?? index;
    indexesByRecord.set(record, [...(indexesByRecord.get(record) ?? []), index]);
  }
  const rowIndexes = [...indexesByRecord.values()];
  const columnIndexes = [...answer.columns.keys()].filter(
    (column) => column >= recordColumn || answer.rows.some((row) => row[column] !== null),
  );
  const columns = columnIndexes.map((column) => answer.columns[column]);
  const rows = rowIndexes.map((indexes) =>
    columnIndexes.map((column) => joinCells(indexes.map((index) => answer.rows[index][column]))),
  );
  const sources = rowIndexes.map((indexes) => [
    ...new Set(indexes.flatMap((index) => answer.sources[index])),
  ]);
  return { answer: { ...answer, columns, rows, sources }, rowIndexes };
}

/** @param {Cell[]} cells */
function joinCells(cells) {
  const knownCells = cells.filter((cell) => cell !== null);
  const texts = [...new Set(knownCells.map(formatCell))];
  return texts.length > 1 ? texts.join("; ") : (knownCells[0] ?? null);
}
