/** Answers "Why this row?" with the path that produced the row, and the stored values. */
import { getFullName } from "./api.js";
import { createElement, createTable, createWarningBoxes } from "./dom.js";
import { createCellContent, createRecordLink } from "./result-table.js";
import { createSuspensionForm } from "./suspension-form.js";

/** @param {import("./sign-in.js").Session} session
 * @param {import("./api.js").Answer} answer @param {import("./api.js").Trace} trace */
export function createTraceDescription(session, answer, trace) {
  const mappingNames = [...new Set(trace.paths.flatMap((path) => path.mappings))];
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
    ...createWarningBoxes(trace.warnings),
    ...(session.access === "admin" && mappingNames.length > 0
      ? [createSuspensionForm(session.client, mappingNames)]
      : []),
  );
}
