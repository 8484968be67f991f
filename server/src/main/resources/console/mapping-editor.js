/** Checks, saves and deletes one mapping, and restores its earlier revisions. */
import { ApiError } from "./api.js";
import {
  createButton,
  createElement,
  createField,
  createForm,
  createNote,
  createTable,
  createToolbar,
  createWarningBoxes,
} from "./dom.js";
import { createMappingReport } from "./mapping-report.js";
import { createSqlEditor } from "./sql-editor.js";

/**
 * @import { ApiClient, Revision } from "./api.js"
 * @typedef {{name: string, sql: string, baseVersion: number, revisions: Revision[]}} MappingDocument
 *   a draft has no revisions
 */

/** @param {ApiClient} client @param {MappingDocument} mapping @param {() => Promise<void>} onChange */
export function createMappingEditor(client, mapping, onChange) {
  let { baseVersion, revisions } = mapping;
  let isBusy = false;
  const editor = createSqlEditor("Mapping SQL", 14, () => runAction(checkMapping));
  const nameInput = createElement("input", { value: mapping.name, spellcheck: false });
  const deleteButton = createButton("Delete", () => runAction(deleteMapping));
  const outcome = createElement("div", { role: "status" });
  const historyArea = createElement("div", { className: "card history" });
  editor.setText(mapping.sql);
  // Read back, because a text area normalizes line endings.
  let unmodifiedSql = editor.textArea.value;

  function hasUnsavedChanges() {
    return editor.textArea.value !== unmodifiedSql;
  }

  function confirmDiscard() {
    return !hasUnsavedChanges() || confirm(`Discard the unsaved changes to ${nameInput.value}?`);
  }

  /** @param {() => Promise<void>} action */
  async function runAction(action) {
    if (isBusy) return;
    isBusy = true;
    editor.clearError();
    outcome.replaceChildren(createNote("Working…"));
    try {
      if (!/^[a-z][a-z0-9_]*$/.test(nameInput.value)) {
        throw new Error(
          "A mapping's name starts with a letter and has only a to z, digits and underscores.",
        );
      }
      await action();
    } catch (error) {
      outcome.querySelector(":scope > .note")?.remove();
      editor.showError(error);
    } finally {
      isBusy = false;
    }
  }

  async function checkMapping() {
    outcome.replaceChildren(
      ...createMappingReport(await client.checkMapping(nameInput.value, editor.textArea.value)),
    );
  }

  async function saveMapping() {
    const sql = editor.textArea.value;
    // If-Match does not protect a mapping that already existed at baseVersion.
    if (
      revisions.length === 0 &&
      (await client.getNetwork(baseVersion)).mappings.some(({ name }) => name === nameInput.value)
    ) {
      throw new Error(
        `A mapping named ${nameInput.value} exists. Choose another name, or open that mapping.`,
      );
    }
    await submitChange(sql);
  }

  async function deleteMapping() {
    if (confirm(`Delete ${nameInput.value}? Queries will lose the rows that come only through it.`))
      await submitChange(null);
    else outcome.replaceChildren();
  }

  /** @param {string | null} sql null deletes the mapping */
  async function submitChange(sql) {
    const change = await client
      .changeMapping(nameInput.value, sql, baseVersion)
      .catch(reportConflict);
    baseVersion = change.version;
    unmodifiedSql = sql ?? unmodifiedSql;
    outcome.replaceChildren(
      createElement(
        "p",
        { className: "message success" },
        `${sql === null ? "Deleted" : "Saved"} in version ${change.version}.`,
      ),
      ...createWarningBoxes(change.warnings),
    );
    await Promise.all([refreshHistory(), onChange()]);
  }

  /** @param {unknown} error @returns {Promise<never>} */
  async function reportConflict(error) {
    if (!(error instanceof ApiError && error.status === 412)) throw error;
    await refreshHistory();
    baseVersion = revisions[revisions.length - 1].version;
    throw new Error(
      `Nothing was changed, because someone else changed this mapping in version ${baseVersion}. Read it in the history below. Repeating your change replaces it.`,
    );
  }

  async function refreshHistory() {
    revisions = await client.listRevisions(nameInput.value);
    showHistory();
  }

  function showHistory() {
    nameInput.readOnly = revisions.length > 0;
    historyArea.hidden = revisions.length === 0;
    deleteButton.hidden = !revisions.at(-1)?.sql;
    const rows = revisions
      .toReversed()
      .map(({ version, saved_at, author, sql, suspension_reason }) => [
        String(version),
        new Date(saved_at).toLocaleString(),
        suspension_reason ? `${author} (suspended: ${suspension_reason})` : author,
        sql === null ? "Deleted" : createRevisionDetails(version, sql),
      ]);
    historyArea.replaceChildren(
      createElement("h2", {}, "History"),
      createTable(["Version", "Saved", "By", "SQL"], rows),
    );
  }

  /** @param {number} version @param {string} sql */
  function createRevisionDetails(version, sql) {
    function restoreRevision() {
      if (!confirmDiscard()) return;
      editor.setText(sql);
      editor.textArea.focus();
    }
    return createElement(
      "details",
      {},
      createElement("summary", {}, `Show version ${version}`),
      createElement("pre", {}, sql),
      createButton("Copy to the editor", restoreRevision),
    );
  }

  function focusText() {
    editor.textArea.setSelectionRange(0, 0);
    editor.textArea.focus();
  }

  showHistory();
  // Enter only checks: saving changes the answers of the whole network.
  const form = createForm(
    () => runAction(checkMapping),
    createField("Mapping name", nameInput),
    editor.element,
    createToolbar(
      createElement("button", {}, "Check"),
      createButton("Save", () => runAction(saveMapping), "primary"),
      deleteButton,
    ),
    outcome,
  );
  return {
    element: createElement("div", { className: "stack" }, form, historyArea),
    hasUnsavedChanges,
    confirmDiscard,
    focusText,
  };
}
