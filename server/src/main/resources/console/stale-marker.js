/** Dims a result that no longer belongs to the form's content, and says so. */
import { createElement, createErrorBox, getErrorMessage } from "./dom.js";

const QUERY_MESSAGE = "You have changed the query. The answer below is that of the earlier one.";

/** @param {HTMLElement} resultArea */
export function createStaleMarker(resultArea) {
  const element = createElement("p", { className: "message warning", hidden: true });

  /** @param {boolean} isStale */
  function setStale(isStale, message = QUERY_MESSAGE) {
    element.hidden = !isStale;
    element.textContent = message;
    resultArea.classList.toggle("stale", isStale);
  }

  return { element, setStale };
}

/** @param {unknown} error is about an earlier content of the form */
export function createStaleErrorBox(error) {
  return createErrorBox(`Before your last edit: ${getErrorMessage(error)}`);
}
