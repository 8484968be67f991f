/** Relates the `?` of a query to the fields of a form. */
import { getErrorMessage } from "./dom.js";

const QUOTED_TEXT_OR_COMMENT = /'[^']*'|"[^"]*"|--.*|\/\*[\s\S]*?\*\//g;

/** Replaces quoted text and comments by as many spaces. @param {string} sql */
export function maskQuotedText(sql) {
  return sql.replace(QUOTED_TEXT_OR_COMMENT, (text) => " ".repeat(text.length));
}

/** The same, but keeps the names in double quotes. @param {string} sql */
export function maskLiterals(sql) {
  return sql.replace(QUOTED_TEXT_OR_COMMENT, (text) =>
    text[0] === '"' ? text : maskQuotedText(text),
  );
}

/** @param {string} sql */
export function countParameters(sql) {
  return maskQuotedText(sql).split("?").length - 1;
}

/** @param {import("./api.js").Query} query */
export function hasZeroLimit({ sql, params }) {
  const match = /\bLIMIT\s*(\d+|\?)/i.exec(maskQuotedText(sql));
  const limit =
    match?.[1] === "?" ? params[countParameters(sql.slice(0, match.index))] : match?.[1];
  return Number(limit) === 0;
}

/**
 * If `error` is about a parameter, focuses its field and returns a message with the field's label.
 * @param {unknown} error @param {HTMLInputElement[]} inputs
 */
export function locateParameterError(error, inputs) {
  const [, number, detail] =
    /^(?:line \d+: )?parameter (\d+)(.*)/s.exec(getErrorMessage(error)) ?? [];
  const input = inputs[Number(number) - 1];
  if (input === undefined) return undefined;
  input.focus();
  return `${input.labels?.[0].textContent}:${detail}`;
}

/** Describes `error` to a user who sees no SQL. @param {unknown} error @param {HTMLInputElement[]} inputs */
export function describeSearchError(error, inputs) {
  if (
    inputs.length > 0 &&
    getErrorMessage(error).includes("argument of PERIOD is after the second")
  )
    return "The period starts after its end, or has neither. Enter the earlier date first.";
  return (
    locateParameterError(error, inputs) ??
    getErrorMessage(error).replace(
      /^line \d+:/,
      "This search is set up wrongly. Send this to the archive's administrator: $&",
    )
  );
}
