/** Runs SQL, with one input for each `?`. */
import { createAnswerPanel } from "./answer-panel.js";
import {
  createElement,
  createField,
  createForm,
  createNote,
  createSubmitButton,
  createToolbar,
} from "./dom.js";
import { formatLink, pushLink } from "./links.js";
import { countParameters, locateParameterError } from "./parameters.js";
import { createDraftList } from "./sql-drafts.js";
import { createSqlEditor } from "./sql-editor.js";

/** @import { Link, View } from "./links.js" */

/** @param {import("./sign-in.js").Session} session @returns {View & {invalidateAnswer: () => void}} */
export function createSqlView(session) {
  /** Outlives its fields, because an unclosed quote hides the later `?` while the user types. */
  const inputs = /** @type {HTMLInputElement[]} */ ([]);
  /** The URL of the last query that was opened or run. */
  let currentUrl = "";
  let isAnswerReusable = false;
  const drafts = createDraftList();
  const editor = createSqlEditor("SQL query", 6);
  const panel = createAnswerPanel(session, {
    showError: (error, isStale) =>
      isStale
        ? editor.showStaleError(error)
        : editor.showError(locateParameterError(error, inputs) ?? error),
    clearError: editor.clearError,
  });
  const fields = createElement("div", { className: "fields" });
  editor.textArea.placeholder = `SELECT … FROM one of ${session.name}'s tables`;

  /** Returns the inputs that the SQL needs. */
  function updateFields() {
    const count = countParameters(editor.textArea.value);
    while (inputs.length < count) inputs.push(createElement("input"));
    const activeInputs = inputs.slice(0, count);
    if (fields.childElementCount !== count) {
      fields.replaceChildren(
        ...activeInputs.map((input, index) => createField(`Parameter ${index + 1}`, input)),
      );
    }
    return activeInputs;
  }

  function readForm() {
    const params = updateFields().map((input) => input.value);
    return { view: "sql", sql: editor.textArea.value, params };
  }

  function recordEdit() {
    const link = readForm();
    const isEdited = formatLink(link) !== currentUrl;
    drafts.setDraft(currentUrl, isEdited ? link : undefined);
    panel.setStale(isEdited);
  }

  function submitQuery() {
    const link = readForm();
    drafts.setDraft(currentUrl, undefined);
    currentUrl = formatLink(link);
    isAnswerReusable = true;
    drafts.moveDraft(currentUrl);
    drafts.showOtherDrafts(currentUrl);
    pushLink(link);
    panel.runQuery(link, link);
  }

  /** Makes the next link run its query, even if that is the current one. */
  function invalidateAnswer() {
    isAnswerReusable = false;
  }

  /** @param {Link} link */
  function openLink(link) {
    if (isAnswerReusable && formatLink(link) === currentUrl) return;
    isAnswerReusable = true;
    currentUrl = formatLink(link);
    const { sql = "" } = link;
    const params = Array.from(
      { length: countParameters(sql) },
      (_, index) => link.params?.[index] ?? "",
    );
    const draft = drafts.getDraft(currentUrl);
    drafts.showOtherDrafts(currentUrl);
    editor.setText(draft?.sql ?? sql);
    for (const [index, input] of updateFields().entries())
      input.value = (draft?.params ?? params)[index];
    if (sql === "") panel.clearAnswer();
    else panel.runQuery({ sql, params }, link);
    panel.setStale(draft !== undefined);
  }

  const form = createForm(
    submitQuery,
    editor.element,
    createToolbar(fields, createSubmitButton("Run"), createNote("Ctrl+Enter runs the query.")),
    drafts.element,
  );
  form.addEventListener("input", recordEdit);
  return { element: createElement("section", {}, form, panel.element), openLink, invalidateAnswer };
}
