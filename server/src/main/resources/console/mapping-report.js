/** Shows the result of a mapping check: warnings, each rule's sample, and each table's reach. */
import { describeReason } from "./answer-status.js";
import { createElement, createNote, createTable, createWarningBoxes, formatCount } from "./dom.js";
import { createCellContent } from "./result-table.js";

const MAX_SHOWN_PEERS = 8;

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
    createElement("h2", {}, `Whose rows would reach ${report.target}`),
    createTable(["Table", "Archives", "Result"], report.tables.flatMap(createReachRows)),
  ];
}

/** @param {import("./api.js").TableReach} reach */
function createReachRows({ table, reached, unplanned, excluded }) {
  /** @param {string[]} peers @param {string} result */
  const createRow = (peers, result) => [table, createPeerList(peers), result];
  return [
    ...reached.map(({ peers, lost_columns }) =>
      createRow(
        peers,
        lost_columns.length > 0 ? `Without ${lost_columns.join(", ")}` : "All columns",
      ),
    ),
    ...(unplanned.length > 0 ? [createRow(unplanned, "Not fully planned")] : []),
    ...excluded.map(({ peers, detail }) => createRow(peers, `Excluded: ${detail}`)),
  ];
}

/** @param {string[]} peers */
function createPeerList(peers) {
  return peers.length <= MAX_SHOWN_PEERS
    ? peers.join(", ")
    : createElement(
        "details",
        {},
        createElement("summary", {}, formatCount(peers.length, "archive")),
        peers.join(", "),
      );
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
