/** Runs one query at a time and shows its answer. */
import { createStatusBanner } from "./answer-status.js";
import { ApiError } from "./api.js";
import { createCoveragePanel } from "./coverage-panel.js";
import {
  createButton,
  createElement,
  createField,
  createNote,
  createToolbar,
  createWarningBoxes,
} from "./dom.js";
import { createCitation, downloadCsv, downloadJson } from "./downloads.js";
import { formatLink } from "./links.js";
import { hasZeroLimit } from "./parameters.js";
import { createResultTable } from "./result-table.js";
import { createTraceDescription } from "./row-trace.js";
import { mergeRecords, SEARCH_BOX_TITLE } from "./search-box.js";
import { createStaleMarker } from "./stale-marker.js";

/** @import { Answer, Query } from "./api.js" @import { Link } from "./links.js" */

/**
 * Returns an element to show above the rows, for which it may run further queries.
 * @typedef {(runQuery: (query: Query) => Promise<Answer>, onRetry: () => unknown) =>
 *   Promise<HTMLElement>} SummaryLoader
 * @typedef {{loadSummary?: SummaryLoader, createExtender?: (answer: Answer) => HTMLElement | string,
 *   locateRow?: (row: import("./cells.js").Cell[]) => Promise<HTMLElement>}} Extras
 */

const TIMEOUT_MILLIS = 10_000;
const RETRY_TIMEOUT_MILLIS = 60_000;
const MAX_STALENESS_MILLIS = 86_400_000;
const OUTDATED_MESSAGE = "The network has changed since the answer below. Run the query again.";

/**
 * @param {import("./sign-in.js").Session} session
 * @param {{showError: (error: unknown, isStale: boolean) => void, clearError: () => void}} errorView
 */
export function createAnswerPanel(session, errorView) {
  const statusArea = createElement("div", {
    role: "status",
    className: "status-area",
    tabIndex: -1,
  });
  const content = createElement("div");
  const answerArea = createElement("div", {}, statusArea, content);
  const staleMarker = createStaleMarker(answerArea);
  const element = createElement("div", {}, staleMarker.element, answerArea);
  let shownUrl = "";
  let controller = new AbortController();
  let isEdited = false;
  /** The version of the shown answer, unless its link asks for that version. @type {number | undefined} */
  let unpinnedVersion;
  session.client.addEventListener("versionchange", updateStaleMarker);

  /** Also cancels the running query, so that a late answer cannot replace a newer one. */
  function clearAnswer() {
    controller.abort();
    controller = new AbortController();
    shownUrl = "";
    unpinnedVersion = undefined;
    errorView.clearError();
    // Removing the focused button would send a keyboard user back to the top of the page.
    if (element.contains(document.activeElement)) statusArea.focus();
    statusArea.replaceChildren();
    content.replaceChildren();
    setStale(false);
  }

  /** @param {boolean} isStale whether the form differs from the query that was run */
  function setStale(isStale) {
    isEdited = isStale && statusArea.hasChildNodes();
    updateStaleMarker();
  }

  function updateStaleMarker() {
    if (unpinnedVersion !== undefined && unpinnedVersion < session.client.latestVersion)
      staleMarker.setStale(true, OUTDATED_MESSAGE);
    else staleMarker.setStale(isEdited);
  }

  /** @param {Query} given @param {Link} link reproduces it, and holds the version
   * @param {Extras} [extras] */
  async function runQuery(given, link, extras = {}, timeoutMillis = TIMEOUT_MILLIS) {
    const staleness = { max_staleness_ms: given.max_staleness_ms };
    const query = { sql: given.sql, params: given.params, ...staleness, version: link.version };
    clearAnswer();
    shownUrl = formatLink(link);
    const { signal } = controller;
    statusArea.append(
      createNote("Asking the archives… ", createButton("Cancel", clearAnswer, "link")),
    );
    if (link.version !== undefined) content.append(createVersionNote(link));
    function retryQuery() {
      const isStale = isEdited;
      runQuery(query, link, extras, RETRY_TIMEOUT_MILLIS);
      setStale(isStale);
    }
    try {
      /** @param {Query} request */
      const fetchAnswer = (request, version = link.version) =>
        session.client.runQuery({ ...request, ...staleness, version }, timeoutMillis, signal);
      const pendingAnswer = fetchAnswer(query);
      /** Repeats `request` if a save has given it another version than the rows. @param {Query} request */
      const fetchMatchingAnswer = async (request) => {
        const [{ version }, result] = await Promise.all([pendingAnswer, fetchAnswer(request)]);
        return result.version === version ? result : fetchAnswer(request, version);
      };
      const [answer, summary = ""] = await Promise.all([
        pendingAnswer,
        extras.loadSummary?.(fetchMatchingAnswer, retryQuery),
      ]);
      if (signal.aborted) return;
      content.append(summary);
      showAnswer(query, answer, link, retryQuery, extras);
      if (link.version === undefined) unpinnedVersion = answer.version;
      updateStaleMarker();
    } catch (error) {
      if (signal.aborted) return;
      statusArea.replaceChildren();
      errorView.showError(error, isEdited);
      if (
        error instanceof ApiError &&
        error.code === "version_unconfirmed" &&
        !query.max_staleness_ms
      ) {
        const staleQuery = { ...query, max_staleness_ms: MAX_STALENESS_MILLIS };
        statusArea.append(
          createButton("Search with the last known mappings", () =>
            runQuery(staleQuery, link, extras),
          ),
        );
      }
      setStale(false);
    }
  }

  /** @param {Query} query @param {Answer} answer @param {Link} link @param {() => unknown} onRetry
   * @param {Extras} extras */
  function showAnswer(query, answer, link, onRetry, { locateRow, createExtender }) {
    const coverage = createCoveragePanel(session, answer);
    const {
      merged,
      shown: shownAnswer,
      rowIndexes,
    } = link.search === SEARCH_BOX_TITLE
      ? mergeRecords(answer)
      : { merged: answer, shown: answer, rowIndexes: answer.rows.map((_, index) => [index]) };
    const table = createResultTable(
      shownAnswer,
      coverage.selectPeers,
      async (shownRow) => {
        const row = answer.rows[rowIndexes[shownAnswer.rows.indexOf(shownRow)][0]];
        const trace = await session.client.traceRow({ ...query, version: answer.version }, row);
        coverage.selectPaths(trace.paths);
        return createTraceDescription(session, answer, trace);
      },
      locateRow,
    );
    const rows =
      answer.rows.length === 0 && hasZeroLimit(query)
        ? createNote("LIMIT 0 allows no row.")
        : table.element;
    const citation = createCitation(query, session.name);
    const linkArea = createElement("div");
    const toolbar = createToolbar(
      createButton("Download CSV", () =>
        downloadCsv(citation, answer, merged, table.getRowOrder()),
      ),
      createButton("Download JSON", () => downloadJson(citation, answer)),
      createButton("Copy link", () =>
        copyLink(formatLink({ ...link, version: answer.version }), linkArea),
      ),
      createExtender?.(answer) ?? "",
    );
    statusArea.replaceChildren(createStatusBanner(shownAnswer, coverage.selectPeers, onRetry));
    content.append(
      ...createWarningBoxes(answer.warnings),
      createElement(
        "div",
        { className: link.search === SEARCH_BOX_TITLE ? "answer wide" : "answer" },
        createElement("div", { className: "card" }, toolbar, linkArea, rows),
        coverage.element,
      ),
    );
  }

  /** @param {Link} link */
  function showsLink(link) {
    return formatLink(link) === shownUrl;
  }

  return { element, runQuery, clearAnswer, setStale, showsLink };
}

/** @param {Link} link */
function createVersionNote(link) {
  const currentUrl = formatLink({ ...link, version: undefined });
  return createNote(
    `This link uses version ${link.version} of the mappings, with today's records. `,
    createButton("Use the current mappings", () => location.assign(currentUrl), "link"),
  );
}

/** Also shows `url`, since a browser may deny the clipboard. @param {string} url @param {HTMLElement} area */
async function copyLink(url, area) {
  let label = "Link copied. It contains no token.";
  try {
    await navigator.clipboard.writeText(url);
  } catch {
    label = "Link to copy. It contains no token.";
  }
  const input = createElement("input", { readOnly: true, value: url });
  area.replaceChildren(createField(label, input));
  input.focus();
  input.select();
}
