/** The console against a small mock peer: stalled responses, signing out, and excluded peers. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";
import {
  failNextRequest,
  findButton,
  followLink,
  launchBrowser,
  openConsole,
  saveScreenshot,
  signIn,
  waitForText,
  waitForValue,
} from "./browser.js";
import { startMockPeer } from "./mock-peer.js";

const TOKEN = "mock-token";
const { url, answer, server, stall } = await startMockPeer(60, 10);
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), server.close()]));

for (const [part, prefix] of [
  ["head", ""],
  ["body", '{"status":'],
]) {
  test(`a query ends with an error when the response's ${part} stalls`, async (context) => {
    const page = await openConsole(context, browser, url, TOKEN);
    await page.getByLabel("Saved search").selectOption("All letters");
    await page.clock.install();
    stall.prefix = prefix;
    context.after(() => {
      stall.prefix = null;
    });
    await Promise.all([once(server, "request"), findButton(page, "Search").press("Enter")]);
    await page.clock.fastForward(10_000);
    assert.ok(await findButton(page, "Cancel").isVisible());
    await page.clock.fastForward(15_000);
    await waitForText(page, "did not respond");
  });
}

test("the snapshots are listed with their age and copies, the peer's own first", async (context) => {
  const page = await openConsole(context, browser, url, TOKEN);
  await page.getByRole("link", { name: "Snapshots" }).press("Enter");
  await waitForText(page, "2 hours ago");
  assert.deepEqual(await page.locator("td:visible").allTextContents(), [
    ...["archive_59", "45 seconds ago", "1,440 MB", "archive_59, archive_1", ""],
    ...["archive_0", "2 hours ago", "1,440 MB", "archive_0, archive_1", "no copy yet at archive_2"],
  ]);
  await saveScreenshot(page, "snapshots");
});

test("signing out reaches the other tabs", async (context) => {
  const page = await openConsole(context, browser, url, TOKEN);
  const otherPage = await page.context().newPage();
  await signIn(otherPage, url, TOKEN);
  await otherPage.getByLabel("Saved search").selectOption("All letters");
  await findButton(otherPage, "Search").press("Enter");
  await waitForText(otherPage, "Letter 0");
  await findButton(page, "Sign out").press("Enter");
  await otherPage.getByLabel("Access token").waitFor();
  assert.equal(await otherPage.getByText("Letter 0").count(), 0);
  assert.equal(await otherPage.evaluate(() => sessionStorage.length + localStorage.length), 0);
});

test("signing out reaches a tab that shows another page meanwhile", async (context) => {
  const page = await openConsole(context, browser, url, TOKEN);
  const otherPage = await page.context().newPage();
  await signIn(otherPage, url, TOKEN);
  await findButton(otherPage, "Sign out").waitFor();
  await otherPage.goto(`${url}v1/searches`);
  await findButton(page, "Sign out").press("Enter");
  await page.getByLabel("Access token").waitFor();
  await otherPage.goBack();
  await otherPage.getByLabel("Access token").waitFor();
});

/** Runs one query, and types another. @param {import("node:test").TestContext} context */
async function openWithUnrunSql(context) {
  const page = await openConsole(context, browser, `${url}#view=sql&sql=SELECT+secret`, TOKEN);
  await waitForText(page, "Letter 0");
  await page.getByLabel("SQL query").fill("SELECT unrun_secret");
  return page;
}

test("a failed page load says that the user is still signed in, and keeps the text", async (context) => {
  const page = await openWithUnrunSql(context);
  await failNextRequest(page, "**/v1/status");
  await page.reload();
  await waitForText(page, "You are still signed in");
  assert.equal(await page.getByLabel("Access token").count(), 0);
  await findButton(page, "Try again").click();
  await waitForValue(page, "SQL query", "SELECT unrun_secret");
  await failNextRequest(page, "**/v1/status");
  await page.reload();
  await waitForText(page, "You are still signed in");
  await findButton(page, "Sign out").click();
  await page.getByLabel("Access token").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
});

test("after a rejected token, the tab's next user sees nothing of the last one's", async (context) => {
  const page = await openWithUnrunSql(context);
  await page.route("**/v1/status", (route) =>
    route.request().headers().authorization.endsWith(TOKEN)
      ? route.fulfill({ status: 401, json: { error: { message: "revoked" } } })
      : route.continue(),
  );
  await page.reload();
  await waitForText(page, "does not accept that token");
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  await page.getByLabel("Access token").fill("next-user");
  await page.keyboard.press("Enter");
  await followLink(page, "SQL");
  await waitForValue(page, "SQL query", "");
  assert.doesNotMatch(`${page.url()} ${await page.content()}`, /secret/);
});

test("a sign-in form ends when another tab stores a token for the browser", async (context) => {
  const page = await openConsole(context, browser, url, TOKEN);
  await findButton(page, "Sign out").click();
  await page.getByLabel("Access token").waitFor();
  const otherPage = await page.context().newPage();
  await otherPage.goto(url);
  await otherPage.getByLabel("Stay signed in").check();
  await otherPage.getByLabel("Access token").fill(TOKEN);
  await findButton(otherPage, "Sign in").click();
  await findButton(page, "Sign out").waitFor();
});

test("the coverage panel says why a peer is excluded", async (context) => {
  const [noPath, unmapped] = answer.excluded;
  const page = await openConsole(context, browser, url, TOKEN);
  await page.getByLabel("Saved search").selectOption("All letters");
  await findButton(page, "Search").press("Enter");
  await waitForText(page, "2 excluded");
  await page.getByLabel("Find an archive").selectOption(noPath.peers[0]);
  await waitForText(page, `${noPath.peers[0]}: no mapping leads here`);
  await page.getByText("Why archives are excluded").press("Enter");
  await waitForText(page, `${unmapped.peers[0]}: a mapping does not fill`);
  await waitForText(page, `${unmapped.mapping}: ${unmapped.detail}`);
  await saveScreenshot(page, "excluded");
});
