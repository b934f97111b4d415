import assert from "node:assert/strict";
import { test } from "node:test";
import { failure, keyedPost, session } from "./cluster.js";

/**
 * @param {string} method
 * @param {unknown} argument
 */
async function posted(method, argument) {
  const answer = await keyedPost(crypto.randomUUID(), { vat: "play-0", method, arguments: [argument] });
  return answer.text();
}

test("a decimal that is sent back as a string is a string", async (t) => {
  const play = session(t).lookup("play-0");
  await play.put("invoice", await play.invoice({ amount: "12.50", due: new Date(0) }));

  assert.match(await posted("get", "invoice"), /"amount":"12\.50"/);
});

test("$decimal is a number where the type is Object, and where it is BigDecimal", async (t) => {
  const play = session(t).lookup("play-0");
  await play.put("price", { amount: { $decimal: "12.50" } });

  assert.match(await posted("get", "price"), /"amount":12\.50/);
  assert.match(await posted("echo", { $decimal: "12.50" }), /"result":12\.50/);
  assert.equal((await play.invoice({ amount: { $decimal: "12.50" }, due: new Date(0) })).amount, "12.50");
});

test("data that looks like $decimal travels in $data, and other data is left alone", async (t) => {
  const play = session(t).lookup("play-0");
  const escaped = { $data: { $decimal: "12.50" } };
  await play.put("escaped", escaped);

  assert.deepEqual(JSON.parse(await posted("get", "escaped")).result, escaped);
  assert.deepEqual(JSON.parse(await posted("echo", escaped)).result, escaped);
  for (const data of [escaped, { $data: { $data: escaped } }, { $data: { a: 1 } }, { $decimal: "1", unit: "EUR" }]) {
    assert.deepEqual(await play.echo(data), data);
  }
});

test("a $decimal that has no digits fails only its own call", async (t) => {
  const play = session(t).lookup("play-0");

  for (const digits of ["12,50", 12.5, null]) {
    const why = await failure(play.echo({ $decimal: digits }));
    assert.deepEqual([why.type, why.certainty], ["WrongType", "NOT_RUN"]);
    assert.match(await posted("echo", { $decimal: digits }), /WrongType/);
  }
  assert.equal(await play.echo(1), 1);
});
