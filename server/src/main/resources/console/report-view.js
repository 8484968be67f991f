/** A view of the network's state at one time, which is read when the view opens and on Refresh. */
import { createButton, createElement, createErrorBox, createNote, createToolbar } from "./dom.js";

/** @param {() => Promise<HTMLElement[]>} loadReport @returns {import("./links.js").View} */
export function createReportView(loadReport) {
  const report = createElement("div");
  const timeNote = createNote();
  let lastRequestId = 0;
  async function openLink() {
    const requestId = ++lastRequestId;
    timeNote.textContent = "Loading…";
    const content = await loadReport().catch((error) => [createErrorBox(error)]);
    if (requestId !== lastRequestId) return;
    timeNote.textContent = `As of ${new Date().toLocaleString()}`;
    report.replaceChildren(...content);
  }
  const toolbar = createToolbar(createButton("Refresh", openLink), timeNote);
  return { element: createElement("section", { className: "card" }, toolbar, report), openLink };
}
