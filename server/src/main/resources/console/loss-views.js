/** Shows where this peer's columns arrive, and which mappings of the network lose the most. */
import { createElement, createNote, createTable, formatCount } from "./dom.js";
import { createReportView } from "./report-view.js";

/** @param {import("./sign-in.js").Session} session @returns {import("./links.js").View} */
export function createReachView(session) {
  return createReportView(async () => {
    const report = await session.client.getColumnReach();
    const rows = report.columns.map((entry) => [
      `${entry.table}.${entry.column}`,
      createArrivals(entry.reached, report.member_count),
      createList(entry.lost_at.map((loss) => `${loss.mapping}: ${loss.detail}`)),
    ]);
    return [
      createNote("Where the mappings can take this archive's columns, whatever it stores in them."),
      createTable(["Column", "Arrives at", "Lost at"], rows),
    ];
  });
}

/** @param {import("./sign-in.js").Session} session @returns {import("./links.js").View} */
export function createLossView(session) {
  return createReportView(async () => {
    const report = await session.client.rankLosses();
    const summary = createNote(
      `An arrival is one archive's column that reaches one other archive. This network has ${formatCount(report.arrival_count, "arrival")}.`,
    );
    if (report.mappings.length === 0)
      return [summary, createNote("No repair of a mapping was found that would add one.")];
    const rows = report.mappings.map((loss) => [
      loss.mapping,
      formatCount(loss.gain, "arrival"),
      formatCount(loss.source_count, "archive"),
      formatCount(loss.asker_count, "archive"),
      createList(loss.repairs),
    ]);
    return [summary, createTable(["Mapping", "Gain", "From", "To", "Proposed repairs"], rows)];
  });
}

/** @param {Record<string, string[]>} reached @param {number} memberCount */
function createArrivals(reached, memberCount) {
  const lines = Object.entries(reached).map(([peer, columns]) => `${peer}: ${columns.join(", ")}`);
  const label = `${lines.length} of ${formatCount(memberCount, "archive")}`;
  return lines.length === 0
    ? label
    : createElement("details", {}, createElement("summary", {}, label), createList(lines));
}

/** @param {string[]} lines */
function createList(lines) {
  return createElement("div", {}, ...lines.map((line) => createElement("div", {}, line)));
}
