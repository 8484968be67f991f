/** The mapping editor against the demo: signing out, concurrent changes, and failed or late responses. */
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  blockRequest,
  failNextRequest,
  findButton,
  followLink,
  launchBrowser,
  launchFirefox,
  openConsole,
  signIn,
  waitForText,
  waitForValue,
} from "./browser.js";
import { DemoNetwork } from "./demo-network.js";

const MAPPING_SQL = "INSERT INTO bonn.document (title) SELECT betreff FROM ONLY jena.brief;";
const EDITED_SQL = `${MAPPING_SQL} -- edited`;
const demo = new DemoNetwork();
const browsers = { chromium: await launchBrowser(), firefox: await launchFirefox() };
before(() => demo.startPeers());
after(() => Promise.all([browsers.chromium.close(), browsers.firefox?.close(), demo.stopPeers()]));

/**
 * Saves the mapping `name`, opens it and types EDITED_SQL. The page accepts all dialogs.
 * @param {import("node:test").TestContext} context @param {string} name
 */
async function editMapping(context, name, browser = browsers.chromium) {
  const version = await demo.changeMapping(name, MAPPING_SQL);
  const { url, admin_token } = demo.getPeer("bonn");
  const page = await openConsole(context, browser, `${url}/#view=mappings`, admin_token);
  page.on("dialog", (dialog) => dialog.accept().catch(() => {}));
  await findButton(page, name).click();
  const editor = page.getByLabel("Mapping SQL");
  await editor.fill(EDITED_SQL);
  return { page, editor, version };
}

/** @param {import("playwright-core").Page} page @param {string} source */
async function openDraft(page, source) {
  await page.getByLabel("New mapping from").selectOption(source);
  await findButton(page, "Draft").click();
  await page.locator(".mappings input:read-write").waitFor();
}

/** Chooses Stay in each leave prompt. @param {import("playwright-core").Page} page */
function dismissDialogs(page) {
  page.removeAllListeners("dialog");
  page.on("dialog", (dialog) => dialog.dismiss().catch(() => {}));
}

for (const [browserName, browser] of Object.entries(browsers)) {
  for (const tabName of ["same", "other"]) {
    test(`${browserName}: unsaved text does not stop a sign-out in the ${tabName} tab`, async (context) => {
      if (browser === undefined) return context.skip("firefox-esr is not on PATH");
      const { page } = await editMapping(context, `${browserName}_${tabName}`, browser);
      dismissDialogs(page);
      const { url, admin_token } = demo.getPeer("bonn");
      const signOutPage = tabName === "same" ? page : await page.context().newPage();
      if (signOutPage !== page) await signIn(signOutPage, url, admin_token);
      await findButton(signOutPage, "Sign out").click();
      await page.getByLabel("Access token").waitFor();
      assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
    });
  }
}

test("a page from the back-forward cache ends after a sign-out in its tab", async (context) => {
  const browser = await launchBrowser(["--disable-back-forward-cache"]);
  context.after(() => browser.close());
  const { url, admin_token } = demo.getPeer("bonn");
  const page = await (await browser.newContext()).newPage();
  // Chromium caches no page that has received a response with no-store. Other browsers can.
  await page.route("**", async (route) => {
    const response = await route.fetch();
    const headers = { ...response.headers(), "cache-control": "no-cache" };
    await route.fulfill({ response, headers });
  });
  await signIn(page, url, admin_token);
  await findButton(page, "Sign out").waitFor();
  // Playwright cannot inspect a restored page, so the page records its own state.
  await page.evaluate(() =>
    addEventListener("pageshow", (event) => {
      if (event.persisted) localStorage.setItem("restored", document.body.textContent);
    }),
  );
  await page.goto(`${url}/?second`);
  await findButton(page, "Sign out").click();
  await page.getByLabel("Access token").waitFor();
  const observer = await page.context().newPage();
  await observer.goto(url);
  await page.evaluate(() => history.back());
  const text = await observer.waitForFunction(() => localStorage.getItem("restored"));
  assert.match((await text.jsonValue()) ?? "", /^You have signed out/);
  // The restored page reloads, and a route that is running when the browser closes would throw.
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("signing out ends the requests of a page whose reload is cancelled", async (context) => {
  const { page } = await editMapping(context, "not_reloaded");
  await blockRequest(page, "**/check", () => findButton(page, "Check").click());
  await findButton(page, "Save").click();
  dismissDialogs(page);
  await page.evaluate(() => addEventListener("beforeunload", (event) => event.preventDefault()));
  await findButton(page, "Sign out").dispatchEvent("click");
  await waitForText(page, "You have signed out");
  assert.equal(await findButton(page, "Save").count(), 0);
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
  const { revisions } = await demo.requestJson("GET", "/v1/mappings/not_reloaded/history");
  assert.equal(revisions.length, 1);
});

test("a conflict names a suspension, and refreshes the list", async (context) => {
  const { page } = await editMapping(context, "disputed");
  const version = await demo.suspendMapping("disputed", "wrong titles");
  await findButton(page, "Save").click();
  await waitForText(page, /Nothing was changed, because bonn suspended .*wrong titles/);
  await findButton(
    page,
    `Replace version ${version} with my text, and end the suspension`,
  ).waitFor();
  await demo.changeMapping("disputed");
  await findButton(page, "Save").click();
  await findButton(page, "disputed").waitFor({ state: "hidden" });
});

test("a conflict names the user's own Save whose response was lost", async (context) => {
  const { page, editor } = await editMapping(context, "lost_response");
  await failNextRequest(page, "**/v1/mappings/lost_response");
  await findButton(page, "Save").click();
  await waitForText(page, "did not respond");
  const version = await demo.changeMapping("lost_response", EDITED_SQL);
  await editor.fill(`${EDITED_SQL} again`);
  await findButton(page, "Save").click();
  await waitForText(page, `your earlier Save took effect in version ${version}`);
});

test("a draft whose name was taken can get another", async (context) => {
  const { page, editor } = await editMapping(context, "before_rename");
  await openDraft(page, "jena");
  await editor.fill(EDITED_SQL);
  await page.getByLabel("Mapping name").fill("taken");
  await demo.changeMapping("taken", MAPPING_SQL);
  await findButton(page, "Save").click();
  await findButton(page, "Use another name").click();
  await page.getByLabel("Mapping name").fill("renamed");
  await findButton(page, "Save").click();
  await findButton(page, "renamed").waitFor();
});

test("a Save removes the list's error of an earlier outage", async (context) => {
  const { page } = await editMapping(context, "after_outage");
  await followLink(page, "Search");
  await failNextRequest(page, "**/v1/network");
  await followLink(page, "Mappings");
  await waitForText(page, "did not respond");
  await findButton(page, "Save").click();
  await page.getByText("did not respond").waitFor({ state: "hidden" });
});

test("a closed editor's late check leaves the stored text alone", async (context) => {
  const { page, editor } = await editMapping(context, "closed");
  const finishCheck = await blockRequest(page, "**/check", () => findButton(page, "Check").click());
  await openDraft(page, "jena");
  await editor.fill("-- new text");
  await finishCheck();
  await page.reload();
  await waitForValue(page, "Mapping SQL", "-- new text");
});

test("unsaved text survives a reload whose history request fails", async (context) => {
  const { page } = await editMapping(context, "reloaded");
  await failNextRequest(page, "**/history");
  await page.reload();
  await waitForText(page, "did not respond");
  await waitForValue(page, "Mapping SQL", EDITED_SQL);
});

test("closing asks about unsaved text after a reload in another view", async (context) => {
  const { page } = await editMapping(context, "hidden");
  await followLink(page, "Health");
  await page.reload();
  await findButton(page, "Refresh").click();
  const [dialog] = await Promise.all([
    page.waitForEvent("dialog"),
    page.close({ runBeforeUnload: true }),
  ]);
  assert.equal(dialog.type(), "beforeunload");
});

test("a late error of Check selects nothing in newer text", async (context) => {
  const { page, editor } = await editMapping(context, "late_error");
  const sql = MAPPING_SQL.replace(";", " b WHER jahr = 1;");
  await editor.fill(sql);
  const finishCheck = await blockRequest(page, "**/check", () => findButton(page, "Check").click());
  await editor.fill(`${sql} -- a`);
  await finishCheck();
  await waitForText(page, "syntax error");
  await page.keyboard.type("b");
  assert.equal(await editor.inputValue(), `${sql} -- ab`);
});

test("discarding cancels a queued Save", async (context) => {
  const { page } = await editMapping(context, "queued");
  const finishCheck = await blockRequest(page, "**/check", () => findButton(page, "Check").click());
  await findButton(page, "Save").click();
  await openDraft(page, "jena");
  await finishCheck();
  await waitForText(page, "queued: The change was cancelled");
  assert.equal((await demo.requestJson("GET", "/v1/mappings/queued/history")).revisions.length, 1);
});

for (const [name, sql, expectedText] of [
  ["accepted", EDITED_SQL, "Saved in version"],
  ["refused", MAPPING_SQL.replace("betreff", "absent"), "line 1: .*'absent'"],
]) {
  test(`a Save that is ${name} after its editor closed is reported`, async (context) => {
    const { page, editor } = await editMapping(context, name);
    await editor.fill(sql);
    const finishSave = await blockRequest(page, `**/${name}`, () =>
      findButton(page, "Save").click(),
    );
    await openDraft(page, "jena");
    await finishSave();
    await waitForText(page, new RegExp(`${name}: .*${expectedText}`));
  });
}

test("a mapping that is reopened during its Save is marked as outdated", async (context) => {
  const { page } = await editMapping(context, "reopened");
  const finishSave = await blockRequest(page, "**/reopened", () =>
    findButton(page, "Save").click(),
  );
  await findButton(page, "reopened").click();
  await page.getByText("Working…").waitFor({ state: "detached" });
  await finishSave();
  await waitForText(page, "reopened: Saved in version");
  await waitForText(page, "This is not the current state");
});

test("a draft is saved twice although its history request fails", async (context) => {
  const { page, editor } = await editMapping(context, "before_draft");
  await openDraft(page, "jena");
  await editor.fill(MAPPING_SQL);
  await failNextRequest(page, "**/history");
  await findButton(page, "Save").click();
  await waitForText(page, "did not respond");
  await editor.fill(EDITED_SQL);
  await findButton(page, "Save").click();
  await waitForText(page, "Saved in version");
  const { revisions } = await demo.requestJson("GET", "/v1/mappings/jena_to_bonn/history");
  assert.equal(revisions[1].sql, EDITED_SQL);
});

test("returning to the editor shows that the mapping has changed", async (context) => {
  const { page } = await editMapping(context, "outdated");
  await findButton(page, "Save").click();
  await waitForText(page, "Saved in version");
  const version = await demo.changeMapping("outdated", MAPPING_SQL);
  await followLink(page, "Health");
  await followLink(page, "Mappings");
  await waitForText(page, `changed this mapping in version ${version}`);
  assert.ok(await page.getByText("Saved in version").isHidden());
});

test("a Save that changes nothing names the version of its text", async (context) => {
  const { page, editor, version } = await editMapping(context, "unchanged");
  await demo.changeMapping("unrelated", MAPPING_SQL);
  await editor.fill(MAPPING_SQL);
  await findButton(page, "Save").click();
  await waitForText(page, `Already saved in version ${version}.`);
});

test("Check refuses an existing name and another member's mapping", async (context) => {
  const { page, editor } = await editMapping(context, "checked");
  await openDraft(page, "weimar");
  await editor.fill(MAPPING_SQL);
  await findButton(page, "Check").click();
  await waitForText(page, "A mapping named weimar_to_bonn exists");
  await page.getByLabel("Mapping name").fill("vienna_to_jena");
  await editor.fill("INSERT INTO jena.brief (betreff) SELECT title FROM vienna.autograph;");
  await findButton(page, "Check").click();
  await waitForText(page, "Only jena can save a mapping into its tables");
});

test("Draft loads the list if that has failed", async (context) => {
  const { page, editor } = await editMapping(context, "unlisted");
  await editor.fill(MAPPING_SQL);
  await failNextRequest(page, "**/v1/network");
  await page.reload();
  await waitForText(page, "did not respond");
  await findButton(page, "Draft").click();
  await waitForValue(page, "Mapping name", "dresden_to_bonn");
});
