/** The console against a small mock peer: stalled responses, signing out, and excluded peers. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";
import {
  findButton,
  launchBrowser,
  openConsole,
  saveScreenshot,
  signIn,
  waitForText,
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
    await findButton(page, "Search").waitFor();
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

test("the coverage panel says why a peer is excluded", async (context) => {
  const [noPath, unmapped] = answer.excluded;
  const page = await openConsole(context, browser, url, TOKEN);
  await findButton(page, "Search").press("Enter");
  await waitForText(page, "2 excluded");
  await page.getByLabel("Find an archive").selectOption(noPath.peers[0]);
  await waitForText(page, `${noPath.peers[0]}: no mapping leads here`);
  await page.getByText("Why archives are excluded").press("Enter");
  await waitForText(page, `${unmapped.peers[0]}: a mapping does not fill`);
  await waitForText(page, `${unmapped.mapping}: ${unmapped.detail}`);
  await saveScreenshot(page, "excluded");
});
