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
  await photograph(page, "console-outage");
});
