import assert from "node:assert/strict";
import { test } from "node:test";
import { range, session } from "./cluster.js";

test("results that are awaited together all come, though they pass the session's budget", async (t) => {
  const play = await session(t).lookup("play-0").fresh();
  const results = await Promise.all(range(30_000).map(() => play.bytes(4000)));
  assert.equal(results.length, 30_000);
});
