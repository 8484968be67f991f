/** Offers the search box, and the saved searches of peer.yaml as forms. */
import { createAnswerPanel } from "./answer-panel.js";
import { createCountFailure, createCountSummary } from "./count-summary.js";
import { deriveQueries } from "./counted-search.js";
import {
  createElement,
  createErrorBox,
  createField,
  createForm,
  createSubmitButton,
  createToolbar,
} from "./dom.js";
import { formatLink, formatParameters, pushLink } from "./links.js";
import { countParameters, describeSearchError } from "./parameters.js";
import {
  createListExtender,
  createRowLocator,
  createSyntaxNote,
  loadSummary,
  SEARCH_BOX_LABEL,
  SEARCH_BOX_TITLE,
} from "./search-box.js";
import { createStaleErrorBox } from "./stale-marker.js";

/** @import { Counts, Query, SavedSearch } from "./api.js" @import { Filters, Link, View } from "./links.js" */

const ANCESTOR_TIMEOUT_MILLIS = 30_000;

/** The peer writes its SQL for each search. @type {SavedSearch} */
const SEARCH_BOX = { title: SEARCH_BOX_TITLE, sql: "?", parameters: [SEARCH_BOX_LABEL] };

/**
 * @param {import("./sign-in.js").Session} session
 * @param {() => void} onEditAsSql is called before the link to the SQL view is followed
 * @returns {View}
 */
export function createSearchView(session, onEditAsSql) {
  /** @type {SavedSearch[] | undefined} */
  let searches;
  /** @type {HTMLInputElement[]} */
  let inputs = [];
  /** The URL of the search whose answer is shown. */
  let answeredUrl = "";
  /** The URL of that answer's SQL, with its filters and version. */
  let answeredSqlUrl = "";
  /** What the fields keep while a filter's link opens. @type {string[]} */
  let typedValues = [];
  /** What was typed into the fields of the other searches. @type {Map<string, string>} */
  const valuesByLabel = new Map();
  /** Grows with each search and each new form, so that late queries of the search box are dropped. */
  let searchCount = 0;
  const errorArea = createElement("div");
  const panel = createAnswerPanel(session, {
    showError,
    clearError: () => errorArea.replaceChildren(),
  });
  const selector = createElement("select", { onchange: switchSearch });
  const selectorField = createField("Saved search", selector);
  const syntaxNote = createSyntaxNote();
  const fields = createElement("div", { className: "fields" });
  const sqlAnchor = createElement("a", { onclick: onEditAsSql }, "Edit as SQL");
  const form = createForm(
    () => {
      pushLink(getLink());
      runSearch(getLink());
    },
    createToolbar(selectorField, fields, createSubmitButton("Search"), sqlAnchor),
    syntaxNote,
  );
  fields.addEventListener("input", recordEdit);
  const element = createElement("section");

  function getSearch() {
    return /** @type {SavedSearch[]} */ (searches)[selector.selectedIndex];
  }

  function getLink() {
    return {
      view: "search",
      search: getSearch().title,
      params: inputs.map((input) => input.value.trim()),
    };
  }

  /** The SQL decides the number of fields, even if peer.yaml has too few or too many labels. */
  function listLabels() {
    const { sql, parameters } = getSearch();
    return Array.from(
      { length: countParameters(sql) },
      (_, index) => parameters[index] ?? `Parameter ${index + 1}`,
    );
  }

  function recordEdit() {
    for (const [index, label] of listLabels().entries())
      valuesByLabel.set(label, inputs[index].value);
    const isEdited = formatLink(getLink()) !== answeredUrl;
    sqlAnchor.href = isEdited
      ? formatLink({ view: "sql", sql: getSearch().sql, params: getLink().params })
      : answeredSqlUrl;
    sqlAnchor.hidden = isEdited && getSearch() === SEARCH_BOX;
    panel.setStale(isEdited);
  }

  /** @param {Query} query @param {Link} link */
  function setAnsweredSql(query, { version }) {
    answeredSqlUrl = formatLink({ view: "sql", ...query, version });
    sqlAnchor.href = answeredSqlUrl;
  }

  /** A search with as many fields takes over the values. Another gets those that it last had. */
  function switchSearch() {
    const labels = listLabels();
    showFields(
      labels.length === inputs.length
        ? inputs.map((input) => input.value)
        : labels.map((label) => valuesByLabel.get(label) ?? ""),
    );
  }

  /** @param {string[]} values */
  function showFields(values) {
    const labels = listLabels();
    inputs = labels.map((_, index) =>
      createElement("input", { required: true, value: values[index] ?? "" }),
    );
    fields.replaceChildren(...labels.map((label, index) => createField(label, inputs[index])));
    syntaxNote.hidden = getSearch() !== SEARCH_BOX;
    panel.clearAnswer();
    searchCount++;
    answeredUrl = "";
    recordEdit();
  }

  /** @param {unknown} error @param {boolean} isStale whether the fields have changed since the request */
  function showError(error, isStale = false) {
    errorArea.replaceChildren(
      isStale ? createStaleErrorBox(error) : createErrorBox(describeSearchError(error, inputs)),
    );
  }

  /** @param {Link} link */
  function runSearch(link) {
    const { sql, counts } = getSearch();
    const query = { sql, params: getLink().params };
    answeredUrl = formatLink(getLink());
    if (getSearch() === SEARCH_BOX) return runSearchBox(link);
    setAnsweredSql(query, link);
    return counts
      ? runCountedSearch(query, counts, link).catch(showError)
      : panel.runQuery(query, link);
  }

  /** @param {Link} link @returns {(change: Filters) => void} */
  function createFilterHandler(link) {
    return (change) => {
      typedValues = inputs.map((input) => input.value);
      location.assign(formatLink({ ...link, ...change }));
    };
  }

  /** @param {Link} link */
  async function runSearchBox(link) {
    const searchNumber = ++searchCount;
    const { year, archive, kind, all, names, ids } = link;
    const filters = { year, archive, kind, all, names, ids };
    const text = getLink().params[0];
    panel.clearAnswer();
    /** @param {Filters} [picks] */
    const fetchBox = (picks) =>
      session.client.getSearchBox(formatParameters({ text, ...filters, ...picks }));
    const box = await fetchBox().catch((error) => {
      if (searchNumber === searchCount) showError(error);
    });
    if (!box || searchNumber !== searchCount) return;
    const { columns, queries } = box;
    setAnsweredSql(queries.rows, link);
    const queryNames = Object.keys(queries);
    const applyFilter = createFilterHandler(link);
    const pendingAnswer = panel.runQuery(queries.rows, link, {
      loadSummary: (runQuery, onRetry) =>
        loadSummary(
          { columns, queryNames },
          async (name, picks) => runQuery((picks ? await fetchBox(picks) : box).queries[name]),
          filters,
          applyFilter,
          onRetry,
        ),
      locateRow: createRowLocator(queryNames, (name, record) =>
        session.client.runQuery(
          { sql: queries[name].sql, params: [record], version: link.version },
          ANCESTOR_TIMEOUT_MILLIS,
        ),
      ),
      createExtender: (answer) => createListExtender(answer, applyFilter),
    });
    recordEdit();
    await pendingAnswer;
  }

  /** @param {Query} query @param {Counts} counts @param {Link} link */
  async function runCountedSearch(query, counts, link) {
    const { rows, byArchive, byYear } = deriveQueries(query, counts, link);
    setAnsweredSql(rows, link);
    const filters = { archive: link.archive, year: byYear && link.year };
    const applyFilter = createFilterHandler(link);
    await panel.runQuery(rows, link, {
      loadSummary: (runQuery, onRetry) =>
        Promise.all([runQuery(byArchive), byYear && runQuery(byYear)]).then(
          ([archive, year]) =>
            createCountSummary(counts.noun, { archive, year }, filters, applyFilter, onRetry),
          (error) => createCountFailure(counts.noun, error, filters, applyFilter),
        ),
    });
  }

  async function loadSearches() {
    searches = [SEARCH_BOX, ...(await session.client.listSearches())];
    selector.replaceChildren(...searches.map((search) => new Option(search.title || "Everything")));
    selectorField.hidden = searches.length === 1;
    element.replaceChildren(form, errorArea, panel.element);
    showFields([]);
    inputs[0].focus();
    return searches;
  }

  /** @param {Link} link */
  async function openLink(link) {
    const titles = (searches ?? (await loadSearches())).map((search) => search.title);
    if (link.search === undefined || panel.showsLink(link)) return;
    if (!titles.includes(link.search)) {
      panel.clearAnswer();
      throw new Error(
        `The link names the search "${link.search}", which this archive does not offer.`,
      );
    }
    selector.selectedIndex = titles.indexOf(link.search);
    showFields(link.params ?? []);
    const pendingSearch = runSearch(link);
    for (const [index, value] of typedValues.splice(0).entries()) inputs[index].value = value;
    recordEdit();
    await pendingSearch;
  }

  return { element, openLink };
}
