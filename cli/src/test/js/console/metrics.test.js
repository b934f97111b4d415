import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { range, session, token, until, webs } from "../gateway/cluster.js";

/** @type {(web: string, path: string, secret?: string) => Promise<Response>} */
const get = (web, path, secret = token) => fetch(web + path, { headers: { authorization: `Bearer ${secret}` } });

/** @param {string} series Summed over the cluster. */
async function total(series) {
  const pages = await Promise.all(webs.map(async (web) => (await get(web, "/metrics")).text()));
  const lines = pages.flatMap((page) => page.split("\n")).filter((line) => line.split(" ")[0].match(`^${series}$`));
  return lines.reduce((sum, line) => sum + Number(line.split(" ").at(-1)), 0);
}

test("every node is alive and ready, and says so to anyone", async () => {
  for (const web of webs) {
    assert.equal(await (await fetch(`${web}/healthz`)).text(), "ok\n");
    await until(async () => (await fetch(`${web}/readyz`)).ok);
  }
});

test("any token reads metrics, and only an administrator's the console's data", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "vatline-token-"));
  t.after(() => rmSync(folder, { recursive: true }));
  execFileSync(String(process.env.VATLINE_LAUNCHER), [
    "token",
    "create",
    "scraper",
    join(folder, "token"),
    "--names",
    "nothing",
  ]);
  const scraper = readFileSync(join(folder, "token"), "utf8").trim();

  assert.equal((await fetch(`${webs[0]}/metrics`)).status, 401);
  assert.equal((await get(webs[0], "/metrics", scraper)).status, 200);
  assert.doesNotMatch(await (await get(webs[0], "/metrics", scraper)).text(), /vatline_method_/);
  for (const path of ["overview", "traces", "trace"]) {
    assert.equal((await fetch(`${webs[0]}/console/api/${path}`)).status, 401);
    assert.equal((await get(webs[0], `/console/api/${path}`, scraper)).status, 403);
  }
  assert.equal((await fetch(`${webs[0]}/console/Console.class`)).status, 404);
});

test("counters and tables follow the work", async (t) => {
  const boston = await session(t).lookup("boston");
  const before = await total("vatline_turns_total");
  await Promise.all(range(100).map(() => boston.referrals()));

  await until(async () => (await total("vatline_turns_total")) >= before + 100);
  assert.equal(await total('vatline_table_entries{kernel="\\d+",table="vats"}'), 10);
  assert.equal(await total('vatline_replica_serving{kernel="\\d+"}'), 9);
  assert.ok((await total("vatline_commit_duration_seconds_count")) > 0);
  assert.ok((await total('vatline_method_duration_seconds_sum{program="[^"]+",method="referrals"}')) > 0);
  assert.ok((await total("vatline_spans_exported_total")) >= 11);
});

for (const file of ["alerts.yml", "dashboard.json"]) {
  test(`${file} names only metrics that exist`, async () => {
    const page = (await Promise.all(webs.map(async (web) => (await get(web, "/metrics")).text()))).join("");
    const names = readFileSync(`../../dist/${file}`, "utf8").match(/vatline_\w+/g) ?? [];
    assert.ok(names.length > 0);
    assert.deepEqual(
      names.filter((name) => !new RegExp(`^${name}[{ ]`, "m").test(page)),
      [],
    );
  });
}

const hasPromtool = !spawnSync("promtool", ["--version"]).error;

test("promtool finds nothing wrong", { skip: !hasPromtool && "it is not installed" }, async () => {
  const input = await (await get(webs[3], "/metrics")).text();
  const { status, stderr } = spawnSync("promtool", ["check", "metrics"], { input, encoding: "utf8" });
  assert.equal(status, 0, stderr);
});

test("a kernel without a leader raises an alert for as long as it is in the map", {
  skip: !hasPromtool && "promtool is not installed",
}, () => {
  const { status, stdout, stderr } = spawnSync("promtool", ["test", "rules", "console/alerts.test.yml"], {
    encoding: "utf8",
  });
  assert.equal(status, 0, stdout + stderr);
});

test("the dashboard's queries are well formed", { skip: !hasPromtool && "promtool is not installed" }, (t) => {
  /** @type {{panels: {targets: {expr: string}[]}[]}} */
  const { panels } = JSON.parse(readFileSync("../../dist/dashboard.json", "utf8").replaceAll("$__rate_interval", "1m"));
  const rules = panels.flatMap((panel) => panel.targets).map(({ expr }, index) => ({ record: `query${index}`, expr }));
  const folder = mkdtempSync(join(tmpdir(), "vatline-rules-"));
  t.after(() => rmSync(folder, { recursive: true }));
  writeFileSync(join(folder, "rules"), JSON.stringify({ groups: [{ name: "dashboard", rules }] }));
  const { stdout, stderr } = spawnSync("promtool", ["check", "rules", join(folder, "rules")], { encoding: "utf8" });
  assert.ok(stdout.includes(`SUCCESS: ${rules.length} rules`), stdout + stderr);
});
