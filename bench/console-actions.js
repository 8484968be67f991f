/** Times actions in the web console, for time-console.js and time-research.js. */
import { findButton } from "../server/src/test/console/browser.js";

/** @import { Page } from "playwright-core" */

/**
 * Returns the time from a click to the first frame that shows `selector`.
 * @param {Page} page @param {string | RegExp} buttonName @param {string} selector
 */
export function timeClick(page, buttonName, selector) {
  return findButton(page, buttonName)
    .first()
    .evaluate(async (button, selector) => {
      const startMillis = performance.now();
      /** @type {HTMLElement} */ (button).click();
      // The previous answer stays until the page has handled the click.
      await new Promise(requestAnimationFrame);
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
export function openView(page, name) {
  return page.getByRole("link", { name, exact: true }).click();
}

/** @param {Page} page @param {string} sql */
export async function timeQuery(page, sql) {
  await openView(page, "SQL");
  await page.getByLabel("SQL query").fill(sql);
  return timeClick(page, "Run", ".banner.complete");
}

/** @param {Page} page @param {string} sql @param {string} format */
export async function timeDownload(page, sql, format) {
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
