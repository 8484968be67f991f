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

test("a record has one line, which is traced and downloaded as its rows", async (context) => {
  const page = await openMember(context, "bonn");
  await searchText(page, '"the brain"');
  await waitForHeading(page, "1 record");
  assert.deepEqual(await readColumn(page, 2), ["Kant, <b>I.</b>; Sömmerring, Samuel"]);
  assert.equal((await downloadFile(page, "CSV")).text.match(/"On the brain"/g)?.length, 2);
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
  assert.deepEqual(await ids.locator("b").allTextContents(), ["2", "1"]);
  await ids.getByLabel("117").check();
  await page.locator('.choices input[value="Mieg"]').check();
  await findButton(page, "Show the records of the checked entries").click();
  await page.getByRole("heading", { name: /^3 records/ }).waitFor();
  assert.deepEqual((await readColumn(page, 0)).sort(), ["Essay", "Note", "Ode"]);
});
