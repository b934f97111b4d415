import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { failure, keyedPost, session, token, webs } from "./cluster.js";

/** @param {string[]} words */
async function vatline(...words) {
  return (await promisify(execFile)(String(process.env.VATLINE_LAUNCHER), words)).stdout.trim();
}

test("euros that wait across a migration to cents are converted, and later cents are not", async (t) => {
  await vatline("deploy", String(process.env.FIRST_JAR), "--name", "bank");
  await vatline("vats", "create", "bank", "bank", "app.Bank");
  const vats = session(t);
  const bank = vats.lookup("bank");
  // biome-ignore lint/suspicious/noThenProperty: this is the form of a call.
  const call = { vat: "bank", method: "whenOpen", then: [{ method: "cents", arguments: [{ amount: 5 }] }] };
  const headers = { authorization: `Bearer ${token}`, "idempotency-key": "early", prefer: "respond-async" };
  assert.equal((await fetch(`${webs[0]}/call`, { method: "POST", headers, body: JSON.stringify(call) })).status, 202);
  const early = bank.whenOpen().cents({ amount: 5 });
  const quote = bank.same({ amount: 5 });
  await bank.cents(quote);
  const passed = bank.whenOpen().cents(quote);
  await bank.keepFive(bank);
  await vats.saved();
  const other = session(t);
  const branch = await other.lookup("bank");
  const held = [branch.centsAt({ amount: 5 }, branch.whenOpen()), branch.cents({ amount: 5 })];
  await other.lookup("bank");

  // The migration keeps its component's name, as one that an earlier release accepted may.
  const upgrade = ["upgrade", String(process.env.NEXT_JAR), "--name", "bank"];
  const refusal = await vatline(...upgrade).catch((error) => String(error.stderr));
  assert.match(refusal, /amount keeps its name/);
  await vatline(...upgrade, ...[...refusal.matchAll(/--vouch (\S+)/g)].map((found) => `--vouch=${found[1]}`));
  bank.open();

  assert.deepEqual(await (await keyedPost("early", call)).json(), { result: 500 });
  assert.deepEqual(await Promise.all([early, passed, bank.cents({ amount: 500 })]), [500, 500, 500]);
  assert.deepEqual(await Promise.all(held), [500, 500]);
  assert.match((await failure(bank.cents(quote))).message, /may be form 1 of Money/);
  assert.equal(await bank.cents(bank.quote()), 500);
  assert.equal(await bank.ofQuote(bank.same({ amount: 500 })), 500);
  assert.match((await failure(bank.limit(bank.quote()))).message, /lacks the component "limit"/);
  assert.equal(await vatline("call", "bank", "cents", '{"amount": 500}'), "500");
});
