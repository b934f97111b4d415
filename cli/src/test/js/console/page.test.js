import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { newHttpBatchRpcSession } from "capnweb";
import { session, token, until, webs } from "../gateway/cluster.js";
import { openConsole, photograph, signIn } from "./viewer.js";

/** @import {Stub} from "../gateway/cluster.js" */

const ROUTE = ["tokyo", "chicago", "seoul", "denver", "taipei", "miami", "manila", "austin", "mumbai"];
const TRACE = "0af7651916cd43dd8448eb211c80319c";

/** @param {Stub} first */
const chain = (first) => ROUTE.reduce((bank, city) => bank.via(city), first).referrals();

/** @type {(trace: string) => Stub} */
const traced = (trace) =>
  newHttpBatchRpcSession(
    new Request(`${webs[0]}/rpc`, {
      headers: { authorization: `Bearer ${token}`, traceparent: `00-${trace}-b7ad6b7169203331-01` },
    }),
  );

test("a trace of two requests has one total, and no ratio until it has ended", async (t) => {
  const request = { node: "eu-1", region: "eu", vat: "", method: "request", failure: "", cause: -1, ranMicros: 0 };
  const steps = [
    { ...request, startMicros: 0, endMicros: 1000 },
    { ...request, startMicros: 800_000, endMicros: 1_000_000 },
  ];
  const timeline = { id: TRACE, steps, path: [1], floorMicros: [100_000], partial: false, unheard: [] };
  let waiting = true;
  const page = await openConsole(t, `${webs[0]}/console/#${TRACE}`);
  await page.route("**/api/trace?id=*", (route) => route.fulfill({ json: { timeline, waiting } }));
  await signIn(page);
  const summary = page.locator(".summary");
  assert.match(String(await summary.textContent()), /^Still waiting\. So far 1 s [^×]*$/);

  waiting = false;
  await summary.getByText("2.00 × floor").waitFor();
  assert.match(String(await summary.textContent()), /^1 s from the first request .* took 200 ms/);
});

test("it shows a working cluster, and draws a chain beside its floor", async (t) => {
  const boston = await session(t).lookup("boston");
  let isBusy = true;
  const load = Array.from({ length: 16 }, () =>
    until(() =>
      chain(boston).then(
        () => !isBusy,
        () => true,
      ),
    ),
  );
  const page = await openConsole(t);
  await signIn(page, "wrong");
  await page.getByRole("alert").getByText("token").waitFor();
  await signIn(page);
  await page.getByText("9 of 9 nodes up, 9 of 9 kernels serving").waitFor();
  await page.getByLabel("A token").waitFor({ state: "hidden" });
  await page.locator(".tile", { hasText: /^Turns a second[1-9]/ }).waitFor();
  await page.locator(".tile", { hasText: /^Commit, median[0-9.]+ m?s/ }).waitFor();
  await page.locator("#busiest").getByText("boston").waitFor();
  assert.deepEqual(await page.locator(".region strong").allTextContents(), ["eu", "us", "asia"]);

  await page.getByRole("button", { name: "Trace the next requests" }).click();
  await page.locator("#traces option").nth(9).waitFor({ state: "attached" });
  await page
    .locator("#traces option", { hasText: /^boston\.via · [0-9.]+ m?s/ })
    .first()
    .waitFor({ state: "attached" });
  await page.getByLabel("Recent traces").selectOption({ index: 1 });
  await page.locator(".timeline").waitFor();

  await chain(traced(TRACE).lookup("boston"));
  await page.getByLabel("Trace id").fill(`00-${TRACE}-b7ad6b7169203331-01`);
  // A busy node can miss the two seconds that it has for timing the network. The page then says so.
  const floor = page.locator(".summary .good");
  await until(async () => {
    await page.getByLabel("Trace id").press("Enter");
    await page.getByText(`Spans of trace ${TRACE}`).waitFor();
    return (await floor.textContent()) !== "not measured";
  });
  assert.equal(await page.locator(".timeline title", { hasText: /^[a-z]+ (via|referrals): ran/ }).count(), 10);
  assert.equal(
    await page.locator(".timeline .label").count(),
    await page.locator(".timeline .span:has(title)").count(),
  );
  await page.getByLabel("Trace id").blur();
  await photograph(page, "console");
  const [amount, unit] = String(await floor.textContent()).split(" ");
  const floorMillis = Number(amount) * (unit === "s" ? 1000 : 1);
  assert.ok(floorMillis >= 400, `ten crossings of 40 ms cannot take ${floorMillis} ms`);
  isBusy = false;
  await Promise.all(load);

  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("A token").waitFor();
});

test("the list of traces goes on updating while it has the focus", async (t) => {
  const page = await openConsole(t);
  const listed = { id: TRACE, vat: "one", method: "go", startMillis: 0, tookMicros: 9e7, whole: true, waiting: false };
  await page.route("**/api/traces", (route) => route.fulfill({ json: { traces: [listed], silent: [] } }));
  await signIn(page);
  await page.locator("#traces option", { hasText: "one.go · 1.5 min" }).waitFor({ state: "attached" });
  await page.getByLabel("Recent traces").focus();
  listed.vat = "two";
  await page.locator("#traces option", { hasText: "two.go" }).waitFor({ state: "attached" });
});

test("a promise that is not among the oldest can be reached", async (t) => {
  const page = await openConsole(t);
  const old = { promise: "p1.1", ageMillis: 172_800_000, queuedBytes: 0, waitsFor: "a call", holder: null };
  const found = { promises: [old], hasMore: true, parked: { oldest: [], total: 0 }, silentKernels: [] };
  await page.route("**/api/waiting", (route) => route.fulfill({ json: found }));
  await signIn(page);
  await page.getByRole("button", { name: "Find the oldest promises" }).click();
  await page.getByRole("cell", { name: "2 d", exact: true }).waitFor();
  const answer = page.waitForResponse("**/api/waiting?more=true");
  const more = page.getByRole("button", { name: "Show younger promises too" });
  await more.click();
  assert.equal((await (await answer).json()).hasMore, false);
  await page.getByText("As it was at").waitFor();
  assert.equal(await more.count(), 0);
});

test("a caller's words stay text", async (t) => {
  const trace = "1".repeat(32);
  await traced(trace)
    .lookup("boston")
    ["<b>bold</b>"]()
    .catch(() => {});
  const page = await openConsole(t, `${webs[4]}/console/#${trace}`);
  await signIn(page);
  await page.getByText("Spans of trace").click();
  await page.getByRole("cell", { name: "<b>bold</b>" }).waitFor();
  await page.getByRole("cell", { name: "UnknownMethod" }).waitFor();

  await page.getByLabel("Trace id").fill("2".repeat(32));
  await page.getByLabel("Trace id").press("Enter");
  await page.getByText("No node has a span of that trace").waitFor();
});

test("it says at once when its own node hangs, and where else to go", async (t) => {
  const page = await openConsole(t);
  await signIn(page);
  await page.getByText("9 of 9 nodes up").waitFor();
  await page.route("**/*", () => {});
  await page.getByText("This node does not answer").waitFor();
  await page.getByText("9 of 9 nodes up").waitFor({ state: "hidden" });
  const link = await page.getByRole("link", { name: "us-1" }).getAttribute("href");
  assert.equal(new URL(String(link), webs[0]).port, new URL(webs[3]).port);

  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.getByText("9 of 9 nodes up").waitFor();
});

test("a token that cannot be checked leaves the form in place", async (t) => {
  const page = await openConsole(t);
  await page.route("**/api/overview", (route) =>
    route.fulfill({ status: 503, json: { error: { message: "no leader" } } }),
  );
  await signIn(page, "mistyped");
  await page.getByRole("alert").getByText("no leader").waitFor();
  await page.unrouteAll();
  await signIn(page);
  await page.getByText("9 of 9 nodes up").waitFor();
});

test("a backlog's source is shown whole on a laptop", async (t) => {
  const [reading] = JSON.parse(readFileSync("../../../target/made-up-cluster.json", "utf8"));
  reading.backlogs[0].source = "settlement/lisbon/outgoing-payments-17";
  const page = await openConsole(t);
  await page.setViewportSize({ width: 1280, height: 800 });
  await page.route("**/api/overview", (route) => route.fulfill({ json: reading }));
  await signIn(page);

  const cell = page.locator("#backlogs").getByText(reading.backlogs[0].source);
  assert.ok(await cell.evaluate((name) => name.scrollWidth <= name.clientWidth), "it is not cut");
  assert.ok(await cell.evaluate((name) => name.clientHeight < 30), "it takes one line");
});

test("it stays usable at 600 nodes", async (t) => {
  const readings = JSON.parse(readFileSync("../../../target/made-up-cluster.json", "utf8"));
  assert.ok(JSON.stringify(readings[0]).length < 400_000);
  const page = await openConsole(t);
  let asked = 0;
  let latest = 1;
  await page.route("**/api/overview", (route) => route.fulfill({ json: readings[Math.min(asked++, latest)] }));
  await signIn(page);
  await page.getByText("598 of 600 nodes up").waitFor();
  await page.locator(".tile", { hasText: "Turns a second179,192" }).waitFor();
  const median = await page.locator(".tile", { hasText: "Commit, median" }).locator("strong").textContent();
  assert.ok(Math.abs(Number.parseFloat(String(median)) / 82 - 1) <= 0.05, `commits of 82 ms show as ${median}`);
  await page.locator("#backlogs").getByText("paced, not moving").first().waitFor();
  const names = () => page.locator("#nodes td:first-child").allTextContents();

  assert.deepEqual((await names()).slice(0, 2), ["eu-78", "asia-32"]);
  assert.equal(await page.locator(".squares button").count(), 600);
  assert.equal(await page.locator("#backlogs td").first().textContent(), "<img src=x onerror=alert(1)>");
  assert.equal(await page.locator("#busiest td").first().textContent(), "<b>vat-599");
  await page.getByLabel("Rank vats by").selectOption("By calls");
  assert.equal(await page.locator("#busiest td").first().textContent(), "<b>vat-0");
  assert.deepEqual(await page.locator("#inboxes td").allTextContents(), ["<b>vat-599", "asia-200", "917", "10"]);
  await page.locator("#notices").getByText("The vat <b>vat-599 is 917 messages behind").waitFor();
  await page.locator("#notices").getByText("On eu-2, the node certificate expires at").waitFor();
  assert.ok((await page.locator("*").count()) < 2000);
  await photograph(page, "console-600");

  await page.getByRole("button", { name: "Turns/s", exact: true }).click();
  assert.equal((await names())[0], "asia-200");
  await page.getByRole("button", { name: "Show all" }).click();
  assert.equal((await names()).length, 600);
  await page.getByTitle("us-7: up").click();
  assert.deepEqual(await names(), ["us-7"]);
  await page.getByLabel("Filter nodes").fill("down");
  assert.deepEqual(await names(), ["eu-78", "asia-32"]);

  await page.getByLabel("Filter nodes").fill("1.1");
  await page.getByText("199 of 600").waitFor();

  await page.getByLabel("Filter nodes").fill("");
  await page.getByRole("button", { name: "Show fewer" }).click();

  latest = 2;
  await page.getByText("399 of 600 nodes up").waitFor();
  assert.deepEqual(await page.locator("#problems li").allTextContents(), [
    "on eu-1, the node certificate expired at 1970-01-01T00:00:00Z. Replace it in its file",
    "eu-78 does not answer at localhost:78",
    "200 nodes in asia do not answer: asia-1, asia-2, asia-3, asia-4, asia-5 and more",
    "201 kernels have no leader: 77, 400, 401, 402, 403 and more",
  ]);
  for (const panel of ["#partial-rates", "#backlogs", "#tables", "#busiest", "#inboxes"]) {
    assert.match(String(await page.locator(`${panel} .note`).textContent()), /^Nothing is known .* in 201 kernels/);
  }
  await page.locator("#moves").getByText("The moves are not known").waitFor();
  await photograph(page, "console-600-outage");

  await page.setViewportSize({ width: 390, height: 800 });
  await page.emulateMedia({ colorScheme: "dark" });
  await photograph(page, "console-phone");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});
