/** Answers "Why this row?" with the path that produced the row, and the stored values. */
import { getFullName } from "./api.js";
import { createElement, createNote, createTable, createWarningBoxes } from "./dom.js";
import { createCellContent, createRecordLink } from "./result-table.js";
import { createSuspensionForm } from "./suspension-form.js";

const UNKNOWN_CELL_NOTE =
  "A cell is shown as unknown if it is empty, holds one of the archive's placeholders, or holds a value that does not fit the column's type, such as text in a column of numbers.";

/** @param {import("./sign-in.js").Session} session
 * @param {import("./api.js").Answer} answer @param {import("./api.js").Trace} trace */
export function createTraceDescription(session, answer, trace) {
  const mappingNames = [...new Set(trace.paths.flatMap((path) => path.mappings))];
  const hasUnknownCell = trace.stored_rows.some(({ rows }) =>
    rows.some((row) => row.includes(null)),
  );
  return createElement(
    "div",
    { className: "stack" },
    ...trace.paths.map(({ peer, mappings }) =>
      createElement(
        "p",
        {},
        "Stored at ",
        createElement("b", {}, getFullName(answer, peer)),
        mappings.length === 0
          ? ", in this archive's own tables."
          : `, and translated by ${mappings.toReversed().join(" → ")}.`,
      ),
    ),
    ...trace.records.map(({ id, url }) =>
      createElement("p", {}, "Record ", createRecordLink(id, url)),
    ),
    ...trace.stored_rows.map(({ peer, table, columns, rows }) =>
      createElement(
        "div",
        {},
        createElement("span", { className: "note" }, `As stored in ${peer}.${table}`),
        createTable(
          columns,
          rows.map((row) => row.map(createCellContent)),
        ),
      ),
    ),
    ...(hasUnknownCell ? [createNote(UNKNOWN_CELL_NOTE)] : []),
    ...createWarningBoxes(trace.warnings),
    ...(session.access === "admin" && mappingNames.length > 0
      ? [createSuspensionForm(session.client, mappingNames)]
      : []),
  );
}
