/** The console against the demo's real peers. The tests share them, so the last one kills a peer. */
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import {
  downloadFile,
  findButton,
  findOptionalProgram,
  launchBrowser,
  openConsole,
  readColumn,
  saveScreenshot,
  waitForText,
} from "./browser.js";
import { DemoNetwork, runPeerquery } from "./demo-network.js";
import { importCsv } from "./spreadsheet.js";

/** @import { TestContext } from "node:test" */

const GOETHE_SEARCH = { search: "Letters by a person", param: "Goethe, Johann Wolfgang von" };
const PARTIAL_EXIT_STATUS = 3;
const demo = new DemoNetwork();
const browser = await launchBrowser();
/** A peer that repeats a request during a slow start adds a version, which changes nothing. */
let firstVersion = 0;
before(async () => {
  await demo.startPeers();
  const network = await demo.requestJson("GET", "/v1/network");
  firstVersion = network.version;
  assert.deepEqual(
    { ...network, version: 1 },
    await demo.requestJson("GET", "/v1/network?version=1"),
  );
});
after(() => Promise.all([browser.close(), demo.stopPeers()]));

/** @param {TestContext} context @param {Record<string, string>} fragment @param {"query_token" | "admin_token"} tokenField */
function openBonn(context, fragment, tokenField = "query_token") {
  const peer = demo.getPeer("bonn");
  return openConsole(
    context,
    browser,
    `${peer.url}/#${new URLSearchParams(fragment)}`,
    peer[tokenField],
  );
}

/** @param {string} format @param {string} sql @param {string} param @returns {Promise<string>} */
function downloadByCommand(format, sql, param) {
  const { url, query_token } = demo.getPeer("bonn");
  const options = [`--url=${url}`, `--token=${query_token}`, `--format=${format}`, "--provenance"];
  return runPeerquery("query", ...options, "--params", JSON.stringify([param]), sql).catch(
    (error) => (error.code === PARTIAL_EXIT_STATUS ? error.stdout : Promise.reject(error)),
  );
}

/** @param {string} csv */
function removeTime(csv) {
  return csv.replace(/"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ"/, "TIME");
}

test("the public page runs a saved search without a token", async (context) => {
  const page = await browser.newPage();
  context.after(() => page.close());
  await page.goto(/Public search: +(.+)/.exec(demo.output)?.[1] ?? "");
  await page.getByLabel("Start of the name").fill("goethe");
  assert.equal(await page.locator("form").count(), 2);
  await page.keyboard.press("Enter");
  await waitForText(page, /Complete answer.*8 rows/);
  assert.equal(await page.getByLabel("Start of the name").inputValue(), "goethe");
});

test("the demo's link leads to the search box, by keyboard", async (context) => {
  const [, url, tokenFile] = /Web console: +(.+)\nIts token: +cat (.+)/.exec(demo.output) ?? [];
  const token = (await readFile(tokenFile, "utf8")).trim();
  assert.ok(!demo.output.includes(token));
  const page = await openConsole(context, browser, url, token);
  await page.locator(".fields input:focus").waitFor();
  await page.keyboard.type("wolfgang göthe");
  await page.keyboard.press("Enter");
  await waitForText(
    page,
    new RegExp(`Complete answer.*8 rows.*8 archives.*version ${firstVersion}`),
  );
  assert.deepEqual(await page.locator("nav a").allTextContents(), [
    "Search",
    "SQL",
    "Tables",
    "Snapshots",
  ]);

  for (
    let count = 0;
    (await page.locator(":focus").textContent()) !== "Vienna Music Autographs";
    count++
  ) {
    assert.ok(count < 80, "Tab does not reach the source of the row from vienna");
    await page.keyboard.press("Tab");
  }
  await page.keyboard.press("Enter");
  await waitForText(page, "vienna → prague → dresden → leipzig → jena → weimar → bonn");
  assert.equal(await page.locator(".arrow.selected").count(), 6);

  await findButton(page, "year").press("Enter");
  await page.keyboard.press("Enter");
  assert.deepEqual((await readColumn(page, 4)).slice(0, 2), [
    "Prague Mineral Cabinet",
    "Bonn Letter Archive",
  ]);
  const { sha256 } = JSON.parse((await downloadFile(page, "JSON")).text);
  assert.ok((await downloadFile(page, "CSV")).text.includes(sha256), "the digests differ");

  await page.setViewportSize({ width: 380, height: 700 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 380);
  await saveScreenshot(page, "narrow");
  await page.reload();
  await waitForText(page, "On music for Egmont");
  await findButton(page, "Sign out").press("Enter");
  await page.getByLabel("Access token").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
});

test("another peer's token and malformed links get an explanation", async (context) => {
  const { url, query_token } = demo.getPeer("bonn");
  const page = await openConsole(
    context,
    browser,
    `${url}/#search=Absent`,
    demo.getPeer("jena").query_token,
  );
  await waitForText(page, "does not accept that token");
  await saveScreenshot(page, "sign-in");
  await page.getByLabel("Access token").fill(` ${query_token} `);
  await page.keyboard.press("Enter");
  await waitForText(page, 'the search "Absent", which this archive does not offer');
  await page.goto(`${url}/#search=All+authors&version=1x`);
  await waitForText(page, "expected an integer");
  await page.goto(`${url}/#search=Letters+of+a+period&param=1790&param=unknown`);
  await waitForText(page, "To year: 'unknown'");
  await saveScreenshot(page, "invalid-parameter");
});

test("the peer serves only the console's files without a token", async () => {
  const { url } = demo.getPeer("bonn");
  assert.match(
    (await fetch(url)).headers.get("Content-Security-Policy") ?? "",
    /^default-src 'none'.*trusted-types 'none'$/,
  );
  assert.equal((await fetch(`${url}/v1/searches`)).status, 401);
  for (const name of ["absent.js", "index.html", "..%2Fopenapi.yaml", "..%5Copenapi.yaml"]) {
    assert.equal((await fetch(`${url}/console/${name}`)).status, 404, name);
  }
});

test("the layout leads to the SQL editor, which marks the line of an error", async (context) => {
  const page = await openBonn(context, { view: "tables" });
  await waitForText(page, "local key, refers to document");
  await saveScreenshot(page, "tables");
  await page.getByRole("link", { name: "Show rows of document" }).press("Enter");
  await waitForText(page, "On folk songs");

  const editor = page.getByLabel("SQL query");
  await editor.fill("SELECT title -- which?\nFROM document\nWHERE yaer = ?");
  await page.getByLabel("Parameter 1").fill("1811");
  assert.equal(await page.getByLabel("Parameter 2").count(), 0);
  await editor.press("Control+Enter");
  await waitForText(page, /line 3: .*yaer/);
  assert.deepEqual(await readColumn(page, 0), []);
  await saveScreenshot(page, "sql-error");
  await page.keyboard.type("year");
  await page.keyboard.press("Control+Enter");
  await waitForText(page, "Complete answer");
  assert.deepEqual(await readColumn(page, 0), ["On music for Egmont"]);
});

test("stored text stays text, and 64-bit integers stay exact", async (context) => {
  const markup = '<img src=x onerror="document.title=1">';
  await demo.executeSql(
    "jena",
    `INSERT INTO brief (betreff, jahr) VALUES ('${markup}', 9007199254740993), ('=1+1', 9007199254740992),
     (' @Jäger', 9223372036854775807), (NULL, 9007199254740995), ('', 9007199254740997), ('-1', -9007199254740993)`,
  );
  const sql = "SELECT title, year FROM document WHERE year > ? OR year < 0 ORDER BY year";
  const param = "9007199254740991";
  const page = await openBonn(context, { view: "sql", sql, param });
  await waitForText(page, "Complete answer");
  assert.deepEqual(await readColumn(page, 0), ["-1", "=1+1", markup, "unknown", "", " @Jäger"]);
  assert.equal((await readColumn(page, 1))[2], "9007199254740993");
  assert.match((await downloadFile(page, "JSON")).text, /,9223372036854775807]/);

  const { text } = await downloadFile(page, "CSV");
  assert.match(
    text,
    /^\uFEFF"title".*"'=1\+1","9007199254740992","jena","Jena Faculty Records","complete"/s,
  );
  assert.equal(removeTime(text.slice(1)), removeTime(await downloadByCommand("csv", sql, param)));

  const skip = !findOptionalProgram("soffice") && "soffice is not on PATH";
  await context.test("LibreOffice Calc evaluates no cell of the download", { skip }, async () => {
    // The added line shows that the import evaluates formulas.
    const csv = `${text}=2+2\r\n`;
    for (const sheet of await Promise.all([importCsv(csv, ","), importCsv(csv, ";")])) {
      assert.deepEqual(sheet.match(/table:formula="[^"]*"/g), ['table:formula="of:=2+2"']);
      assert.match(sheet, /SELECT title, year FROM document.*@Jäger/s);
    }
  });
});

test("Why this row? shows the stored values and the path", async (context) => {
  const page = await openBonn(context, GOETHE_SEARCH, "admin_token");
  const row = page.getByRole("row").filter({ hasText: "On music for Egmont" }).first();
  await row.getByText("Why this row?").press("Enter");
  await waitForText(
    page,
    /Stored at Vienna Music Autographs, and translated by vienna_to_prague → .* → weimar_to_bonn/,
  );
  await waitForText(page, /As stored in vienna.*On music for Egmont/);
  assert.equal(await page.locator(".arrow.selected").count(), 6);
  assert.equal(await page.getByLabel("Wrong mapping").locator("option").count(), 6);
  await row.getByText("Why this row?").press("Enter");
  assert.equal(await page.locator(".trace").count(), 0);
});

test("an answer says when its LIMIT has cut off rows, and only then", async (context) => {
  const sql = "SELECT title FROM document LIMIT ?";
  const page = await openBonn(context, { view: "sql", sql, param: "3" });
  await waitForText(page, "ends at its LIMIT of 3 rows");
  const csv = (await downloadFile(page, "CSV")).text;
  assert.equal(csv.match(/,"true",/g)?.length, 3);
  assert.equal(removeTime(csv.slice(1)), removeTime(await downloadByCommand("csv", sql, "3")));
  const { rows } = JSON.parse(await downloadByCommand("json", sql, "300"));
  await page.getByLabel("Parameter 1").fill(String(rows.length));
  await page.keyboard.press("Enter");
  await waitForText(page, `Complete answer${rows.length} rows`);
  assert.equal(await page.getByText("ends at its LIMIT").count(), 0);
});

test("the health page lists the live voters and each member", async (context) => {
  const page = await openBonn(context, { view: "health" }, "admin_token");
  await waitForText(page, "5 of 5 voters");
  assert.equal(await page.getByRole("cell", { name: /seconds? ago/ }).count(), 8);
  await saveScreenshot(page, "health");
});

test("an administrator edits a mapping, and a link keeps its version", async (context) => {
  const page = await openBonn(context, GOETHE_SEARCH, "admin_token");
  await findButton(page, "Copy link").press("Enter");
  const link = await page.getByLabel("It contains no token").inputValue();
  assert.ok(!link.includes(demo.getPeer("bonn").admin_token));

  await page.getByRole("link", { name: "Mappings" }).press("Enter");
  await findButton(page, "weimar_to_bonn").press("Enter");
  const editor = page.getByLabel("Mapping SQL");
  const originalSql = await editor.inputValue();
  await editor.fill(originalSql.replace("l.subject", "l.subjekt"));
  await findButton(page, "Check").press("Enter");
  await waitForText(page, /line 2: .*subjekt/);
  assert.equal(await editor.getAttribute("aria-invalid"), "true");
  await editor.fill(originalSql.replace(";", " WHERE l.year < 1790;"));
  await findButton(page, "Check").press("Enter");
  await waitForText(page, "On folk songs");
  await waitForText(page, "Whose rows would reach bonn");
  await waitForText(page, "All columns");
  await saveScreenshot(page, "mapping-check");
  await findButton(page, "Save").press("Enter");
  await waitForText(page, `Saved in version ${firstVersion + 1}`);

  const reader = await openConsole(context, browser, link, demo.getPeer("bonn").query_token);
  await waitForText(reader, new RegExp(`8 rows.*version ${firstVersion}`));
  await findButton(reader, "Use the current mappings").press("Enter");
  await waitForText(reader, `Mappings version ${firstVersion + 1}`);
  assert.ok(!(await readColumn(reader, 3)).includes("Vienna Music Autographs"));

  const { url, admin_token } = demo.getPeer("bonn");
  await fetch(`${url}/v1/mappings/weimar_to_bonn`, {
    method: "DELETE",
    headers: { Authorization: `Bearer ${admin_token}` },
  });
  const withoutWeimar = await openBonn(context, GOETHE_SEARCH, "query_token");
  await waitForText(withoutWeimar, /[1-9] excluded/);
  await withoutWeimar.getByText("Why archives are excluded").press("Enter");
  await waitForText(withoutWeimar, /vienna.*: no mapping leads here/);
  await page.getByText(`Show version ${firstVersion}`).press("Enter");
  await findButton(page, "Copy to the editor").press("Enter");
  await findButton(page, "Save").press("Enter");
  await waitForText(page, `someone else deleted this mapping in version ${firstVersion + 2}`);
  assert.equal(await editor.inputValue(), originalSql);
  await saveScreenshot(page, "mapping-conflict");
  await findButton(page, `Replace version ${firstVersion + 2} with my text`).press("Enter");
  await waitForText(page, `Saved in version ${firstVersion + 3}`);
});

test("a draft cannot replace a mapping, and can be saved and deleted", async (context) => {
  const page = await openBonn(context, { view: "mappings" }, "admin_token");
  page.on("dialog", (dialog) => dialog.accept());
  await page.getByLabel("New mapping from").selectOption("weimar");
  await findButton(page, "Draft").press("Enter");
  await page
    .getByLabel("Mapping SQL")
    .fill("INSERT INTO bonn.document (title) SELECT subject FROM weimar.letter;");
  await findButton(page, "Save").press("Enter");
  await waitForText(page, "A mapping named weimar_to_bonn exists");
  await page.getByLabel("Mapping name").fill("weimar_titles");
  await findButton(page, "Save").press("Enter");
  await findButton(page, "weimar_titles").waitFor();
  await findButton(page, "Delete").press("Enter");
  await waitForText(page, "Deleted in version");
  await findButton(page, "weimar_titles").waitFor({ state: "detached" });
});

test("an administrator suspends a mapping on a row's path, and its owner sees that", async (context) => {
  const page = await openBonn(context, GOETHE_SEARCH, "admin_token");
  await findButton(page, "Weimar Court Papers").first().press("Enter");
  await page.getByText("Suspend a mapping on these paths").press("Enter");
  await page.getByLabel("Wrong mapping").selectOption("weimar_to_bonn");
  await page.getByLabel("Reason").fill("wrong <years>");
  await findButton(page, "Suspend").press("Enter");
  await waitForText(page, "weimar_to_bonn is suspended in version");

  const owner = await openBonn(context, { view: "mappings" }, "admin_token");
  await waitForText(owner, /weimar_to_bonn is suspended .by 'bonn'.*wrong <years>/);
  await findButton(owner, "weimar_to_bonn").press("Enter");
  await findButton(owner, "Save").press("Enter");
  await waitForText(owner, "Saved");
  await waitForText(await openBonn(context, GOETHE_SEARCH), /Complete answer.*8 rows/);
});

test("the pages of reach and losses name the mapping that loses a column", async (context) => {
  const page = await openBonn(context, { view: "reach" }, "admin_token");
  await page
    .getByRole("row", { name: /^document\.title/ })
    .locator("summary")
    .press("Enter");
  await waitForText(page, "weimar: letter.subject");
  await saveScreenshot(page, "reach");

  await page.getByRole("link", { name: "Losses" }).press("Enter");
  await waitForText(page, "No repair of a mapping was found");
  const sql = await readFile("examples/demo/mappings/weimar_to_bonn.sql", "utf8");
  context.after(() => demo.changeMapping("weimar_to_bonn", sql));
  await demo.changeMapping("weimar_to_bonn", sql.replace("l.year", "NULL"));
  await findButton(page, "Refresh").press("Enter");
  await waitForText(page, "copy weimar.letter.year to bonn.document.year");
  assert.match(
    await page.getByRole("row", { name: /^weimar_to_bonn/ }).innerText(),
    /^weimar_to_bonn\s+\d+ arrivals\s+\d+ archives/,
  );
  await saveScreenshot(page, "losses");

  const { url, admin_token } = demo.getPeer("weimar");
  const weimar = await openConsole(context, browser, `${url}/#view=reach`, admin_token);
  await waitForText(weimar, "weimar_to_bonn: no rule copies weimar.letter.year");
});

test("a partial answer says so in the page, the picture and the downloads", async (context) => {
  demo.killPeer("vienna");
  const page = await openBonn(context, GOETHE_SEARCH);
  await waitForText(
    page,
    /Partial answer.*7 rows.*1 of 8 archives.*Could not be contacted: Vienna Music Autographs/,
  );
  await findButton(page, "Vienna Music Autographs").press("Enter");
  await waitForText(page, "Vienna Music Autographs: could not be contacted");
  assert.deepEqual(await page.locator(".peer.unreached title").allTextContents(), ["vienna"]);
  await saveScreenshot(page, "partial");
  const csv = await downloadFile(page, "CSV");
  assert.match(csv.name, /^answer-partial-version-\d+\.csv$/);
  assert.equal(csv.text.match(/,"partial",/g)?.length, 7);
  assert.equal(JSON.parse((await downloadFile(page, "JSON")).text).status, "partial");

  const [sql, param] = ["SELECT title FROM document WHERE year = ?", "1"];
  const emptyPage = await openBonn(context, { view: "sql", sql, param });
  const emptyCsv = (await downloadFile(emptyPage, "CSV")).text.slice(1);
  assert.match(
    emptyCsv,
    /\n,"","","partial","\d+","\d+","false","vienna \(unreachable\)","SELECT.*","\[""1""]","bonn","20.*Z","bonn, .*, weimar","","[0-9a-f]{64}",\r\n$/,
  );
  assert.equal(removeTime(emptyCsv), removeTime(await downloadByCommand("csv", sql, param)));
  for (const json of [
    (await downloadFile(emptyPage, "JSON")).text,
    await downloadByCommand("json", sql, param),
  ]) {
    const { query, asking_peer, sha256 } = JSON.parse(json);
    assert.deepEqual([query, asking_peer], [{ sql, params: [param] }, "bonn"]);
    assert.equal(sha256, createHash("sha256").update('"title"\r\n').digest("hex"));
  }
});
