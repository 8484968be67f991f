/** Shows the result of a mapping check: warnings, and each rule's sample rows and lost values. */
import { describeReason } from "./answer-status.js";
import { createElement, createNote, createTable, createWarningBoxes, formatCount } from "./dom.js";
import { createCellContent } from "./result-table.js";

/** @param {import("./api.js").MappingReport} report */
export function createMappingReport(report) {
  return [
    createElement(
      "p",
      { className: "message success" },
      "The mapping can be saved. The check changed nothing.",
    ),
    ...createWarningBoxes(report.warnings),
    ...report.rules.flatMap(createRuleReport),
  ];
}

/** @param {import("./api.js").RuleReport} rule */
function createRuleReport(rule) {
  const heading = createElement("h2", {}, `Line ${rule.line}: ${rule.table}`);
  if (rule.unreached !== null) {
    return [
      heading,
      ...createWarningBoxes([`the source gave no sample. ${describeReason(rule.unreached)}.`]),
    ];
  }
  const losses = rule.columns.flatMap((column) => [
    ...(column.lost_count > 0
      ? [
          `${column.name} loses ${formatCount(column.lost_count, "value")}, such as ${column.lost_example}`,
        ]
      : []),
    ...(column.invalid_count
      ? [`${column.name} reads ${formatCount(column.invalid_count, "invalid stored value")}`]
      : []),
  ]);
  const headings = rule.columns.map((column) =>
    column.null_count > 0 ? `${column.name} (${column.null_count} unknown)` : column.name,
  );
  return [
    heading,
    createNote(
      `${formatCount(rule.row_count, "row")} checked${rule.truncated ? "; the source has more" : ""}.`,
    ),
    ...createWarningBoxes(losses),
    createTable(
      headings,
      rule.rows.map((row) => row.map(createCellContent)),
    ),
  ];
}
