/** The search box of the demo's members, in the console and on the public page. */
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  blockRequest,
  downloadFile,
  findButton,
  launchBrowser,
  openConsole,
  readColumn,
  saveScreenshot,
  waitForText,
} from "./browser.js";
import { DemoNetwork } from "./demo-network.js";

/** @import { Page } from "playwright-core" @import { TestContext } from "node:test" */

const demo = new DemoNetwork();
const browser = await launchBrowser();
before(async () => {
  await demo.startPeers();
  await demo.executeSql(
    "bonn",
    `INSERT INTO document VALUES (3, 'On the brain', 1796, NULL), (4, 'On Sömmerring', 1797, NULL);
     INSERT INTO creator VALUES (3, 'Sömmerring, Samuel'), (3, 'Kant, <b>I.</b>'), (4, 'Soemering, S.');`,
  );
});
after(() => Promise.all([browser.close(), demo.stopPeers()]));

/** @param {TestContext} context @param {string} name */
function openMember(context, name) {
  const { url, query_token } = demo.getPeer(name);
  return openConsole(context, browser, url, query_token);
}

/** @param {Page} page @param {string} text */
async function searchText(page, text) {
  await page.getByLabel("Names or words").fill(text);
  await page.keyboard.press("Enter");
}

/** @param {Page} page @param {string} name */
function waitForHeading(page, name) {
  return page.getByRole("heading", { name, exact: true }).waitFor();
}

test("a member without set-up searches, and narrows by kind, year and archive", async (context) => {
  const page = await openMember(context, "prague");
  await searchText(page, "bohemian OR poem -minerals");
  await waitForHeading(page, "2 records");
  assert.ok(await page.getByLabel("Saved search").isHidden());
  await saveScreenshot(page, "search-box");
  await findButton(page, "báseň: 1 record").click();
  await waitForHeading(page, "1 record of the kind “báseň”");
  assert.deepEqual(await readColumn(page, 1), ["A poem, not a letter"]);
  await findButton(page, "All kinds").click();
  await findButton(page, "1822: 1 record").click();
  await waitForHeading(page, "1 record of 1822");
  await page.locator(".archive-list .bar").click();
  await waitForText(page, /1 record of 1822 at /);
  assert.deepEqual(await readColumn(page, 1), ["On Bohemian minerals"]);
});

/** @param {Page} page */
async function pickSpelling(page) {
  await searchText(page, "soemmerring~");
  await waitForHeading(page, "2 records");
  assert.deepEqual(await readColumn(page, 1), ["On Sömmerring", "On the brain"]);
  assert.deepEqual(await page.locator(".choices bdi").allTextContents(), [
    "Soemering, S.",
    "Sömmerring, Samuel",
  ]);
  await page.getByLabel("Sömmerring, Samuel").check();
  await findButton(page, "Show the records of the checked entries").click();
  await waitForHeading(page, "1 record with “Sömmerring, Samuel”");
  assert.deepEqual(await readColumn(page, 1), ["On the brain"]);
  await page.reload();
  assert.ok(await page.getByLabel("Sömmerring, Samuel").isChecked());
  await findButton(page, "All matches").click();
  await waitForHeading(page, "2 records");
}

test("the console ranks near spellings, and the user picks one", async (context) => {
  await pickSpelling(await openMember(context, "bonn"));
});

test("the public page does the same, but only where peer.yaml opens it", async (context) => {
  const page = await browser.newPage();
  context.after(() => page.close());
  await page.goto(`${demo.getPeer("bonn").url}/public`);
  await pickSpelling(page);
  await saveScreenshot(page, "public-search-box");
  const { url } = demo.getPeer("prague");
  await page.goto(`${url}/public`);
  await waitForText(page, "no public searches");
  assert.equal((await fetch(`${url}/v1/public/search-box?query=rows&text=poem`)).status, 404);
});

test("a record has one line, which is downloaded as one and traced", async (context) => {
  const page = await openMember(context, "bonn");
  await searchText(page, '"the brain"');
  await waitForHeading(page, "1 record");
  assert.deepEqual(await readColumn(page, 2), ["Kant, <b>I.</b>; Sömmerring, Samuel"]);
  assert.equal((await downloadFile(page, "CSV")).text.match(/"On the brain"/g)?.length, 1);
  await findButton(page, "Why this row?").click();
  await page.locator(".trace table").first().waitFor();
});

test("the late queries of an earlier search do not replace a newer answer", async (context) => {
  const page = await openMember(context, "bonn");
  const release = await blockRequest(page, "**/v1/search-box?*", () => searchText(page, "goethe"));
  await searchText(page, "brain");
  await waitForHeading(page, "1 record");
  await Promise.all([page.waitForResponse("**/v1/search-box?text=goethe"), release()]);
  await downloadFile(page, "JSON");
  assert.deepEqual(await readColumn(page, 1), ["On the brain"]);
});

test("a record shows its place in its fonds, on the public page too", async (context) => {
  await demo.executeSql(
    "vienna",
    `CREATE TABLE unit (id INTEGER PRIMARY KEY, parent_id INTEGER, title TEXT);
     INSERT INTO unit VALUES (3, NULL, 'Scores'), (1, 3, 'Overtures'), (2, 1, 'Egmont');`,
  );
  await demo.extendSettings(
    "vienna",
    `views: {part: 'SELECT id, parent_id, title FROM unit'}
primary_keys: {part: id}
hierarchies: {part: parent_id}
search_box: {table: part, public: true}
`,
  );
  const publicPage = await browser.newPage();
  context.after(() => publicPage.close());
  await publicPage.goto(`${demo.getPeer("vienna").url}/public`);
  for (const page of [await openMember(context, "vienna"), publicPage]) {
    await searchText(page, "egmont");
    await findButton(page, "Where in its fonds?").click();
    await page.locator(".ancestors").waitFor();
    assert.deepEqual(await page.locator(".ancestors li").allTextContents(), [
      "Scores",
      "Overtures",
      "Egmont",
    ]);
    await saveScreenshot(page, "ancestors");
  }
});

test("the user picks an authority id and a spelling that has none", async (context) => {
  await demo.executeSql(
    "prague",
    `CREATE TABLE stored_letter (id INTEGER PRIMARY KEY, title TEXT, sender TEXT, sender_gnd TEXT);
     INSERT INTO stored_letter VALUES (1, 'Ode', 'Mieg, J. F.', '117'), (2, 'Essay', 'Mieg, Johann', '117'),
       (3, 'Sermon', 'Mieg, Johann', '129'), (4, 'Note', 'Mieg', NULL);`,
  );
  await demo.extendSettings(
    "prague",
    `views: {sent_letter: 'SELECT id, title, sender, sender_gnd FROM stored_letter'}
primary_keys: {sent_letter: id}
search_box: {table: sent_letter}
`,
  );
  const page = await openMember(context, "prague");
  await searchText(page, "mieg");
  await waitForHeading(page, "4 records");
  const ids = page.getByRole("group", { name: "Authority ids" });
  await ids.locator("b:empty").first().waitFor({ state: "detached" });
  assert.deepEqual(await ids.locator("b").allTextContents(), ["2", "1"]);
  await ids.getByLabel("117").check();
  await page.locator('.choices input[value="Mieg"]').check();
  await findButton(page, "Show the records of the checked entries").click();
  await page.getByRole("heading", { name: /^3 records/ }).waitFor();
  assert.deepEqual((await readColumn(page, 0)).sort(), ["Essay", "Note", "Ode"]);
});

/** Gives marbach the tables `unit` and `record`, which have equal columns. */
async function addRecordTables() {
  const tables = ["unit", "record"].map(
    (name) =>
      `CREATE TABLE stored_${name} (id INTEGER PRIMARY KEY, title TEXT, date TEXT, kind TEXT);
       CREATE TABLE stored_${name}_agent (${name}_id INTEGER, surname TEXT, forename TEXT, gnd TEXT);`,
  );
  await demo.executeSql(
    "marbach",
    `${tables.join("")}
     INSERT INTO stored_unit VALUES (1, 'Reise', '1979/1983', 'letter'), (2, 'Garten', '1980', NULL), (3, 'Ode', NULL, NULL);
     INSERT INTO stored_unit_agent VALUES (1, 'Forster', 'Georg', '7'), (1, 'Huber', 'Therese', NULL),
       (2, 'Forster', 'Georg', '7'), (2, 'Heyne', NULL, NULL), (3, 'Vorster', 'G.', '7');
     INSERT INTO stored_record VALUES (1, 'Forster lesen', '1990', 'letter');
     WITH RECURSIVE n(id) AS (SELECT 100 UNION ALL SELECT id + 1 FROM n WHERE id < 399)
     INSERT INTO stored_unit SELECT id, 'Akte', NULL, NULL FROM n;
     INSERT INTO stored_unit_agent SELECT id, 'Kant', 'I.', NULL FROM stored_unit WHERE id >= 100
       UNION ALL SELECT id, 'Herder', 'J.', NULL FROM stored_unit WHERE id >= 100;`,
  );
  const views = ["unit", "unit_agent", "record", "record_agent"].map(
    (name) => `${name}: 'SELECT * FROM stored_${name}'`,
  );
  await demo.extendSettings(
    "marbach",
    `views: {${views.join(", ")}}
primary_keys: {unit: id, record: id}
local: [unit.id, record.id, unit_agent.unit_id, record_agent.record_id]
types: {unit.date: period, record.date: period}
defaults: {unit.kind: letter, record.kind: letter}
`,
  );
}

test("words, exclusions, counts and downloads apply to whole records", async (context) => {
  await addRecordTables();
  const page = await openMember(context, "marbach");
  /** @param {string} text @param {string} heading */
  async function searchTitles(text, heading) {
    await searchText(page, text);
    await waitForHeading(page, heading);
    return (await readColumn(page, 1)).sort();
  }
  assert.deepEqual(await searchTitles("forster", "3 records"), [
    "Forster lesen",
    "Garten",
    "Reise",
  ]);
  await waitForText(page, /Searched in .*unit_agent\.surname/);
  await page.locator('.choices label:has([value="7"]) b', { hasText: "3" }).waitFor();
  await findButton(page, "letter: 2 records").click();
  await waitForHeading(page, "2 records of the kind “letter”");

  assert.deepEqual(await searchTitles("forster huber", "1 record"), ["Reise"]);
  assert.deepEqual(await readColumn(page, 0), ["1979/1983"]);
  await findButton(page, "1979: 1 record").click();
  await waitForHeading(page, "1 record of 1979");

  assert.deepEqual(await searchTitles("forster -huber", "2 records"), ["Forster lesen", "Garten"]);
  await page.getByLabel(/^Forster, Georg\s*1$/).check();
  await findButton(page, "Show the records of the checked entries").click();
  await waitForHeading(page, "1 record with “Forster, Georg”");
  assert.deepEqual(await readColumn(page, 2), ["Forster; Heyne"]);

  await searchTitles("heyne", "1 record");
  await page.getByLabel(/^Heyne\s*1$/).waitFor();

  await searchTitles("kant", "300 records");
  await findButton(page, "List all records").click();
  await waitForText(page, "Rows 1 to 25 of 300");
  assert.equal((await downloadFile(page, "CSV")).text.match(/"Herder; Kant"/g)?.length, 300);
});
