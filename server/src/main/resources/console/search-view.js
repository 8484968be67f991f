/** Offers the saved searches of peer.yaml as forms. */
import { createAnswerPanel } from "./answer-panel.js";
import {
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createSubmitButton,
  createToolbar,
  getErrorMessage,
} from "./dom.js";
import { formatLink, pushLink } from "./links.js";

/** @import { SavedSearch } from "./api.js" @import { Link, View } from "./links.js" */

/** @param {import("./sign-in.js").Session} session @returns {View} */
export function createSearchView(session) {
  /** @type {SavedSearch[] | undefined} */
  let searches;
  /** @type {HTMLInputElement[]} */
  let inputs = [];
  const errorArea = createElement("div");
  const panel = createAnswerPanel(session, {
    showError,
    clearError: () => errorArea.replaceChildren(),
  });
  const selector = createElement("select", { onchange: () => showFields([]) });
  const fields = createElement("div", { className: "fields" });
  const sqlAnchor = createElement("a", {}, "Edit as SQL");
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
  form.addEventListener("input", updateSqlAnchor);
  const element = createElement("section");

  function getSearch() {
    return /** @type {SavedSearch[]} */ (searches)[selector.selectedIndex];
  }

  /** @returns {Link} */
  function getLink() {
    return {
      view: "search",
      search: getSearch().title,
      params: inputs.map((input) => input.value.trim()),
    };
  }

  /** Names a parameter by its label, since the user sees no SQL. @param {unknown} error */
  function showError(error) {
    const message = getErrorMessage(error).replace(/^line \d+: parameter (\d+)/, (_, number) => {
      inputs[number - 1]?.focus();
      return `${getSearch().parameters[number - 1] ?? `Parameter ${number}`}:`;
    });
    errorArea.replaceChildren(createErrorBox(message));
  }

  function updateSqlAnchor() {
    sqlAnchor.href = formatLink({ view: "sql", sql: getSearch().sql, params: getLink().params });
  }

  /** @param {string[]} values */
  function showFields(values) {
    const labels = getSearch().parameters;
    inputs = labels.map((_, index) =>
      createElement("input", { required: true, value: values[index] ?? "" }),
    );
    fields.replaceChildren(...labels.map((label, index) => createField(label, inputs[index])));
    updateSqlAnchor();
    panel.clearAnswer();
  }

  /** @param {Link} link */
  function runSearch(link) {
    return panel.runQuery(getSearch().sql, link);
  }

  async function loadSearches() {
    searches = disambiguateTitles(await session.client.listSearches());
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
    if (link.search === undefined) return;
    if (!titles.includes(link.search)) {
      panel.clearAnswer();
      throw new Error(
        `The link names the search "${link.search}", which this archive does not offer.`,
      );
    }
    selector.selectedIndex = titles.indexOf(link.search);
    showFields(link.params ?? []);
    await runSearch(link);
  }

  return { element, openLink };
}

/** A link names its search by title, so a repeated title gets a number. @param {SavedSearch[]} searches */
function disambiguateTitles(searches) {
  return searches.map((search, index) => {
    const isRepeated = searches.findIndex((other) => other.title === search.title) < index;
    return isRepeated ? { ...search, title: `${search.title} (${index + 1})` } : search;
  });
}
