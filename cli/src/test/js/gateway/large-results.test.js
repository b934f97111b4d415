import assert from "node:assert/strict";
import { test } from "node:test";
import { range, session, token, webs } from "./cluster.js";

const LINES = 490_000;

/**
 * @param {string} key
 * @param {string} method
 * @param {number} count
 */
async function post(key, method, count) {
  const response = await fetch(`${webs[0]}/call`, {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, "idempotency-key": key },
    body: JSON.stringify({ vat: "play-0", method, arguments: [count] }),
  });
  return response.json();
}

test("eight POSTs at once get a long list of records", async () => {
  for (const _ of range(3)) {
    const lengths = range(8).map(async () => (await post("lines", "lines", LINES)).result.length);
    assert.deepEqual(await Promise.all(lengths), Array(8).fill(LINES));
  }
});

test("eight sockets at once get a long list of records", async (t) => {
  const lengths = range(8).map(async () => (await session(t).lookup("play-0").lines(LINES)).length);
  assert.deepEqual(await Promise.all(lengths), Array(8).fill(LINES));
});

test("text that is six times as large in JSON is given to one caller, and to others as there is room", async () => {
  const outcome = async () => {
    const answer = await post("zeros", "zeros", 15_000_000);
    return answer.result?.length ?? answer.error.type;
  };
  assert.equal(await outcome(), 15_000_000);
  for (const each of await Promise.all(range(8).map(outcome))) {
    assert.ok(each === 15_000_000 || each === "Overloaded", String(each));
  }
});
