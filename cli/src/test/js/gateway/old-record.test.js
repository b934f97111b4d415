import assert from "node:assert/strict";
import { test } from "node:test";
import { keyedPost, session } from "./cluster.js";

// This follows upgrade.test.js.

test("euros that a vat kept as an Object are converted when JavaScript passes them on", async (t) => {
  const bank = session(t).lookup("bank");

  assert.equal(await bank.cents(bank.kept()), 500);
});

test("a later form that a vat kept as an Object says so, and is accepted when it comes back", async (t) => {
  const bank = session(t).lookup("bank");
  assert.deepEqual(await bank.kept(), { amount: 5 });
  await bank.keepFive(bank);

  const kept = await bank.kept();

  assert.deepEqual(kept, { "@form": 2, amount: 5 });
  assert.deepEqual(await (await keyedPost("kept", { vat: "bank", method: "kept" })).json(), { result: kept });
  assert.deepEqual(await bank.same(kept), { amount: 5 });
  const typed = { vat: "bank", method: "same", arguments: [kept] };
  assert.deepEqual(await (await keyedPost("typed", typed)).json(), { result: { amount: 5 } });
});
