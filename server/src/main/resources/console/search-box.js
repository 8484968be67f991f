/** The parts of the search box that the console and the public page share. */
import { formatCell } from "./cells.js";
import { computeTotal, createCountFailure, createCountSummary } from "./count-summary.js";
import { createButton, createElement, createNote } from "./dom.js";
import { createPersonPicker } from "./person-picker.js";
import { createRecordLink } from "./result-table.js";

/** @import { Answer } from "./api.js" @import { Cell } from "./cells.js" @import { Filters } from "./links.js" */

/** Stands for the search box where a link names a saved search. */
export const SEARCH_BOX_TITLE = "";
export const SEARCH_BOX_LABEL = "Names or words";
const NOUN = "record";
const WHOLE_YEARS = /^(\d{4})-01-01\/(\d{4})-12-31$/;

export function createSyntaxNote() {
  return createNote(
    'All words must occur. Write "a phrase", this OR that, -without, begin* or similar~.',
  );
}

/** Each main table has its own `archive`, `archive_2` and so on. @param {string[]} queryNames @param {string} kind */
function listQueryNames(queryNames, kind) {
  return queryNames.filter((name) => name.split("_")[0] === kind);
}

/**
 * Runs the queries other than `rows`, and returns their counts and the person picker.
 * @param {{columns: string[], queryNames: string[]}} box
 * @param {(name: string, picks?: Filters) => Promise<Answer>} runQuery
 * @param {Filters} filters @param {(change: Filters) => void} onFilter @param {() => unknown} onRetry
 */
export async function loadSummary({ columns, queryNames }, runQuery, filters, onFilter, onRetry) {
  /** @param {string} kind @param {Filters} [picks] */
  const runQueries = (kind, picks) =>
    Promise.all(listQueryNames(queryNames, kind).map((name) => runQuery(name, picks)));
  /** @param {Filters} picks */
  const countRecords = async (picks) =>
    computeTotal(concatenateAnswers(await runQueries("archive", picks)), filters);
  let summary;
  try {
    const [archive, year, kind, persons] = await Promise.all(
      ["archive", "year", "kind", "person"].map((name) => runQueries(name)),
    );
    const counts = {
      archive: concatenateAnswers(archive),
      year: year.length > 0 ? concatenateAnswers(year) : undefined,
      kind: kind.length > 0 ? concatenateAnswers(kind) : undefined,
    };
    summary = createCountSummary(NOUN, counts, filters, onFilter, onRetry);
    summary.append(createPersonPicker(persons, filters, onFilter, countRecords));
  } catch (error) {
    summary = createCountFailure(NOUN, error, filters, onFilter);
  }
  summary.append(createNote(`Searched in ${columns.join(", ")}.`));
  return summary;
}

/** Returns the rows and the gaps of one or more `answers`. @param {Answer[]} answers */
function concatenateAnswers(answers) {
  return {
    ...(answers.find(({ status }) => status === "partial") ?? answers[0]),
    rows: answers.flatMap(({ rows }) => rows),
    unreached: answers.flatMap(({ unreached }) => unreached),
    covered: answers.flatMap(({ covered }) => covered),
  };
}

/** Offers the rest of a list that ends at its limit. @param {Answer} answer @param {(change: Filters) => void} onFilter */
export function createListExtender(answer, onFilter) {
  return answer.limit_reached ? createButton("List all records", () => onFilter({ all: "1" })) : "";
}

/**
 * Returns the function that shows the records above a row, or undefined without a hierarchy.
 * @param {string[]} queryNames @param {(name: string, record: string) => Promise<Answer>} queryAncestors
 */
export function createRowLocator(queryNames, queryAncestors) {
  if (!queryNames.includes("ancestors")) return undefined;
  /** @param {Cell[]} row */
  return async (row) => {
    const { rows, status } = concatenateAnswers(
      await Promise.all(
        listQueryNames(queryNames, "ancestors").map((name) =>
          queryAncestors(name, formatCell(row[row.length - 2])),
        ),
      ),
    );
    if (status === "partial") return createNote("Not all archives have answered. Try again.");
    if (rows.length === 0) return createNote("No hierarchy arrives for this record.");
    const items = rows.map(([title, record, url]) =>
      createElement("li", {}, createRecordLink(formatCell(title ?? record), url)),
    );
    return createElement("ol", { className: "ancestors" }, ...items);
  };
}

/**
 * Returns `answer` with one row for each record, in which different texts are joined. `shown` also
 * lacks the columns that no row knows. `rowIndexes` has the rows of `answer` that each stands for.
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
  // The limit may have cut off some rows of the last record.
  if (answer.limit_reached && rowIndexes.length > 1) rowIndexes.pop();
  const rows = rowIndexes.map((indexes) =>
    answer.columns.map((_, column) =>
      joinCells(indexes.map((index) => readCell(answer, index, column))),
    ),
  );
  const sources = rowIndexes.map((indexes) => [
    ...new Set(indexes.flatMap((index) => answer.sources[index])),
  ]);
  const merged = { ...answer, rows, sources };
  const columnIndexes = [...answer.columns.keys()].filter(
    (column) => column >= recordColumn || rows.some((row) => row[column] !== null),
  );
  const shown = {
    ...merged,
    columns: columnIndexes.map((column) => answer.columns[column]),
    rows: rows.map((row) => columnIndexes.map((column) => row[column])),
  };
  return { merged, shown, rowIndexes };
}

/** Spells a date of whole years without its days. @param {Answer} answer @param {number} index @param {number} column */
function readCell(answer, index, column) {
  const cell = answer.rows[index][column];
  const years = answer.columns[column] === "date" && WHOLE_YEARS.exec(formatCell(cell));
  return years ? [...new Set(years.slice(1))].join("/") : cell;
}

/** @param {Cell[]} cells */
function joinCells(cells) {
  const knownCells = cells.filter((cell) => cell !== null);
  const texts = [...new Set(knownCells.map(formatCell))];
  return texts.length > 1 ? texts.join("; ") : (knownCells[0] ?? null);
}
