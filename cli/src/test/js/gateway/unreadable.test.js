import assert from "node:assert/strict";
import { test } from "node:test";
import { keyedPost } from "./cluster.js";

/** @param {number} length */
async function add(length) {
  const response = await keyedPost("huge", { vat: "play-0", method: "add", arguments: ["x".repeat(length)] });
  const { result, error } = await response.json();
  return `${response.status} ${result ?? `${error.type} ${error.certainty}`}`;
}

test("a POST that is larger than the node would read is refused, and ends no session", async () => {
  assert.equal(await add(9_000_000), "422 TooLarge NOT_RUN");
  assert.equal(await add(1), "200 1");
});
