/**
 * Times one action of the web console for time-features, and prints the milliseconds of each run.
 * Usage: time-console.js RUN_COUNT table|json|csv|draft|check|save SQL_OR_NAME
 */
import { findButton, launchBrowser, signIn } from "../server/src/test/console/browser.js";
import { openView, timeClick, timeDownload, timeQuery } from "./console-actions.js";

/** @import { Page } from "playwright-core" */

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
