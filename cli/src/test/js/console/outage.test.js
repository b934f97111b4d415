import assert from "node:assert/strict";
import { test } from "node:test";
import { until, webs } from "../gateway/cluster.js";
import { openConsole, photograph, signIn } from "./viewer.js";

// Two of the three nodes in asia have been killed.
const survivor = webs[8];

test("the survivor is alive but not ready, and other regions are ready", async () => {
  await until(async () => (await fetch(`${survivor}/readyz`)).status === 503);
  assert.ok((await fetch(`${survivor}/healthz`)).ok);
  await until(async () => (await fetch(`${webs[0]}/readyz`)).ok);
});

test("its console says what is wrong", async (t) => {
  const page = await openConsole(t, survivor);
  await signIn(page);
  await page.getByText("7 of 9 nodes up, 6 of 9 kernels serving").waitFor();
  await page.getByText("asia-1 does not answer").waitFor();
  await page.getByTitle("asia-3: troubled").waitFor();
  await page.getByText("Calls to the vats of 3 kernels wait").waitFor();
  await page.getByText("Nothing is known of the backlogs in 3 kernels").waitFor();
  await photograph(page, "console-outage");
});

test("a trace says which nodes it lacks", async (t) => {
  const page = await openConsole(t, `${webs[0]}/console/#0af7651916cd43dd8448eb211c80319c`);
  await signIn(page);
  await page.getByText("silent or have restarted since: asia-1, asia-2.").waitFor();
  await page.locator(".summary").getByText("At least").waitFor();
  assert.match(String(await page.locator("#trace .note").first().textContent()), /asia-1, asia-2/);
  await page.locator("#traces option", { hasText: "without any of 2 silent nodes" }).waitFor({ state: "attached" });
});

test("it finds a stuck promise, and says why it waits", async (t) => {
  const page = await openConsole(t);
  await signIn(page);
  await page.getByText("6 of 9 kernels serving").waitFor();
  await until(async () => {
    await page.getByRole("button", { name: "Find the oldest promises" }).click();
    await page.getByText("Kernels that did not answer: 6, 7, 8.").waitFor();
    return (await page.locator("#waiting td button").count()) > 0;
  });
  await page.locator("#waiting td button").first().click();
  await page
    .locator("#explanation")
    .getByText(/is waiting:.*kernel 6/s)
    .waitFor();
  await page.getByLabel("Promise to explain").fill("<b>");
  await page.getByLabel("Promise to explain").press("Enter");
  await page.locator("#explanation .note").getByText("<b>").waitFor();
  await photograph(page, "console-waiting");
});
