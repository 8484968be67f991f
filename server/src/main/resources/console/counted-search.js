/** Derives the queries of a saved search with `counts`: its rows, and its counts by archive and by year. */
import { countParameters, maskQuotedText } from "./parameters.js";

/** @import { Counts, Query } from "./api.js" @import { Link } from "./links.js" */

// The SQL subset has no subqueries, so each of these keywords starts a clause of the one SELECT.
const CLAUSES =
  /^(.*?)((?<!\.)\bFROM\b.*?)(?:(?<!\.)\bWHERE\b(.*?))?((?<!\.)\b(?:ORDER\s+BY|LIMIT|OFFSET)\b.*?)?(?:;\s*)?$/dis;

/** @param {Query} search @param {Counts} counts @param {Pick<Link, "year" | "archive">} filters */
export function deriveQueries({ sql, params }, counts, filters) {
  const maskedSql = maskQuotedText(sql);
  const ranges = CLAUSES.exec(maskedSql)?.indices;
  if (ranges === undefined || /\b(UNION|GROUP\s+BY)\b/i.test(maskedSql)) {
    throw new Error(
      "line 1: a search with `counts` must be one SELECT, without UNION and GROUP BY",
    );
  }
  const [, select, from, where, tail] = ranges.map((range) =>
    range ? sql.slice(...range).trim() : "",
  );
  const tailIndex = params.length - countParameters(tail);
  const expressions = { archive: `RECORD_PEER(${counts.table})`, year: counts.year };

  /** Returns FROM and WHERE with all filters but `ignoredFilter`. @param {"archive" | "year"} [ignoredFilter] */
  function createBody(ignoredFilter) {
    const names = /** @type {const} */ (["archive", "year"]).filter(
      (name) => name !== ignoredFilter && expressions[name] && filters[name] !== undefined,
    );
    // The line break ends a trailing comment.
    const conditions = [
      ...(where ? [names.length > 0 ? `(${where}\n)` : where] : []),
      // GROUP BY and IS NOT NULL ignore a default, which = alone would find.
      ...(names.includes("year") ? [`${expressions.year} IS NOT NULL`] : []),
      ...names.map((name) => `${expressions[name]} = ?`),
    ];
    return {
      sql: conditions.length > 0 ? `${from}\nWHERE ${conditions.join(" AND ")}` : from,
      params: [...params.slice(0, tailIndex), ...names.map((name) => filters[name] ?? "")],
    };
  }

  /** Ignores its own filter, so that the other values stay selectable. @param {"archive" | "year"} name */
  function createCountQuery(name) {
    const body = createBody(name);
    return {
      sql: `SELECT ${expressions[name]}, COUNT(${counts.table}.*)\n${body.sql}\nGROUP BY ${expressions[name]} ORDER BY 1`,
      params: body.params.slice(countParameters(select)),
    };
  }

  const body = createBody();
  return {
    rows: {
      sql: `${select}\n, RECORD_ID(${counts.table}) AS record, RECORD_URL(${counts.table}) AS record_url\n${body.sql}\n${tail}`.trim(),
      params: [...body.params, ...params.slice(tailIndex)],
    },
    byArchive: createCountQuery("archive"),
    byYear: counts.year === null ? undefined : createCountQuery("year"),
  };
}
