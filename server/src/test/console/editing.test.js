/** Typed text, stale results, errors, counts and paging, against the demo in Chromium and in Firefox. */
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  findButton,
  followLink,
  launchBrowser,
  launchFirefox,
  openConsole,
  readColumn,
  saveScreenshot,
  waitForText,
  waitForValue,
} from "./browser.js";
import { DemoNetwork } from "./demo-network.js";

/** @import { Page } from "playwright-core" */

const TITLE_SQL = "SELECT title FROM document WHERE year = ?";
const MAPPING_SQL = "INSERT INTO bonn.document (title) SELECT betreff FROM ONLY jena.brief;";
const demo = new DemoNetwork();
const browsers = { chromium: await launchBrowser(), firefox: await launchFirefox() };
before(() => demo.startPeers());
after(() => Promise.all([browsers.chromium.close(), browsers.firefox?.close(), demo.stopPeers()]));

for (const [browserName, browser] of Object.entries(browsers)) {
  /**
   * @param {string} title @param {Record<string, string>} fragment
   * @param {(page: Page) => Promise<void>} run
   */
  const testPage = (title, fragment, run) =>
    test(`${browserName}: ${title}`, async (context) => {
      if (browser === undefined) return context.skip("firefox-esr is not on PATH");
      const { url, admin_token } = demo.getPeer("bonn");
      const pageUrl = `${url}/#${new URLSearchParams(fragment)}`;
      const page = await openConsole(context, browser, pageUrl, admin_token);
      page.on("dialog", (dialog) => dialog.accept().catch(() => {}));
      await findButton(page, "Sign out").waitFor();
      await run(page);
    });

  /** Saves a mapping and opens it in the editor. @param {Page} page @param {string} purpose */
  const openMapping = async (page, purpose) => {
    const name = `${browserName}_${purpose}`;
    await demo.changeMapping(name, MAPPING_SQL);
    await followLink(page, "Mappings");
    await findButton(page, name).click();
    return { name, editor: page.getByLabel("Mapping SQL") };
  };

  const titleQuery = { view: "sql", sql: TITLE_SQL, param: "1811" };

  testPage("typed SQL survives a reload, Back and Show rows", titleQuery, async (page) => {
    const typedSql = "SELECT name FROM creator -- unfinished";
    await waitForText(page, "On music for Egmont");
    await page.getByLabel("SQL query").fill(typedSql);
    await page.reload();
    await waitForValue(page, "SQL query", typedSql);
    await followLink(page, "Tables");
    await page.evaluate(() => history.back());
    await waitForText(page, "You have changed the query");
    await waitForValue(page, "SQL query", typedSql);
    await followLink(page, "Tables");
    await followLink(page, "Show rows of document");
    await waitForText(page, "On folk songs");
    await saveScreenshot(page, "sql-draft");
    await followLink(page, typedSql);
    await waitForValue(page, "SQL query", typedSql);
  });

  testPage("the tabs keep the query in the URL", titleQuery, async (page) => {
    const sqlUrl = page.url();
    await followLink(page, "Search");
    await page.getByLabel("Saved search").selectOption("Letters by a person");
    await page.getByLabel("Name, as in").fill("Schiller, Friedrich");
    await findButton(page, "Search").click();
    await waitForText(page, "On a new play");
    await followLink(page, "SQL");
    assert.equal(await page.evaluate(() => location.href), sqlUrl);
    await followLink(page, "Search");
    await followLink(page, "Search");
    assert.match(await page.evaluate(() => location.href), /param=Schiller/);
  });

  testPage("choosing another saved search keeps the name", {}, async (page) => {
    const selector = page.getByLabel("Saved search");
    await selector.selectOption("Letters by a person");
    await page.getByLabel("Name, as in").fill("Goethe");
    await selector.selectOption("Letters by the start of a name");
    await waitForValue(page, "Start of the name", "Goethe");
    await selector.selectOption("Letters of a period");
    await waitForValue(page, "From year", "");
    await selector.selectOption("Letters by a person");
    await waitForValue(page, "Name, as in", "Goethe");
  });

  testPage(
    "Ctrl+Enter runs from a parameter, whose error keeps the focus",
    titleQuery,
    async (page) => {
      const field = page.getByLabel("Parameter 1");
      await waitForText(page, "On music for Egmont");
      await field.fill("1799");
      await waitForText(page, "You have changed the query");
      await field.press("Control+Enter");
      await waitForText(page, "On a new play");
      assert.ok(await page.getByText("You have changed the query").last().isHidden());
      await field.fill("circa 1800");
      await findButton(page, "Run").click();
      await waitForText(page, "Parameter 1: 'circa 1800'");
      assert.equal(await page.locator(":focus").inputValue(), "circa 1800");
    },
  );

  testPage("a syntax error selects the word at fault", { view: "sql" }, async (page) => {
    await page
      .getByLabel("SQL query")
      .fill("SELECT name\nFROM creator WHER name ILIKE '%'||?||'%'");
    await page.getByLabel("Parameter 1").fill("friedrich");
    await findButton(page, "Run").click();
    await waitForText(page, "'WHER' (column 14); did you mean WHERE?");
    await page.keyboard.type("WHERE");
    await page.keyboard.press("Control+Enter");
    await waitForText(page, "Schiller, Friedrich");
  });

  testPage("errors name no header and no request field", {}, async (page) => {
    const searches = [{ title: "No labels", sql: TITLE_SQL, parameters: [] }];
    await page.route("**/v1/searches", (route) => route.fulfill({ json: { searches } }));
    await page.reload();
    await page.getByLabel("Saved search").selectOption("No labels");
    await page.getByLabel("Parameter 1").fill("1811");
    await findButton(page, "Search").click();
    await waitForText(page, "On music for Egmont");
    const refusal = await fetch(`${demo.getPeer("bonn").url}/v1/searches`);
    const json = await refusal.json();
    await page.route("**/v1/query", (route) => route.fulfill({ status: refusal.status, json }));
    await findButton(page, "Search").click();
    await waitForText(page, "no longer accepts your token");
  });

  testPage(
    "replacing another's edit takes its own button, after a reload too",
    {},
    async (page) => {
      const { name, editor } = await openMapping(page, "conflict");
      await editor.fill(`${MAPPING_SQL} -- second`);
      const version = await demo.changeMapping(name, `${MAPPING_SQL} -- first`);
      for (const reloads of [false, false, true]) {
        if (reloads) await page.reload();
        await Promise.all([
          page.waitForResponse((response) => response.status() === 412),
          findButton(page, "Save").press("Enter"),
        ]);
        await waitForText(page, `someone else changed this mapping in version ${version}`);
      }
      assert.equal(await editor.inputValue(), `${MAPPING_SQL} -- second`);
      await waitForText(page, "-- first");
      await saveScreenshot(page, "mapping-replace");
      await findButton(page, `Replace version ${version} with my text`).click();
      await waitForText(page, `Saved in version ${version + 1}`);
    },
  );

  testPage("Save waits for Check, and an edit withdraws their verdicts", {}, async (page) => {
    const { editor } = await openMapping(page, "stale");
    await findButton(page, "Check").click();
    await waitForText(page, "can be saved");
    await editor.fill(`${MAPPING_SQL} -- edited`);
    await page.getByText("can be saved").waitFor({ state: "hidden" });
    // Both clicks occur in one task, so the check cannot have finished.
    await page.getByRole("button", { name: /^(Check|Save)$/ }).evaluateAll((buttons) => {
      for (const button of buttons) /** @type {HTMLElement} */ (button).click();
    });
    await waitForText(page, "Saved in version");
    await editor.fill(MAPPING_SQL);
    await page.getByText("Saved in version").waitFor({ state: "hidden" });
    await waitForText(page, "The text has changed");
  });

  testPage(
    "a deleted mapping's history opens, and a broken mapping is marked",
    {},
    async (page) => {
      const name = `${browserName}_deleted`;
      const version = await demo.changeMapping(name, MAPPING_SQL);
      await demo.changeMapping(name);
      const mapping_problems = [{ mapping: "weimar_to_bonn", state: "broken", detail: "line 2" }];
      await page.route("**/v1/status", (route) => route.fulfill({ json: { mapping_problems } }));
      await followLink(page, "Mappings");
      await page
        .getByRole("listitem")
        .filter({ hasText: /weimar_to_bonn.*broken/ })
        .waitFor();
      await page.getByText("Deleted mappings").click();
      await findButton(page, name).click();
      await page.getByText(`Show version ${version}`).click();
      await findButton(page, "Copy to the editor").click();
      await findButton(page, "Save").click();
      await waitForText(page, `Saved in version ${version + 2}`);
    },
  );

  testPage("a name's counts narrow its letters by year and by archive", {}, async (page) => {
    /** @param {string} name */
    const waitForHeading = (name) => page.getByRole("heading", { name, exact: true }).waitFor();
    await page.getByLabel("Saved search").selectOption("Letters by name");
    await page.getByLabel("Name, in any order").fill("wolfgang goethe");
    await page.keyboard.press("Enter");
    await waitForHeading("8 letters");
    const recordLink = page.getByRole("link", { name: "bonn/document/1" });
    assert.equal(await recordLink.getAttribute("href"), "https://bonn.example.org/letters/1");
    await page.getByRole("row").filter({ hasText: "dresden/" }).getByText("Why this row?").click();
    await waitForText(page, "As stored in dresden.correspondence");
    await page.evaluate(() => scrollTo(0, 0));
    await saveScreenshot(page, "console");
    await page.setViewportSize({ width: 390, height: 700 });
    assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= 390);
    await saveScreenshot(page, "counts-narrow");
    await findButton(page, "1811: 1 letter").click();
    await waitForHeading("1 letter of 1811");
    assert.deepEqual(await readColumn(page, 1), ["On music for Egmont"]);
    await findButton(page, "All years").click();
    await findButton(page, "Bonn Letter Archive: 1 letter").click();
    await waitForHeading("1 letter at Bonn Letter Archive");
    await page.reload();
    await waitForHeading("1 letter at Bonn Letter Archive");
    assert.deepEqual(await readColumn(page, 1), ["On a visit to the Rhine"]);
  });

  const pairQuery = {
    view: "sql",
    sql: "SELECT a.title, a.institution, b.title, b.institution FROM document a, document b",
  };
  testPage("at 390 px, Next shows the first row with its source", pairQuery, async (page) => {
    await page.setViewportSize({ width: 390, height: 700 });
    await findButton(page, "Next").click();
    await waitForText(page, "Rows 26 to 50");
    const bounds = await page.locator(".results td[data-label=Source]").first().boundingBox();
    assert.ok(bounds && bounds.y >= 0 && bounds.y < 700 && bounds.x + bounds.width <= 390);
    assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= 390);
  });
}
