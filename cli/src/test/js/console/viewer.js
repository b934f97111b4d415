import assert from "node:assert/strict";
import { startBrowser } from "../browser.js";
import { token, webs } from "../gateway/cluster.js";

/**
 * A page at the console's sign-in form. A script error or a dialog fails the test.
 * @param {import("node:test").TestContext} test
 */
export async function openConsole(test, web = webs[0]) {
  const browser = await startBrowser();
  /** @type {string[]} */
  const faults = [];
  test.after(async () => {
    await browser.close();
    assert.deepEqual(faults, []);
  });
  const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("dialog", (dialog) => faults.push(dialog.message()));
  await page.goto(web);
  return page;
}

/** @param {import("playwright-core").Page} page */
export async function signIn(page, secret = token) {
  await page.getByLabel("A token").fill(secret);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/**
 * Leaves a picture in the module's target folder, for a person to look at.
 * @param {import("playwright-core").Page} page
 * @param {string} name
 */
export function photograph(page, name) {
  return page.screenshot({ path: `../../../target/${name}.png`, fullPage: true });
}
