/** The page of the search box and the saved searches that need no token. Its URL holds the search and its values. */
import { createStatusBanner } from "./answer-status.js";
import { ApiClient } from "./api.js";
import {
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createSubmitButton,
  createWarningBoxes,
} from "./dom.js";
import { formatParameters, readFilters } from "./links.js";
import { createResultTable } from "./result-table.js";
import {
  createListExtender,
  createRowLocator,
  createSyntaxNote,
  loadSummary,
  mergeRecords,
  SEARCH_BOX_LABEL,
  SEARCH_BOX_TITLE,
} from "./search-box.js";
import { createStaleMarker } from "./stale-marker.js";

const client = new ApiClient("");
const urlParameters = new URLSearchParams(location.search);
const heading = createElement("h1", {}, "Search");
const main = createElement("main");
const answerArea = createElement("div");
const staleMarker = createStaleMarker(answerArea);

document.body.replaceChildren(createElement("header", {}, heading), main);
try {
  const { peer, search_box: hasSearchBox, searches } = await client.listPublicSearches();
  if (peer === null) {
    main.append(createNote("This archive has no public searches."));
  } else {
    document.title = heading.textContent = `Search ${peer} and its network`;
    if (hasSearchBox) searches.unshift({ title: SEARCH_BOX_TITLE, parameters: [SEARCH_BOX_LABEL] });
    main.append(...searches.map(createSearchForm), staleMarker.element, answerArea);
    if (urlParameters.has("search")) await runSearch();
  }
} catch (error) {
  main.append(createErrorBox(error));
}

/** @param {{title: string, parameters: string[]}} search */
function createSearchForm(search) {
  const isCurrent = urlParameters.get("search") === search.title;
  const values = isCurrent ? urlParameters.getAll("param") : [];
  const inputs = search.parameters.map((_, index) =>
    createElement("input", { required: true, value: values[index] ?? "" }),
  );
  function openSearch() {
    const entries = [
      ["search", search.title],
      ...inputs.map((input) => ["param", input.value.trim()]),
    ];
    location.assign(`?${new URLSearchParams(entries)}`);
  }
  const form = createForm(
    openSearch,
    search.title === SEARCH_BOX_TITLE ? createSyntaxNote() : createElement("h2", {}, search.title),
    ...inputs.map((input, index) => createField(search.parameters[index], input)),
    createSubmitButton("Search"),
  );
  if (isCurrent) {
    form.addEventListener("input", () =>
      staleMarker.setStale(inputs.some((input, index) => input.value.trim() !== values[index])),
    );
  }
  return form;
}

async function runSearch() {
  answerArea.replaceChildren(createNote("Asking the archives…"));
  try {
    /** @type {{answer: import("./api.js").Answer, summary?: HTMLElement | string,
     *   locateRow?: ReturnType<typeof createRowLocator>}} */
    const {
      answer,
      summary = "",
      locateRow,
    } = urlParameters.get("search") === SEARCH_BOX_TITLE
      ? await runSearchBox()
      : { answer: await client.runPublicSearch(urlParameters) };
    // The paths of a peer are shown only in the console, which can read the network.
    const ignoreSelection = () => {};
    answerArea.replaceChildren(
      createStatusBanner(answer, ignoreSelection, runSearch),
      summary,
      ...createWarningBoxes(answer.warnings),
      createElement(
        "div",
        { className: "card" },
        createResultTable(answer, ignoreSelection, undefined, locateRow).element,
      ),
    );
  } catch (error) {
    answerArea.replaceChildren(createErrorBox(error));
  }
}

async function runSearchBox() {
  const text = urlParameters.get("param") ?? "";
  const filters = readFilters(urlParameters);
  /** @param {string} query @param {import("./links.js").Filters} [picks] */
  const runQuery = (query, picks) =>
    client.runPublicBoxQuery(formatParameters({ query, text, ...filters, ...picks }));
  /** @param {import("./links.js").Filters} change */
  const applyFilter = (change) =>
    location.assign(
      `?${formatParameters({ search: SEARCH_BOX_TITLE, params: [text], ...filters, ...change })}`,
    );
  const { columns, queries: queryNames } = await client.getPublicSearchBox();
  const [rows, summary] = await Promise.all([
    runQuery("rows"),
    loadSummary({ columns, queryNames }, runQuery, filters, applyFilter, runSearch),
  ]);
  summary.append(createListExtender(rows, applyFilter));
  const locateRow = createRowLocator(queryNames, (query, record) =>
    client.runPublicBoxQuery(formatParameters({ query, record })),
  );
  return { answer: mergeRecords(rows).shown, summary, locateRow };
}
