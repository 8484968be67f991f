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
  getErrorMessage,
} from "./dom.js";
import { createHistoryTable, describeOtherRevision, findRevision } from "./mapping-history.js";
import { createMappingReport } from "./mapping-report.js";
import { createSqlEditor } from "./sql-editor.js";
import { createStaleMarker } from "./stale-marker.js";
import { readTabState, writeTabState } from "./tab-state.js";

/**
 * @import { Change, Revision } from "./api.js"
 * @typedef {{name: string, sql: string}} MappingText
 * @typedef {MappingText & {baseVersion: number, isDraft: boolean, editedSql?: string}} MappingEdit
 *   `sql` is the text at `baseVersion`
 * @typedef {MappingEdit & {revisions?: Revision[]}} MappingDocument
 */

const STATE_NAME = "mapping-edit";

/** Returns the edit that a reload interrupted. @returns {MappingEdit | null} */
export function readUnsavedEdit() {
  return readTabState(STATE_NAME);
}

/**
 * @param {import("./sign-in.js").Session} session @param {MappingDocument} mapping
 * @param {() => Promise<void>} onChange
 * @param {(message: HTMLElement) => void} onLateOutcome receives what a change reports after `closeEditor`
 */
export function createMappingEditor(session, mapping, onChange, onLateOutcome) {
  const { client } = session;
  let { baseVersion, isDraft, revisions = [] } = mapping;
  let isClosed = false;
  /** The version of the conflict that `outcome` shows, or 0. */
  let conflictVersion = 0;
  /** The texts of the saves that may have taken effect without a response. @type {Set<string>} */
  const unconfirmedSqls = new Set();
  let actionQueue = Promise.resolve();
  /** The text that `outcome` describes. @type {MappingText | undefined} */
  let submittedText;
  const editor = createSqlEditor("Mapping SQL", 14);
  const nameInput = createElement("input", { value: mapping.name, spellcheck: false });
  const deleteButton = createButton("Delete", confirmDeletion);
  const outcome = createElement("div", { role: "status" });
  const staleMarker = createStaleMarker(outcome);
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

  /** Cancels the actions that have not started, and leaves the stored edit to the next editor. */
  function closeEditor() {
    isClosed = true;
  }

  /** @param {Revision} revision */
  function describeRevision(revision) {
    return revision.sql !== null && !revision.suspension_reason && unconfirmedSqls.has(revision.sql)
      ? `your earlier Save took effect in version ${revision.version}`
      : describeOtherRevision(revision);
  }

  function updateStaleMarker() {
    const { name, sql } = readText();
    const latest = revisions.at(-1);
    if (latest && latest.version > Math.max(baseVersion, conflictVersion)) {
      staleMarker.setStale(true, `This is not the current state: ${describeRevision(latest)}.`);
    } else {
      staleMarker.setStale(
        submittedText !== undefined && (submittedText.name !== name || submittedText.sql !== sql),
        "The text has changed since the last Check or Save.",
      );
    }
  }

  function recordEdit() {
    if (isClosed) return;
    updateStaleMarker();
    const { name, sql } = readText();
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
      conflictVersion = 0;
      recordEdit();
      editor.clearError();
      outcome.replaceChildren(createNote("Working…"));
      try {
        if (isClosed) throw new Error("The change was cancelled before it was sent.");
        if (!/^[a-z][a-z0-9_]*$/.test(text.name)) {
          throw new Error(
            "A mapping's name starts with a letter and has only a to z, digits and underscores.",
          );
        }
        await action(text);
      } catch (error) {
        outcome.querySelector(":scope > .note")?.remove();
        if (isClosed) {
          if (action !== checkMapping)
            onLateOutcome(createErrorBox(`${text.name}: ${getErrorMessage(error)}`));
        } else if (text.sql === editor.textArea.value && text.name === nameInput.value)
          editor.showError(error);
        else editor.showStaleError(error);
      }
      recordEdit();
    });
  }

  /** @param {MappingText} text */
  async function checkMapping({ name, sql }) {
    await checkName(name);
    const report = await client.checkMapping(name, sql);
    if (report.target !== session.name) {
      throw new Error(
        `Only ${report.target} can save a mapping into its tables. Here, each rule must insert into ${session.name}.`,
      );
    }
    outcome.replaceChildren(...createMappingReport(report));
  }

  /** If-Match does not protect a mapping that already existed at `baseVersion`. @param {string} name */
  async function checkName(name) {
    if (!isDraft) return;
    const { mappings, suspended_mappings = [] } = await client.getNetwork(baseVersion);
    if ([...mappings, ...suspended_mappings].some((other) => other.name === name)) {
      throw new Error(`A mapping named ${name} exists. Choose another name, or open that mapping.`);
    }
  }

  /** @param {MappingText} text */
  async function saveMapping({ name, sql }) {
    await checkName(name);
    await submitChange(name, sql, baseVersion);
  }

  function confirmDeletion() {
    if (confirm(`Delete ${nameInput.value}? Queries will lose the rows that come only through it.`))
      enqueueAction(({ name }) => submitChange(name, null, baseVersion));
  }

  /** @param {string} name @param {string | null} sql null deletes the mapping @param {number} expectedVersion */
  async function submitChange(name, sql, expectedVersion) {
    try {
      await showChange(
        name,
        sql,
        expectedVersion,
        await client.changeMapping(name, sql, expectedVersion),
      );
    } catch (error) {
      const status = error instanceof ApiError ? error.status : 0;
      if (sql !== null && (status === 0 || status >= 500)) unconfirmedSqls.add(sql);
      if (status !== 412) throw error;
      await showConflict(name, sql === null, error);
    }
    await onChange();
  }

  /** @param {string} name @param {string | null} sql @param {number} expectedVersion @param {Change} change */
  async function showChange(name, sql, expectedVersion, change) {
    baseVersion = change.version;
    unmodifiedSql = sql ?? unmodifiedSql;
    bindName(name);
    const version = findRevision(await refreshHistory(), change.version)?.version;
    const verb = sql === null ? "Deleted" : "Saved";
    const message =
      version === undefined
        ? `${verb}.`
        : `${version > expectedVersion ? verb : `Already ${verb.toLowerCase()}`} in version ${version}.`;
    const boxes = [
      createElement(
        "p",
        { className: "message success" },
        isClosed ? `${name}: ${message}` : message,
      ),
      ...createWarningBoxes(change.warnings),
    ];
    if (isClosed) onLateOutcome(createElement("div", {}, ...boxes));
    else outcome.replaceChildren(...boxes);
  }

  /**
   * Keeps `baseVersion`, so that Save is refused again. Throws `refusal` if it cannot show more.
   * @param {string} name @param {boolean} isDeletion @param {unknown} refusal
   */
  async function showConflict(name, isDeletion, refusal) {
    const renameButton = isDraft ? createButton("Use another name", unbindName) : "";
    bindName(name);
    const latest = (await refreshHistory()).at(-1);
    if (latest === undefined || isClosed) throw refusal;
    const { version, sql, suspension_reason } = latest;
    conflictVersion = version;
    outcome.replaceChildren(
      createErrorBox(`Nothing was changed, because ${describeRevision(latest)}.`),
      createElement("pre", {}, sql ?? ""),
      createButton(
        isDeletion
          ? `Delete version ${version}`
          : `Replace version ${version} with my text${suspension_reason ? ", and end the suspension" : ""}`,
        () => enqueueAction((text) => submitChange(name, isDeletion ? null : text.sql, version)),
      ),
      renameButton,
    );
  }

  /** Turns the edit back into a draft. */
  function unbindName() {
    isDraft = true;
    revisions = [];
    submittedText = undefined;
    outcome.replaceChildren();
    showHistory();
    recordEdit();
    nameInput.select();
  }

  /** Turns a draft into an edit of the existing mapping `name`. @param {string} name */
  function bindName(name) {
    isDraft = false;
    nameInput.value = name;
    showHistory();
    recordEdit();
  }

  /** Returns the current revisions. After a failure, it shows the error and returns none. */
  async function refreshHistory() {
    if (isDraft) return [];
    try {
      revisions = await client.listRevisions(nameInput.value);
    } catch (error) {
      showHistory(
        createErrorBox(`The history could not be read. ${getErrorMessage(error)}`),
        createButton("Try again", refreshHistory),
      );
      return [];
    }
    showHistory();
    updateStaleMarker();
    return revisions;
  }

  /** @param {HTMLElement[]} messages */
  function showHistory(...messages) {
    nameInput.readOnly = !isDraft;
    historyArea.hidden = isDraft;
    deleteButton.hidden = !revisions.at(-1)?.sql;
    historyArea.replaceChildren(
      createElement("h2", {}, "History"),
      ...messages,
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
    staleMarker.element,
    outcome,
  );
  form.addEventListener("input", recordEdit);
  return {
    element: createElement("div", { className: "stack" }, form, historyArea),
    hasUnsavedChanges,
    confirmDiscard,
    closeEditor,
    refreshHistory,
    focusText,
  };
}
