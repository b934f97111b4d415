import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { keyedPost, session, until } from "./cluster.js";

/** @param {number} length */
async function add(length) {
  const response = await keyedPost("huge", { vat: "play-0", method: "add", arguments: ["x".repeat(length)] });
  const { result, error } = await response.json();
  return `${response.status} ${result ?? `${error.type} ${error.certainty}`}`;
}

test("a POST that is larger than the node would read is refused, and ends no session", async () => {
  assert.equal(await add(9_000_000), "413 TooLarge UNKNOWN");
  assert.equal(await add(1), "200 1");
});

test("a call that is refused for that reason is listed if nobody looks at its result", async (t) => {
  const play = await session(t).lookup("play-0");
  play.add("x".repeat(6_500_000))[Symbol.dispose]();

  /** @type {{type: string, message: string, times: number}[]} */
  let listed = [];
  await until(() => {
    const json = execFileSync(String(process.env.VATLINE_LAUNCHER), ["failures", "--json"], { encoding: "utf8" });
    listed = JSON.parse(json).failures;
    return listed.length > 0;
  });
  assert.deepEqual(
    listed.map((each) => [each.type, each.times]),
    [["TooLarge", 1]],
  );
  assert.match(listed[0].message, /is 6500\d{3}, and this node reads at most/);
});
