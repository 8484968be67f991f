/** A text area with line numbers that marks the line of an error. */
import { createElement, createErrorBox, getErrorMessage } from "./dom.js";

/** @param {string} label @param {number} rowCount @param {() => unknown} onSubmit on Ctrl+Enter */
export function createSqlEditor(label, rowCount, onSubmit) {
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
  textArea.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) onSubmit();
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
    textArea.setSelectionRange(offset, offset);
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
  return { element, textArea, setText, showError, clearError };
}
