import assert from "node:assert/strict";
import { test } from "node:test";
import {
  downloadFile,
  findButton,
  launchBrowser,
  openConsole,
  readColumn,
  saveScreenshot,
  waitForText,
} from "./browser.js";
import { startMockPeer } from "./mock-peer.js";

test("pages 100,000 rows and draws 800 peers without overlap", async (context) => {
  const { url, answer, server } = await startMockPeer(800, 100_000);
  const browser = await launchBrowser();
  const page = await openConsole(context, browser, url, "mock-token").finally(() =>
    context.after(() => Promise.all([browser.close(), server.close()])),
  );
  /** @param {string} description @param {() => Promise<unknown>} action */
  async function reportDuration(description, action) {
    const startMillis = performance.now();
    await action();
    context.diagnostic(`${description}: ${Math.round(performance.now() - startMillis)} ms`);
  }

  await page.getByLabel("Saved search").selectOption("All letters");
  await findButton(page, "Search").focus();
  await reportDuration("show the answer", async () => {
    await page.keyboard.press("Enter");
    await page.getByRole("img", { name: "Mapping graph of 800 archives" }).waitFor();
  });
  await waitForText(page, "Rows 1 to 25 of 100,000");
  await waitForText(page, "and 12 more");
  assert.equal(await page.locator(".peer.unreached").count(), 20);
  assert.equal(await page.locator(".peer.covered").count(), answer.covered.length);

  const [farthest] = answer.covered;
  const [downloaded] = JSON.parse((await downloadFile(page, "JSON")).text).covered;
  assert.equal(downloaded.paths[0].at(-1), answer.path_tree.names[farthest.paths[0] - 1]);
  await reportDuration("show a path", () => findButton(page, farthest.peer).press("Enter"));
  assert.equal(await page.locator(".arrow").count(), downloaded.paths[0].length);
  assert.equal(await page.locator(".box").count(), downloaded.paths[0].length + 1);
  await saveScreenshot(page, "large-network");
  const bounds = await page
    .locator(".peer")
    .evaluateAll((nodes) => nodes.map((node) => node.getBoundingClientRect().toJSON()));
  assert.equal(bounds.length, 800);
  for (const [index, first] of bounds.entries()) {
    assert.ok(first.width >= 6, `peer ${index} is ${first.width} px wide`);
    assert.ok(
      bounds
        .slice(index + 1)
        .every(
          (second) =>
            first.right <= second.left ||
            second.right <= first.left ||
            first.bottom <= second.top ||
            second.bottom <= first.top,
        ),
      `peer ${index} overlaps another`,
    );
  }

  await findButton(page, "Next").press("Enter");
  assert.equal((await readColumn(page, 1))[0], "Letter 25");
  await page.getByLabel("Page").fill("99999");
  await page.keyboard.press("Enter");
  await waitForText(page, "Rows 99,976 to 100,000 of 100,000");
  await reportDuration("sort by a number", () => findButton(page, "year").press("Enter"));
  assert.deepEqual(new Set(await readColumn(page, 0)), new Set(["1700"]));
  await reportDuration("sort by text", () => findButton(page, "title").press("Enter"));
  await reportDuration("download CSV", async () => {
    assert.equal((await downloadFile(page, "CSV")).text.trimEnd().split("\r\n").length, 100_001);
  });
});
