/** Lists and describes the revisions of a mapping. */
import { createButton, createElement, createTable } from "./dom.js";

/** @import { Revision } from "./api.js" */

/**
 * Returns the revision in force at `version`. A request that changes nothing is acknowledged with
 * the network's version, which can be that of another mapping.
 * @param {Revision[]} revisions @param {number} version
 */
export function findRevision(revisions, version) {
  return revisions.findLast((revision) => revision.version <= version);
}

/** Returns a clause about a revision that this editor did not save. @param {Revision} revision */
export function describeOtherRevision({ version, author, sql, suspension_reason }) {
  return suspension_reason
    ? `${author} suspended this mapping in version ${version} (${suspension_reason})`
    : `someone else ${sql === null ? "deleted" : "changed"} this mapping in version ${version}`;
}

/** The newest is first. @param {Revision[]} revisions @param {(sql: string) => void} onCopy */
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
