/**
 * Times one action of the web console for time-features, and prints the milliseconds of each run.
 * Usage: time-console.js RUN_COUNT table|json|csv|draft|check|save SQL_OR_NAME
 */
import { findButton, launchBrowser, signIn } from "../server/src/test/console/browser.js";

/** @import { Page } from "playwright-core" */

/**
 * Returns the time from a click to the first frame that shows `selector`.
 * @param {Page} page @param {string} buttonName @param {string} selector
 */
function timeClick(page, buttonName, selector) {
  return findButton(page, buttonName).evaluate(async (button, selector) => {
    const startMillis = performance.now();
    /** @type {HTMLElement} */ (button).click();
    while (!document.querySelector(selector)) {
      const failure = document.querySelector(".message.error, .banner.partial");
      if (failure) throw new Error(failure.textContent);
      await new Promise(requestAnimationFrame);
    }
    await new Promise((resolve) => setTimeout(resolve));
    return performance.now() - startMillis;
  }, selector);
}

/** @param {Page} page @param {string} name */
function openView(page, name) {
  return page.getByRole("link", { name, exact: true }).click();
}

/** @param {Page} page @param {string} sql */
async function timeQuery(page, sql) {
  await openView(page, "SQL");
  await page.getByLabel("SQL query").fill(sql);
  return timeClick(page, "Run", ".banner.complete");
}

/** @param {Page} page @param {string} sql @param {string} format */
async function timeDownload(page, sql, format) {
  const queryMillis = await timeQuery(page, sql);
  const button = await findButton(page, `Download ${format}`).elementHandle();
  const startMillis = performance.now();
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    button?.dispatchEvent("click"),
  ]);
  await download.path();
  return queryMillis + performance.now() - startMillis;
}

/** @param {Page} page @param {string} source */
async function timeDraft(page, source) {
  await openView(page, "Mappings");
  await page.getByLabel("New mapping from").selectOption(source);
  return timeClick(page, "Draft", ".mappings textarea");
}

/** @param {Page} page @param {string} mappingName @param {string} buttonName */
async function timeEdit(page, mappingName, buttonName) {
  await openView(page, "Mappings");
  await findButton(page, mappingName).click();
  const editor = page.getByLabel("Mapping SQL");
  await editor.fill(`${await editor.inputValue()}\n-- edit`);
  return timeClick(page, buttonName, ".message.success");
}

/** @type {Record<string, (page: Page, argument: string) => Promise<number>>} */
const ACTIONS = {
  table: timeQuery,
  json: (page, sql) => timeDownload(page, sql, "JSON"),
  csv: (page, sql) => timeDownload(page, sql, "CSV"),
  draft: timeDraft,
  check: (page, name) => timeEdit(page, name, "Check"),
  save: (page, name) => timeEdit(page, name, "Save"),
};

const [runCount, action, argument] = process.argv.slice(2);
const browser = await launchBrowser();
try {
  const page = await browser.newPage();
  await signIn(page, process.env.PEERQUERY_URL ?? "", process.env.PEERQUERY_TOKEN ?? "");
  for (let run = 0; run <= Number(runCount); run++) {
    const millis = await ACTIONS[action](page, argument);
    if (run > 0) console.log(Math.round(millis).toString());
    await page.goto(process.env.PEERQUERY_URL ?? "");
  }
} finally {
  await browser.close();
}
