/** The page of the saved searches that need no token. Its URL holds the search and its values. */
import { createStatusBanner } from "./answer-status.js";
import { ApiClient } from "./api.js";
import {
  createElement,
  createErrorBox,
  createField,
  createForm,
  createNote,
  createSubmitButton,
} from "./dom.js";
import { createResultTable } from "./result-table.js";
import { createStaleMarker } from "./stale-marker.js";

const client = new ApiClient("");
const urlParameters = new URLSearchParams(location.search);
const heading = createElement("h1", {}, "Search");
const main = createElement("main");
const answerArea = createElement("div");
const staleMarker = createStaleMarker(answerArea);

document.body.replaceChildren(createElement("header", {}, heading), main);
try {
  const { peer, searches } = await client.listPublicSearches();
  if (peer === null) {
    main.append(createNote("This archive has no public searches."));
  } else {
    document.title = heading.textContent = `Search ${peer} and its network`;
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
    createElement("h2", {}, search.title),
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
    const answer = await client.runPublicSearch(urlParameters);
    // The paths of a peer are shown only in the console, which can read the network.
    const ignoreSelection = () => {};
    answerArea.replaceChildren(
      createStatusBanner(answer, ignoreSelection, runSearch),
      createElement(
        "div",
        { className: "card" },
        createResultTable(answer, ignoreSelection).element,
      ),
    );
  } catch (error) {
    answerArea.replaceChildren(createErrorBox(error));
  }
}
