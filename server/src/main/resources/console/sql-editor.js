/** A text area with line numbers that marks the line and selects the word of an error. */
import { createElement, createErrorBox, getErrorMessage } from "./dom.js";
import { maskLiterals } from "./parameters.js";
import { createStaleErrorBox } from "./stale-marker.js";

/** @param {string} label @param {number} rowCount */
export function createSqlEditor(label, rowCount) {
  const textArea = createElement("textarea", {
    ariaLabel: label,
    rows: rowCount,
    wrap: "off",
    spellcheck: false,
    autocapitalize: "off",
  });
  const gutter = createElement("pre", { ariaHidden: "true" });
  const errorArea = createElement("div");
  textArea.addEventListener("input", updateGutter);
  textArea.addEventListener("scroll", () => {
    gutter.scrollTop = textArea.scrollTop;
  });

  function updateGutter() {
    gutter.textContent = textArea.value
      .split("\n")
      .map((_, index) => index + 1)
      .join("\n");
    textArea.classList.remove("has-error-line");
  }

  function clearError() {
    errorArea.replaceChildren();
    textArea.ariaInvalid = null;
    updateGutter();
  }

  /** @param {string} sql */
  function setText(sql) {
    textArea.value = sql;
    clearError();
  }

  /** Marks nothing, because `error` is about an earlier text. @param {unknown} error */
  function showStaleError(error) {
    errorArea.replaceChildren(createStaleErrorBox(error));
  }

  /** @param {unknown} error */
  function showError(error) {
    errorArea.replaceChildren(createErrorBox(error));
    const lineNumber = /^(?:[^:]*[:,] )?line (\d+):/.exec(getErrorMessage(error))?.[1];
    if (lineNumber === undefined) return;
    const lineIndex = Number(lineNumber) - 1;
    const offset = textArea.value
      .split("\n")
      .slice(0, lineIndex)
      .reduce((sum, line) => sum + line.length + 1, 0);
    textArea.ariaInvalid = "true";
    textArea.classList.add("has-error-line");
    textArea.style.setProperty("--error-line-index", String(lineIndex));
    const [line] = maskLiterals(textArea.value).slice(offset).split("\n", 1);
    const { index, length } = locateErrorWord(getErrorMessage(error), line);
    textArea.setSelectionRange(offset + index, offset + index + length);
    textArea.focus();
    textArea.scrollTop =
      lineIndex * Number.parseFloat(getComputedStyle(textArea).lineHeight) -
      textArea.clientHeight / 2;
  }

  updateGutter();
  const element = createElement(
    "div",
    {},
    createElement("div", { className: "editor" }, gutter, textArea),
    errorArea,
  );
  return { element, textArea, setText, showError, showStaleError, clearError };
}

/**
 * A syntax error has a column. Another error quotes the name at fault last, before its advice.
 * Returns the start of `line` if neither applies.
 * @param {string} message @param {string} line
 */
function locateErrorWord(message, line) {
  const [, word, columnNumber] = /syntax error at '(.*?)' \(column (\d+)\)/.exec(message) ?? [];
  if (word !== undefined) return { index: Number(columnNumber) - 1, length: word.length };
  const name = /^[^;]*'([^';]+)'/.exec(message)?.[1].toLowerCase();
  const match = [...line.matchAll(/"([^"]*)"|[\p{L}\p{N}_]+/gu)].find(
    ([token, quotedName]) => (quotedName ?? token).toLowerCase() === name,
  );
  return { index: match?.index ?? 0, length: match?.[0].length ?? 0 };
}
