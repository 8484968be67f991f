/** Answers, counts and reports of the demo that are outdated, incomplete or empty. The last test kills the voters. */
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  blockRequest,
  failNextRequest,
  findButton,
  followLink,
  launchBrowser,
  openConsole,
  readColumn,
  waitForText,
  waitForValue,
} from "./browser.js";
import { DemoNetwork } from "./demo-network.js";

/** @import { TestContext } from "node:test" */

const TITLE_SQL = "SELECT title FROM document WHERE year = ?";
const GOETHE_SEARCH = { search: "Letters by name", param: "goethe" };
const demo = new DemoNetwork();
const browser = await launchBrowser();
before(() => demo.startPeers());
after(() => Promise.all([browser.close(), demo.stopPeers()]));

/** @param {TestContext} context @param {Record<string, string>} fragment */
function openBonn(context, fragment) {
  const { url, admin_token } = demo.getPeer("bonn");
  return openConsole(context, browser, `${url}/#${new URLSearchParams(fragment)}`, admin_token);
}

/** Returns the rows of a complete answer without warnings. @param {string} sql */
async function queryRows(sql) {
  const body = JSON.stringify({ sql, timeout_ms: 60_000 });
  const { status, warnings, rows } = await demo.requestJson("POST", "/v1/query", body);
  assert.deepEqual([status, warnings], ["complete", []]);
  return rows;
}

test("the demo counts each author's letters once", async () => {
  assert.deepEqual(await queryRows("SELECT name, COUNT(*) FROM creator GROUP BY name ORDER BY 1"), [
    ["Goethe, Johann Wolfgang von", 8],
    ["Herder, Johann Gottfried", 1],
    ["Schiller, Friedrich", 4],
  ]);
});

test("the demo passes on letters with any form of name, or none", async () => {
  await demo.executeSql(
    "prague",
    `INSERT INTO rukopis (nazev, rok, autor, druh) VALUES ('a', 1601, 'Novalis', 'dopis'),
     ('b', 1601, 'Wieland,Christoph', 'dopis'), ('c', 1601, 'Voss, Heinrich, Jr.', 'dopis'), ('d', 1601, NULL, 'dopis')`,
  );
  await demo.executeSql(
    "dresden",
    "INSERT INTO correspondence (title, year, last_name) VALUES ('e', 1601, 'Voltaire')",
  );
  const rows = await queryRows(
    "SELECT d.title, c.name FROM document d LEFT JOIN creator c ON c.document_id = d.id WHERE d.year = 1601 ORDER BY 1",
  );
  assert.deepEqual(rows, [
    ["a", "Novalis"],
    ["b", "Wieland,Christoph"],
    ["c", "Voss, Heinrich, Jr."],
    ["d", null],
    ["e", "Voltaire"],
  ]);
});

test("a letter without an author reaches the end of the demo's cycle", async (context) => {
  await demo.executeSql("bonn", "INSERT INTO document (title, year) VALUES ('Unsigned', 1603)");
  const { url, query_token } = demo.getPeer("marbach");
  const sql = "SELECT title FROM manuscript WHERE year = 1603";
  const link = `${url}/#${new URLSearchParams({ view: "sql", sql })}`;
  const page = await openConsole(context, browser, link, query_token);
  await waitForText(page, "Complete answer");
  assert.deepEqual(await readColumn(page, 0), ["Unsigned"]);
});

test("equal rows without a key are counted, listed and traced separately", async (context) => {
  await demo.executeSql(
    "jena",
    "INSERT INTO brief VALUES ('Receipt', 1602, 'Tieck', 'Jena');".repeat(3),
  );
  const page = await openBonn(context, { search: "Letters by name", param: "tieck" });
  await page.getByRole("heading", { name: "3 letters" }).waitFor();
  assert.equal(new Set(await readColumn(page, 3)).size, 3);
  await page.getByRole("row").filter({ hasText: "…:3" }).getByText("Why this row?").click();
  await waitForText(page, /As stored in jena.brief.*Receipt/);
});

test("Show rows runs its query each time", async (context) => {
  const page = await openBonn(context, { view: "tables" });
  await failNextRequest(page, "**/v1/query");
  await followLink(page, "Show rows of creator");
  await waitForText(page, "did not respond");
  for (const name of ["Arnim", "Brentano"]) {
    await demo.executeSql("bonn", `INSERT INTO creator (name) VALUES ('${name}')`);
    await followLink(page, "Tables");
    await followLink(page, "Show rows of creator");
    await waitForText(page, name);
  }
});

test("Edit as SQL runs its query each time", async (context) => {
  const page = await openBonn(context, { search: "Letters by a person", param: "Uhland" });
  await followLink(page, "Edit as SQL");
  await page.getByLabel("SQL query").waitFor();
  await waitForText(page, "Complete answer");
  await demo.executeSql("jena", "INSERT INTO brief VALUES ('Ballad', 1604, 'Uhland', 'Jena')");
  await followLink(page, "Search");
  await followLink(page, "Edit as SQL");
  await page.getByLabel("SQL query").waitFor();
  await waitForText(page, "Complete answer");
  assert.deepEqual(await readColumn(page, 1), ["Ballad"]);
});

test("Edit as SQL keeps the link's version and the selected year", async (context) => {
  const { version } = await demo.requestJson("GET", "/v1/network");
  const page = await openBonn(context, { ...GOETHE_SEARCH, year: "1811", version });
  await waitForText(page, "Complete answer");
  await page.getByLabel("Name, in any order").fill("goeth");
  await page.getByLabel("Name, in any order").fill("goethe");
  await followLink(page, "Edit as SQL");
  await waitForValue(page, "Parameter 2", "1811");
  await waitForText(page, `This link uses version ${version}`);
});

test("a save dims an earlier answer until its search runs again", async (context) => {
  const sql = await readFile("examples/demo/mappings/weimar_to_bonn.sql", "utf8");
  const page = await openBonn(context, GOETHE_SEARCH);
  await waitForText(page, "Complete answer");
  await followLink(page, "Mappings");
  await findButton(page, "weimar_to_bonn").click();
  await waitForValue(page, "Mapping SQL", sql);
  await page.getByLabel("Mapping SQL").fill(`${sql}-- edited\n`);
  await findButton(page, "Save").click();
  await waitForText(page, "Saved in version");
  await followLink(page, "Search");
  await waitForText(page, "The network has changed since the answer below");
  assert.equal(await page.locator(".stale .results:visible").count(), 1);
  await findButton(page, "Search").click();
  await waitForText(page, "Complete answer");
  assert.equal(await page.locator(".stale:visible").count(), 0);
});

test("a click at a bar keeps a typed name", async (context) => {
  const page = await openBonn(context, GOETHE_SEARCH);
  await waitForText(page, "Complete answer");
  await page.getByLabel("Name, in any order").fill("schil");
  await findButton(page, /^1811: /).click();
  await page.getByRole("heading", { name: /of 1811/ }).waitFor();
  await waitForValue(page, "Name, in any order", "schil");
  await waitForText(page, "You have changed the query");
});

test("a late error of a search leaves the focus in the edited field", async (context) => {
  const page = await openBonn(context, {});
  await page.getByLabel("Saved search").selectOption("Letters of a period");
  await page.getByLabel("From year").fill("early");
  await page.getByLabel("To year").fill("17");
  const finishQuery = await blockRequest(page, "**/v1/query", () => page.keyboard.press("Enter"));
  await page.keyboard.type("9");
  await finishQuery();
  await page.getByRole("alert").waitFor();
  await page.keyboard.type("0");
  assert.equal(await page.getByLabel("To year").inputValue(), "1790");
  assert.match(await page.getByRole("alert").innerText(), /^Before your last edit: /);
});

test("typed SQL survives another run of the query at which it was typed", async (context) => {
  const page = await openBonn(context, { view: "sql", sql: TITLE_SQL, param: "1766" });
  const typedSql = `${TITLE_SQL} -- unfinished`;
  async function runSecondQuery() {
    await waitForText(page, "On student life");
    await page.getByLabel("Parameter 1").fill("1815");
    await findButton(page, "Run").click();
    await waitForText(page, "On a visit to the Rhine");
  }
  await runSecondQuery();
  await page.getByLabel("SQL query").fill(typedSql);
  await page.goBack();
  await runSecondQuery();
  await page.getByLabel("SQL query").fill(`${TITLE_SQL} -- other`);
  await followLink(page, typedSql);
  await waitForValue(page, "SQL query", typedSql);
  await waitForText(page, /Typed earlier.*-- other/);
});

test("a late syntax error selects nothing in newer text", async (context) => {
  const page = await openBonn(context, { view: "sql" });
  const editor = page.getByLabel("SQL query");
  const sql = "SELECT name FROM creator WHER name = 'a'";
  await editor.fill(sql);
  const finishQuery = await blockRequest(page, "**/v1/query", () =>
    findButton(page, "Run").click(),
  );
  await editor.fill(`${sql} -- a`);
  await finishQuery();
  await waitForText(page, "syntax error");
  await page.keyboard.type("b");
  assert.equal(await editor.inputValue(), `${sql} -- ab`);
});

test("a filter stays visible when the counts fail", async (context) => {
  const page = await openBonn(context, GOETHE_SEARCH);
  await waitForText(page, "8 letters");
  await page.route("**/v1/query", (route) =>
    route.request().postData()?.includes("GROUP BY d.year") ? route.abort() : route.continue(),
  );
  await findButton(page, "1811: 1 letter").click();
  await waitForText(page, "Only letters of 1811");
  await findButton(page, "All years").click();
  await waitForText(page, /Complete answer.*8 rows/);
});

test("the counts use the version of the rows although a mapping is saved meanwhile", async (context) => {
  const page = await openBonn(context, {});
  await page.getByLabel("Saved search").selectOption("Letters by name");
  await page.getByLabel("Name, in any order").fill("goethe");
  const sql = await readFile("examples/demo/mappings/weimar_to_bonn.sql", "utf8");
  context.after(() => demo.changeMapping("weimar_to_bonn", sql));
  const mappingDeleted = page
    .waitForResponse("**/v1/query")
    .then(() => demo.changeMapping("weimar_to_bonn"));
  await page.route("**/v1/query", async (route) => {
    if (route.request().postData()?.includes("COUNT")) await mappingDeleted;
    await route.continue();
  });
  await page.keyboard.press("Enter");
  await waitForText(page, /Complete answer.*8 rows/);
  assert.equal(await page.locator(".counts h2").innerText(), "8 letters");
});

test("the public page trims a name, and dims the answer once it is edited", async (context) => {
  const page = await browser.newPage();
  context.after(() => page.close());
  await page.goto(`${demo.getPeer("bonn").url}/public`);
  await page.getByLabel("Start of the name").fill("goethe ");
  await page.keyboard.press("Enter");
  await waitForText(page, /Complete answer.*8 rows/);
  await page.getByLabel("Start of the name").fill("schiller");
  await waitForText(page, "You have changed the query");
});

test("a trace explains an invalid stored value", async (context) => {
  await demo.executeSql(
    "jena",
    "INSERT INTO brief VALUES ('Undated', 'ca. 1800', 'Fichte', 'Jena')",
  );
  const page = await openBonn(context, { search: "Letters by name", param: "fichte" });
  await findButton(page, "Why this row?").click();
  await waitForText(page, "does not fit the column's type");
});

test("the snapshot list states its time, and can be refreshed", async (context) => {
  const page = await openBonn(context, { view: "snapshots" });
  await waitForText(page, /As of .*\d:\d\d/);
  await failNextRequest(page, "**/v1/snapshots");
  await findButton(page, "Refresh").click();
  await waitForText(page, "did not respond");
  assert.equal(await page.getByText("No archive publishes").count(), 0);
});

test("a reversed period is not blamed on the search", async (context) => {
  const page = await openBonn(context, {});
  await page.getByLabel("Saved search").selectOption("Letters of a period");
  await page.getByLabel("From year").fill("1800");
  await page.getByLabel("To year").fill("1790");
  await page.keyboard.press("Enter");
  await waitForText(page, "The period starts after its end");
});

test("a misspelled keyword gets each correction that fits", async (context) => {
  const sql = "SELECT title FROM document ORDER BY title DSC";
  await waitForText(await openBonn(context, { view: "sql", sql }), "did you mean ASC or DESC?");
});

test("LIMIT 0 is not blamed on the spelling", async (context) => {
  const page = await openBonn(context, { view: "sql", sql: "SELECT title FROM document LIMIT 0" });
  await waitForText(page, "LIMIT 0 allows no row");
  assert.equal(await page.getByText("Check the spelling").count(), 0);
});

test("an unknown column is selected", async (context) => {
  const sql = "SELECT title AS yaers FROM document WHERE title <> 'yaer' AND yaer = 1811";
  const page = await openBonn(context, { view: "sql", sql });
  await waitForText(page, "line 1:");
  await page.keyboard.type("year");
  assert.equal(await page.getByLabel("SQL query").inputValue(), sql.replace("yaer =", "year ="));
});

test("at 390 px, the selected year stays in view", async (context) => {
  const page = await openBonn(context, GOETHE_SEARCH);
  await page.setViewportSize({ width: 390, height: 700 });
  await findButton(page, "1822: 1 letter").click();
  await page.waitForFunction(() => {
    const bar = document.querySelector(".year-chart [aria-pressed=true]");
    const area = bar?.closest(".scroll-area");
    return bar && area && bar.getBoundingClientRect().right <= area.getBoundingClientRect().right;
  });
});

test("a repeated suspension and an exclusion name the suspension in force", async (context) => {
  const page = await openBonn(context, GOETHE_SEARCH);
  await findButton(page, "Weimar Court Papers").first().click();
  const { revisions } = await demo.requestJson("GET", "/v1/mappings/weimar_to_bonn/history");
  const version = await demo.suspendMapping("weimar_to_bonn", "first reason");
  context.after(() => demo.changeMapping("weimar_to_bonn", revisions[0].sql));
  await context.test("the form", async () => {
    await page.getByText("Suspend a mapping on these paths").click();
    await page.getByLabel("Wrong mapping").selectOption("weimar_to_bonn");
    await page.getByLabel("Reason").fill("second reason");
    await findButton(page, "Suspend").click();
    await waitForText(page, `already suspended in version ${version} by bonn (first reason)`);
  });
  await context.test("the exclusion", async () => {
    await page.reload();
    await page.getByText("Why archives are excluded").click();
    await waitForText(page, "Suspended: weimar_to_bonn");
  });
});

test("the counts name an archive that stopped after it sent its rows", async (context) => {
  const page = await openBonn(context, {});
  await page.getByLabel("Saved search").selectOption("Letters by name");
  await page.getByLabel("Name, in any order").fill("goethe");
  const peerKilled = page.waitForResponse("**/v1/query").then(() => demo.killPeer("vienna"));
  await page.route("**/v1/query", async (route) => {
    if (route.request().postData()?.includes("COUNT")) await peerKilled;
    await route.continue();
  });
  await page.keyboard.press("Enter");
  await waitForText(page, /Complete answer.*8 rows/);
  await waitForText(page, /counts are partial.*Vienna Music Autographs/);
});

test("Try again keeps the answer of an edited query dimmed", async (context) => {
  demo.killPeer("vienna");
  const page = await openBonn(context, { view: "sql", sql: TITLE_SQL, param: "1778" });
  await waitForText(page, "Partial answer");
  await page.getByLabel("Parameter 1").fill("1790");
  await findButton(page, "Try again").click();
  await waitForText(page, "On folk songs");
  await waitForText(page, "You have changed the query");
});

test("without voters, Health says that the mappings' states are unknown, and a query can use the last ones", async (context) => {
  /** @type {import("../../main/resources/console/health-view.js").NetworkStatus} */
  const { members } = await demo.requestJson("GET", "/v1/network/status");
  const running = members.filter(({ name }) => name !== "vienna");
  const owner = demo.getPeer(running.find(({ roles }) => !roles.includes("voter"))?.name ?? "");
  /** @type {import("../../main/resources/console/api.js").Network} */
  const { mappings } = await demo.requestJson("GET", "/v1/network");
  await demo.suspendMapping(
    mappings.find(({ target }) => target === owner.name)?.name ?? "",
    "wrong years",
  );
  const page = await openConsole(context, browser, owner.url, owner.admin_token);
  const options = {
    headers: { Authorization: `Bearer ${owner.admin_token}` },
    signal: AbortSignal.timeout(60_000),
  };
  const { tables } = await demo.requestJson("GET", `/v1/peers/${owner.name}`);
  while (!(await (await fetch(`${owner.url}/v1/status`, options)).text()).includes("wrong years"))
    await setTimeout(100);
  for (const { name, roles } of running) {
    if (roles.includes("voter")) demo.killPeer(name);
  }
  await followLink(page, "Health");
  await waitForText(page, "wrong years");
  await waitForText(page, "Other members' mappings may be broken or suspended");

  const [{ name: table }] = tables;
  await page.goto(
    `${owner.url}/#${new URLSearchParams({ view: "sql", sql: `SELECT * FROM ${table}` })}`,
  );
  await findButton(page, "Search with the last known mappings").click();
  await waitForText(page, / answer.*Changes after .* may be missing/);
});
