/** Lists the revisions of a mapping, newest first. */
import { createButton, createElement, createTable } from "./dom.js";

/** @param {import("./api.js").Revision[]} revisions @param {(sql: string) => void} onCopy */
export function createHistoryTable(revisions, onCopy) {
  const rows = revisions
    .toReversed()
    .map(({ version, saved_at, author, sql, suspension_reason }) => [
      String(version),
      new Date(saved_at).toLocaleString(),
      suspension_reason ? `${author} (suspended: ${suspension_reason})` : author,
      sql === null
        ? "Deleted"
        : createElement(
            "details",
            {},
            createElement("summary", {}, `Show version ${version}`),
            createElement("pre", {}, sql),
            createButton("Copy to the editor", () => onCopy(sql)),
          ),
    ]);
  return createTable(["Version", "Saved", "By", "SQL"], rows);
}
