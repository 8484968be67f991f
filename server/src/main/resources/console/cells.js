/** Cell values. A number keeps its digits, because a double rounds 64-bit integers and decimals. */

/** @typedef {null | boolean | string | {digits: string}} Cell */

const JSON_STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
const COLLATOR = new Intl.Collator();

/** Parses JSON with each number as `{digits}`. @param {string} json */
export function parseExactJson(json) {
  return JSON.parse(
    json.replace(JSON_STRING_OR_NUMBER, (token) =>
      token[0] === '"' ? token : `{"digits":"${token}"}`,
    ),
  );
}

/** Reverses `parseExactJson`. @param {unknown} value */
export function formatExactJson(value) {
  // The quotes inside a string are escaped, so no text matches.
  return JSON.stringify(value).replace(/\{"digits":"([^"]*)"\}/g, "$1");
}

/** @param {Cell} cell @returns {cell is {digits: string}} */
export function isNumber(cell) {
  return cell !== null && typeof cell === "object";
}

/** @param {Cell} cell */
export function formatCell(cell) {
  return isNumber(cell) ? cell.digits : String(cell ?? "");
}

/**
 * Orders numbers exactly and text by the reader's alphabet. Null is last in both directions.
 * @param {Cell} left @param {Cell} right @param {1 | -1} direction
 */
export function compareCells(left, right, direction) {
  if (left === null || right === null) return Number(left === null) - Number(right === null);
  if (isNumber(left) && isNumber(right))
    return direction * compareNumbers(left.digits, right.digits);
  return direction * COLLATOR.compare(formatCell(left), formatCell(right));
}

/** The peer writes numbers without an exponent. @param {string} left @param {string} right */
function compareNumbers(left, right) {
  if (left === right) return 0;
  // Rounding is monotonic, so different doubles decide the order.
  const difference = Number(left) - Number(right);
  if (difference) return difference;
  const scale = Math.max(left.length, right.length);
  return Number(scaleToInteger(left, scale) - scaleToInteger(right, scale));
}

/** @param {string} digits @param {number} scale */
function scaleToInteger(digits, scale) {
  const [integerPart, fraction = ""] = digits.split(".");
  return BigInt(integerPart + fraction.padEnd(scale, "0"));
}
