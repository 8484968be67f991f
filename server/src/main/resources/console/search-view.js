/** Offers the saved searches of peer.yaml as forms. */
import { createAnswerPanel } from "./answer-panel.js";
import { createCountFailure, createCountSummary } from "./count-summary.js";
import { deriveQueries } from "./counted-search.js";
import {
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createSubmitButton,
  createToolbar,
} from "./dom.js";
import { formatLink, pushLink } from "./links.js";
import { countParameters, describeSearchError } from "./parameters.js";
import { createStaleErrorBox } from "./stale-marker.js";

/** @import { Counts, Query, SavedSearch } from "./api.js" @import { Link, View } from "./links.js" */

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
  const errorArea = createElement("div");
  const panel = createAnswerPanel(session, {
    showError,
    clearError: () => errorArea.replaceChildren(),
  });
  const selector = createElement("select", { onchange: switchSearch });
  const fields = createElement("div", { className: "fields" });
  const sqlAnchor = createElement("a", { onclick: onEditAsSql }, "Edit as SQL");
  const form = createForm(
    () => {
      pushLink(getLink());
      runSearch(getLink());
    },
    createToolbar(
      createField("Saved search", selector),
      fields,
      createSubmitButton("Search"),
      sqlAnchor,
    ),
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
    panel.clearAnswer();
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
    setAnsweredSql(query, link);
    return counts
      ? runCountedSearch(query, counts, link).catch(showError)
      : panel.runQuery(query, link);
  }

  /** @param {Query} query @param {Counts} counts @param {Link} link */
  async function runCountedSearch(query, counts, link) {
    const { rows, byArchive, byYear } = deriveQueries(query, counts, link);
    setAnsweredSql(rows, link);
    const filters = { archive: link.archive, year: byYear && link.year };
    /** @param {import("./count-summary.js").Filters} change */
    const applyFilter = (change) => {
      typedValues = inputs.map((input) => input.value);
      location.assign(formatLink({ ...link, ...change }));
    };
    await panel.runQuery(rows, link, (runQuery, onRetry) =>
      Promise.all([runQuery(byArchive), byYear && runQuery(byYear)]).then(
        (answers) => createCountSummary(counts.noun, ...answers, filters, applyFilter, onRetry),
        (error) => createCountFailure(counts.noun, error, filters, applyFilter),
      ),
    );
  }

  async function loadSearches() {
    searches = await session.client.listSearches();
    if (searches.length === 0) {
      element.replaceChildren(
        createNote(
          "This archive has saved no searches. Its administrator can add them under “searches” in peer.yaml. Until then, start from ",
          createElement("a", { href: formatLink({ view: "tables" }) }, "its tables"),
          ".",
        ),
      );
    } else {
      selector.replaceChildren(...searches.map((search) => new Option(search.title)));
      element.replaceChildren(form, errorArea, panel.element);
      showFields([]);
      inputs[0]?.focus();
    }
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
