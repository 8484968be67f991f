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
import { pushLink } from "./links.js";
import { createSqlEditor } from "./sql-editor.js";

/** @import { Link, View } from "./links.js" */

const QUOTED_TEXT_OR_COMMENT = /'[^']*'|"[^"]*"|--.*|\/\*[\s\S]*?\*\//g;

/** @param {import("./sign-in.js").Session} session @returns {View} */
export function createSqlView(session) {
  /** Outlives its fields, because an unclosed quote hides the later `?` while the user types. */
  const inputs = /** @type {HTMLInputElement[]} */ ([]);
  const editor = createSqlEditor("SQL query", 6, submitQuery);
  const panel = createAnswerPanel(session, editor);
  const fields = createElement("div", { className: "fields" });
  editor.textArea.placeholder = `SELECT … FROM one of ${session.name}'s tables`;
  editor.textArea.addEventListener("input", updateFields);

  /** Returns the inputs that the SQL needs. */
  function updateFields() {
    const count = editor.textArea.value.replace(QUOTED_TEXT_OR_COMMENT, "").split("?").length - 1;
    while (inputs.length < count) inputs.push(createElement("input"));
    const activeInputs = inputs.slice(0, count);
    if (fields.childElementCount !== count) {
      fields.replaceChildren(
        ...activeInputs.map((input, index) => createField(`Parameter ${index + 1}`, input)),
      );
    }
    return activeInputs;
  }

  function submitQuery() {
    const link = {
      view: "sql",
      sql: editor.textArea.value,
      params: updateFields().map((input) => input.value),
    };
    pushLink(link);
    panel.runQuery(link.sql, link);
  }

  /** @param {Link} link */
  async function openLink(link) {
    if (link.sql === undefined) return;
    editor.setText(link.sql);
    for (const [index, input] of updateFields().entries()) input.value = link.params?.[index] ?? "";
    await panel.runQuery(link.sql, link);
  }

  const form = createForm(
    submitQuery,
    editor.element,
    createToolbar(fields, createSubmitButton("Run"), createNote("Ctrl+Enter runs the query.")),
  );
  return { element: createElement("section", {}, form, panel.element), openLink };
}
