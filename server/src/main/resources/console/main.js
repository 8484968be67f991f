/** Signs in, builds the navigation, and shows the view that the URL names. */
import { createButton, createElement, createErrorBox } from "./dom.js";
import { createHealthView } from "./health-view.js";
import { createLayoutView } from "./layout-view.js";
import { formatLink, readCurrentLink } from "./links.js";
import { createLossView, createReachView } from "./loss-views.js";
import { createMappingView } from "./mapping-view.js";
import { createSearchView } from "./search-view.js";
import { signIn, signOut } from "./sign-in.js";
import { createSnapshotView } from "./snapshot-view.js";
import { createSqlView } from "./sql-view.js";
import { readTabState, writeTabState } from "./tab-state.js";

const session = await signIn();
const sqlView = createSqlView(session);

// A hidden view keeps its elements, so that switching views loses no input and no answer.
const tabs = [
  createTab("search", "Search", createSearchView(session, sqlView.invalidateAnswer)),
  createTab("sql", "SQL", sqlView),
  createTab("tables", "Tables", createLayoutView(session, sqlView.invalidateAnswer)),
  createTab("snapshots", "Snapshots", createSnapshotView(session)),
  ...(session.access === "admin"
    ? [
        createTab("mappings", "Mappings", createMappingView(session)),
        createTab("reach", "Reach", createReachView(session)),
        createTab("losses", "Losses", createLossView(session)),
        createTab("health", "Health", createHealthView(session)),
      ]
    : []),
];
const errorArea = createElement("div");

document.title = `${session.name} – peerquery`;
document.body.replaceChildren(
  createElement(
    "header",
    {},
    createElement("h1", {}, session.name, createElement("small", {}, " and its network")),
    createElement("nav", {}, ...tabs.map((tab) => tab.anchor)),
    createButton("Sign out", signOut, "link"),
  ),
  createElement("main", {}, errorArea, ...tabs.map((tab) => tab.view.element)),
);
addEventListener("hashchange", openCurrentLink);
addEventListener("linkpush", selectCurrentTab);
await openCurrentLink();

/** @param {string} name @param {string} label @param {import("./links.js").View} view */
function createTab(name, label, view) {
  view.element.hidden = true;
  const href = readTabState(`link:${name}`) ?? formatLink({ view: name });
  return { name, view, anchor: createElement("a", { href }, label) };
}

/** Shows the tab that the URL names, whose anchor from now on leads back to that URL. */
function selectCurrentTab() {
  const { view } = readCurrentLink();
  const currentTab = tabs.find((tab) => tab.name === view) ?? tabs[0];
  for (const tab of tabs) {
    tab.view.element.hidden = tab !== currentTab;
    tab.anchor.ariaCurrent = tab === currentTab ? "page" : null;
  }
  // Following a URL without a fragment would reload the page.
  currentTab.anchor.href = location.hash || formatLink({ view: currentTab.name });
  writeTabState(`link:${currentTab.name}`, currentTab.anchor.href);
  return currentTab;
}

async function openCurrentLink() {
  errorArea.replaceChildren();
  try {
    const { name, view } = selectCurrentTab();
    await view.openLink({ ...readCurrentLink(), view: name });
  } catch (error) {
    errorArea.replaceChildren(createErrorBox(error));
  }
}
