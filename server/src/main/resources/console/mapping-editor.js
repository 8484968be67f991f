/** Checks, saves and deletes one mapping, and restores its earlier revisions. */
import { ApiError } from "./api.js";
import {
  createButton,
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createToolbar,
  createWarningBoxes,
} from "./dom.js";
import { createHistoryTable } from "./mapping-history.js";
import { createMappingReport } from "./mapping-report.js";
import { createSqlEditor } from "./sql-editor.js";
import { readTabState, writeTabState } from "./tab-state.js";

/**
 * @import { ApiClient, Revision } from "./api.js"
 * @typedef {{name: string, sql: string}} MappingText
 * @typedef {MappingText & {baseVersion: number, editedSql?: string}} MappingEdit
 *   `sql` is the text at `baseVersion`
 * @typedef {MappingEdit & {revisions: Revision[]}} MappingDocument a draft has no revisions
 */

const STATE_NAME = "mapping-edit";

/** Returns the edit that a reload interrupted. @returns {(MappingEdit & {isDraft: boolean}) | null} */
export function readUnsavedEdit() {
  return readTabState(STATE_NAME);
}

/** @param {ApiClient} client @param {MappingDocument} mapping @param {() => Promise<void>} onChange */
export function createMappingEditor(client, mapping, onChange) {
  let { baseVersion, revisions } = mapping;
  let actionQueue = Promise.resolve();
  /** The text that `outcome` describes. @type {MappingText | undefined} */
  let submittedText;
  const editor = createSqlEditor("Mapping SQL", 14);
  const nameInput = createElement("input", { value: mapping.name, spellcheck: false });
  const deleteButton = createButton("Delete", confirmDeletion);
  const staleNote = createElement(
    "p",
    { className: "message warning" },
    "The text has changed since the last Check or Save.",
  );
  const outcome = createElement("div", { role: "status" });
  const historyArea = createElement("div", { className: "card history" });
  editor.setText(mapping.sql);
  // Read back, because a text area normalizes line endings.
  let unmodifiedSql = editor.textArea.value;
  editor.setText(mapping.editedSql ?? mapping.sql);

  function readText() {
    return { name: nameInput.value, sql: editor.textArea.value };
  }

  function hasUnsavedChanges() {
    return editor.textArea.value !== unmodifiedSql;
  }

  function confirmDiscard() {
    return !hasUnsavedChanges() || confirm(`Discard the unsaved changes to ${nameInput.value}?`);
  }

  function recordEdit() {
    const { name, sql } = readText();
    const isStale =
      submittedText !== undefined && (submittedText.name !== name || submittedText.sql !== sql);
    staleNote.hidden = !isStale;
    outcome.classList.toggle("stale", isStale);
    const isDraft = revisions.length === 0;
    const edit = { name, sql: unmodifiedSql, editedSql: sql, baseVersion, isDraft };
    writeTabState(STATE_NAME, hasUnsavedChanges() ? edit : null);
  }

  /**
   * Runs `action` after the earlier ones, on the text as it is now.
   * @param {(text: MappingText) => Promise<void>} action
   */
  function enqueueAction(action) {
    const text = readText();
    actionQueue = actionQueue.then(async () => {
      submittedText = text;
      recordEdit();
      editor.clearError();
      outcome.replaceChildren(createNote("Working…"));
      try {
        if (!/^[a-z][a-z0-9_]*$/.test(text.name)) {
          throw new Error(
            "A mapping's name starts with a letter and has only a to z, digits and underscores.",
          );
        }
        await action(text);
      } catch (error) {
        outcome.querySelector(":scope > .note")?.remove();
        editor.showError(error);
      }
      recordEdit();
    });
  }

  /** @param {MappingText} text */
  async function checkMapping({ name, sql }) {
    outcome.replaceChildren(...createMappingReport(await client.checkMapping(name, sql)));
  }

  /** @param {MappingText} text */
  async function saveMapping({ name, sql }) {
    // If-Match does not protect a mapping that already existed at baseVersion.
    if (revisions.length === 0) {
      const { mappings, suspended_mappings = [] } = await client.getNetwork(baseVersion);
      if ([...mappings, ...suspended_mappings].some((other) => other.name === name)) {
        throw new Error(
          `A mapping named ${name} exists. Choose another name, or open that mapping.`,
        );
      }
    }
    await submitChange(name, sql, baseVersion);
  }

  function confirmDeletion() {
    if (confirm(`Delete ${nameInput.value}? Queries will lose the rows that come only through it.`))
      enqueueAction(({ name }) => submitChange(name, null, baseVersion));
  }

  /** @param {string} name @param {string | null} sql null deletes the mapping @param {number} expectedVersion */
  async function submitChange(name, sql, expectedVersion) {
    try {
      const change = await client.changeMapping(name, sql, expectedVersion);
      baseVersion = change.version;
      unmodifiedSql = sql ?? unmodifiedSql;
      recordEdit();
      outcome.replaceChildren(
        createElement(
          "p",
          { className: "message success" },
          `${sql === null ? "Deleted" : "Saved"} in version ${change.version}.`,
        ),
        ...createWarningBoxes(change.warnings),
      );
    } catch (error) {
      if (error instanceof ApiError && error.status === 412)
        return showConflict(name, sql === null);
      throw error;
    }
    await Promise.all([refreshHistory(name), onChange()]);
  }

  /** Keeps `baseVersion`, so that Save is refused again. @param {string} name @param {boolean} isDeletion */
  async function showConflict(name, isDeletion) {
    await refreshHistory(name);
    const { version, sql } = revisions[revisions.length - 1];
    outcome.replaceChildren(
      createErrorBox(
        `Nothing was changed, because someone else ${sql === null ? "deleted" : "changed"} this mapping in version ${version}.`,
      ),
      createElement("pre", {}, sql ?? ""),
      createButton(
        isDeletion ? `Delete version ${version}` : `Replace version ${version} with my text`,
        () => enqueueAction((text) => submitChange(name, isDeletion ? null : text.sql, version)),
      ),
    );
  }

  /** @param {string} name */
  async function refreshHistory(name) {
    revisions = await client.listRevisions(name);
    nameInput.value = name;
    showHistory();
  }

  function showHistory() {
    nameInput.readOnly = revisions.length > 0;
    historyArea.hidden = revisions.length === 0;
    deleteButton.hidden = !revisions.at(-1)?.sql;
    historyArea.replaceChildren(
      createElement("h2", {}, "History"),
      createHistoryTable(revisions, copyRevision),
    );
  }

  /** @param {string} sql */
  function copyRevision(sql) {
    if (!confirmDiscard()) return;
    editor.setText(sql);
    recordEdit();
    editor.textArea.focus();
  }

  function focusText() {
    editor.textArea.setSelectionRange(0, 0);
    editor.textArea.focus();
  }

  showHistory();
  recordEdit();
  // Enter only checks: saving changes the answers of the whole network.
  const form = createForm(
    () => enqueueAction(checkMapping),
    createField("Mapping name", nameInput),
    editor.element,
    createToolbar(
      createElement("button", {}, "Check"),
      createButton("Save", () => enqueueAction(saveMapping), "primary"),
      deleteButton,
    ),
    staleNote,
    outcome,
  );
  form.addEventListener("input", recordEdit);
  return {
    element: createElement("div", { className: "stack" }, form, historyArea),
    hasUnsavedChanges,
    confirmDiscard,
    focusText,
  };
}
