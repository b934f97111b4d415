import assert from "node:assert/strict";
import { test } from "node:test";
import { keyedPost } from "./cluster.js";

/** @param {number} length */
async function add(length) {
  const response = await keyedPost("large", { vat: "play-0", method: "add", arguments: ["x".repeat(length)] });
  const { result, error } = await response.json();
  return `${response.status} ${result ?? `${error.type} ${error.certainty}`}`;
}

test("a keyed POST that is too large is not asked for again, and speaks for no other attempt", async () => {
  assert.equal(await add(9_000_000), "413 TooLarge UNKNOWN");
  assert.equal(await add(1), "200 1");
  assert.equal(await add(9_000_000), "410 TooLarge UNKNOWN");
});
