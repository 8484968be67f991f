/** Drives a headless browser from PATH, or the one that CHROMIUM or FIREFOX names. */
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import path from "node:path";
import { chromium, firefox } from "playwright-core";

/** @import { Browser, Page, Route } from "playwright-core" @import { TestContext } from "node:test" */

const TIMEOUT_MILLIS = 60_000;

/** @param {string} name */
function findProgram(name) {
  return (process.env.PATH ?? "")
    .split(path.delimiter)
    .map((directory) => path.join(directory, name))
    .find(existsSync);
}

/** Like findProgram, but with CI set a missing program fails the test. @param {string} name */
export function findOptionalProgram(name) {
  const programPath = findProgram(name);
  assert.ok(programPath || !process.env.CI, `${name} is not on PATH, and CI skips no test`);
  return programPath;
}

/** Drives an unpatched Firefox through WebDriver BiDi. Returns undefined if none is installed. */
export function launchFirefox() {
  const executablePath = process.env.FIREFOX ?? findOptionalProgram("firefox-esr");
  return executablePath ? firefox.launch({ executablePath, channel: "moz-firefox" }) : undefined;
}

/** @param {string[]} ignoreDefaultArgs the arguments of Playwright that Chromium must not get */
export function launchBrowser(ignoreDefaultArgs = []) {
  const executablePath = process.env.CHROMIUM ?? findProgram("chromium");
  assert.ok(
    executablePath,
    "chromium is not on PATH; install it, or set CHROMIUM to its executable",
  );
  return chromium.launch({
    executablePath,
    ignoreDefaultArgs,
    args: ["--disable-gpu", "--disable-quic"],
  });
}

/**
 * Opens `url` in a new profile and signs in by keyboard. The test fails on an uncaught error, a
 * violation of the content security policy, a request to another origin, or a token in a URL.
 * @param {TestContext} test @param {Browser} browser @param {string} url @param {string} token
 */
export async function openConsole(test, browser, url, token) {
  const profile = await browser.newContext({
    viewport: { width: 1200, height: 700 },
    locale: "en-GB",
  });
  const page = await profile.newPage();
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  /** @type {string[]} */
  const violations = [];
  page.on("pageerror", (error) => violations.push(error.message));
  page.on("console", (message) => {
    if (/Content Security Policy|Trusted/.test(message.text())) violations.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(url).origin) violations.push(request.url());
    if (`${request.url()} ${page.url()}`.includes(token)) violations.push("token in a URL");
  });
  test.after(async () => {
    await profile.close();
    assert.deepEqual(violations, []);
  });
  await signIn(page, url, token);
  return page;
}

/** @param {Page} page @param {string} url @param {string} token */
export async function signIn(page, url, token) {
  await page.goto(url);
  await page.getByLabel("Access token").waitFor();
  await page.keyboard.type(token);
  await page.keyboard.press("Enter");
}

/** @param {Page} page @param {string | RegExp} name */
export function findButton(page, name) {
  return page.getByRole("button", { name, exact: true });
}

/** @param {Page} page @param {string | RegExp} text */
export function waitForText(page, text) {
  return page.getByText(text).filter({ visible: true }).first().waitFor();
}

/** Returns one column of the current page of rows. @param {Page} page @param {number} index */
export function readColumn(page, index) {
  return page
    .locator(`.results:visible [data-label]:nth-child(${index + 1}) > :first-child`)
    .allTextContents();
}

/** @param {Page} page @param {"CSV" | "JSON"} format */
export async function downloadFile(page, format) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    findButton(page, `Download ${format}`).press("Enter"),
  ]);
  return {
    name: download.suggestedFilename(),
    text: await readFile(await download.path(), "utf8"),
  };
}

/** Saves a screenshot if SCREENSHOT_DIRECTORY is set. @param {Page} page @param {string} name */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  // In Firefox, a screenshot injects a style that violates the content security policy.
  if (directory && page.context().browser()?.browserType().name() === "chromium")
    await page.screenshot({ path: path.join(directory, `${name}.png`), fullPage: true });
}

/** @param {Page} page @param {string} name */
export function followLink(page, name) {
  return page.getByRole("link", { name, exact: true }).click();
}

/** @param {Page} page @param {string} label @param {string} expectedValue */
export async function waitForValue(page, label, expectedValue) {
  await page.waitForFunction(
    ([field, value]) => /** @type {HTMLInputElement} */ (field).value === value,
    [await page.getByLabel(label).elementHandle(), expectedValue],
  );
}

/**
 * Passes the next request that matches `pattern` to `handler`. Playwright's `times` would end the
 * interception, and so release a blocked request.
 * @param {Page} page @param {string} pattern @param {(route: Route) => unknown} handler
 */
function routeNextRequest(page, pattern, handler) {
  let requestCount = 0;
  return page.route(pattern, (route) => (requestCount++ === 0 ? handler(route) : route.continue()));
}

/** @param {Page} page @param {string} pattern */
export function failNextRequest(page, pattern) {
  return routeNextRequest(page, pattern, (route) => route.abort());
}

/**
 * Runs `sendRequest` and blocks its request. Returns a function that sends the request to the peer,
 * and the response to the page.
 * @param {Page} page @param {string} pattern @param {() => Promise<void>} sendRequest
 */
export async function blockRequest(page, pattern, sendRequest) {
  /** @type {Route} */
  const route = await new Promise((resolve, reject) => {
    routeNextRequest(page, pattern, resolve)
      .then(() => Promise.all([page.waitForRequest(pattern), sendRequest()]))
      .catch(reject);
  });
  return async () => route.fulfill({ response: await route.fetch() });
}
