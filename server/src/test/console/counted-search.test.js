import assert from "node:assert/strict";
import { test } from "node:test";
import { deriveQueries } from "../../main/resources/console/counted-search.js";

const COUNTS = { table: "d", year: "d.year", noun: "letter" };

test("filters join the search's condition, whatever its text and comments hold", () => {
  const sql =
    "SELECT ' from ' || ? FROM d where d.limit = ? OR d.b = 'order by' -- union?\nLIMIT ?;";
  const search = { sql, params: ["suffix", "value", "10"] };
  const { rows, byArchive } = deriveQueries(search, COUNTS, { year: "1793", archive: "jena" });
  const condition =
    "WHERE (d.limit = ? OR d.b = 'order by' -- union?\n) AND d.year IS NOT NULL AND";
  assert.ok(rows.sql.endsWith(`${condition} RECORD_PEER(d) = ? AND d.year = ?\nLIMIT ?`), rows.sql);
  assert.deepEqual(rows.params, ["suffix", "value", "jena", "1793", "10"]);
  assert.deepEqual(byArchive, {
    sql: `SELECT RECORD_PEER(d), COUNT(d.*)\nFROM d\n${condition} d.year = ?\nGROUP BY RECORD_PEER(d) ORDER BY 1`,
    params: ["value", "1793"],
  });
});

test("a union cannot be counted", () => {
  const search = { sql: "SELECT a FROM d UNION SELECT b FROM d", params: [] };
  assert.throws(() => deriveQueries(search, COUNTS, {}), /must be one SELECT/);
});
