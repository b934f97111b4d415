import assert from "node:assert/strict";
import { test } from "node:test";
import { session } from "./cluster.js";

// This follows upgrade.test.js.

test("euros that a vat kept as an Object are converted when JavaScript passes them on", async (t) => {
  const bank = session(t).lookup("bank");

  assert.equal(await bank.cents(bank.kept()), 500);
});
