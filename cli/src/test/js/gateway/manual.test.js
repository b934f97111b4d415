import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { webs } from "./cluster.js";

const page = ["javascript.md", "http.md"]
  .map((name) => readFileSync(new URL(`../../../../../docs/develop/${name}`, import.meta.url), "utf8"))
  .join("");
const samples = [...page.matchAll(/```\w+\n(.*?)```/gs)].map((match) => match[1]);

/**
 * @param {string} start how the sample begins
 * @param {string[]} command what runs it
 */
function run(start, ...command) {
  const input = samples.find((sample) => sample.startsWith(start));
  const env = { ...process.env, VATLINE_WEB: webs[0] };
  return execFileSync(command[0], command.slice(1), { input, env, encoding: "utf8", stdio: "pipe" }).trim();
}

test("the manual's samples work as they are printed", () => {
  assert.equal(run("import", "node", "--input-type=module"), "300");
  const first = run("curl", "sh");
  assert.match(first, /^\{"result":/);
  assert.equal(run("curl", "sh"), first);
});
