import assert from "node:assert/strict";
import { test } from "node:test";
import { RpcTarget } from "capnweb";
import { failure, Recorder, session } from "./cluster.js";

/**
 * What a caller catches after an object of its own has thrown at a vat, which has passed the failure on.
 * @param {import("node:test").TestContext} t
 * @param {Error} error
 * @returns {Promise<any>}
 */
function thrown(t, error) {
  class Thrower extends RpcTarget {
    add() {
      throw error;
    }
  }
  return failure(session(t).lookup("play-1").fresh().tell(new Thrower(), 0));
}

test("an error keeps its class, its properties and its causes", async (t) => {
  const properties = { code: 42, due: new Date(5), sum: 2n ** 70n, data: Buffer.from([1]), to: [{ name: '"\n' }] };
  const cause = Object.assign(new RangeError("inner", { cause: "deepest" }), { limit: Number.POSITIVE_INFINITY });

  const error = await thrown(t, Object.assign(new TypeError("outer", { cause }), properties));

  assert.ok(error instanceof TypeError && error.cause instanceof RangeError);
  const { cause: _, ...rest } = /** @type {any} */ (error);
  assert.deepEqual(rest, { ...properties, type: "TypeError", certainty: "THREW", origin: "JavaScript" });
  assert.deepEqual([error.message, error.cause.message], ["outer", "inner"]);
  assert.deepEqual({ ...error.cause }, { cause: "deepest", limit: Number.POSITIVE_INFINITY });
});

test("the class survives with no properties, and beside a type of its own", async (t) => {
  assert.ok((await thrown(t, new SyntaxError("bare"))) instanceof SyntaxError);
  const typed = await thrown(t, Object.assign(new URIError("typed"), { type: "system", origin: "dns" }));
  assert.deepEqual([typed.name, typed.type, typed.ownType, typed.ownOrigin], ["URIError", "URIError", "system", "dns"]);
  const several = await thrown(t, new AggregateError([new EvalError("one")], "all"));
  assert.ok(several instanceof AggregateError && several.errors[0] instanceof EvalError);
});

test("properties that are not data, or do not fit, are left out", async (t) => {
  const cause = Object.assign(new Error("inner"), { url: new URL("https://localhost/"), code: 1 });
  const odd = { own: { deep: new (class extends RpcTarget {})() }, huge: "x".repeat(20_000), code: 2 };

  const error = await thrown(t, Object.assign(new Error("outer", { cause }), odd));

  assert.deepEqual(Object.keys(error).sort(), ["cause", "certainty", "code", "origin", "type"]);
  assert.deepEqual({ ...error.cause }, { code: 1 });
});

test("details that a program makes up cannot name a reference, or end the session", async (t) => {
  const play = session(t).lookup("play-1");
  const forged = { name: "TypeError", properties: { a: ["export", -1], b: ["bytes", "!"], c: [1, 2], d: 7 } };

  const error = await failure(play.failWith(JSON.stringify(forged)));

  assert.deepEqual(Object.keys(error).sort(), ["certainty", "d", "origin", "type"]);
  assert.equal((await failure(play.failWith("{not JSON"))).type, "MadeUp");
});

test("a call that a failed argument keeps from a JavaScript object says so", async (t) => {
  const vats = session(t);
  const play = vats.lookup("play-1").fresh();
  const recorder = new Recorder();

  const error = await failure(play.tell(recorder, vats.promise(play.refuse("no funds"))));
  const certainty = await play.certaintyOfTelling(recorder, vats.promise(play.refuse("no funds")));
  await play.tell(recorder, "later");

  assert.equal(error.message, "no funds");
  assert.match(error.origin, /a JavaScript object was not called/);
  assert.equal(certainty, "NOT_RUN");
  assert.deepEqual(recorder.seen, ["later"]);
});

test("a settled promise that arrives as null is a settled promise when it is sent back", async (t) => {
  const play = session(t).lookup("play-1");

  const gates = await play.gates();

  assert.deepEqual(gates, [null]);
  assert.equal(await play.areOpen(gates), true);
});

test("a failed promise fails the value that holds it, but each other part can be read", async (t) => {
  const vats = session(t);
  const play = vats.lookup("play-1").fresh();
  const outcomes = [play.name(), play.refuse("no funds"), play.name()];
  await play.put(
    "page",
    outcomes.map((outcome, index) => ({ position: index + 1, item: vats.promise(outcome) })),
  );

  const page = play.get("page");

  assert.match((await failure(play.get("page"))).message, /no funds/);
  assert.deepEqual(await page[0], { position: 1, item: "play-1" });
  assert.equal(await page[1].position, 2);
  assert.match((await failure(page[1].item)).message, /no funds/);
  assert.deepEqual(await page[2], { position: 3, item: "play-1" });
  assert.equal(await page[3], null);
});

test("a failure that is data keeps its certainty, and one that is thrown has run", async (t) => {
  const vats = session(t);
  const refusal = await failure(vats.lookup("play-1").noSuchMethod());

  const [echoed] = await vats.lookup("play-1").echo([refusal]);

  assert.deepEqual([echoed.type, echoed.certainty], ["UnknownMethod", "NOT_RUN"]);
  assert.equal((await thrown(t, refusal)).certainty, "THREW");
});

test("a call fails if its target turns out to be plain data while it waits for an argument", async (t) => {
  const vats = session(t);
  const [play, other] = await Promise.all([vats.lookup("play-1").fresh(), vats.lookup("play-1").fresh()]);
  const added = play.echo(null).add(other.held());
  await play.name();
  other.settle(1);

  const error = await failure(added);

  assert.deepEqual([error.type, error.certainty], ["NotCallable", "NOT_RUN"]);
  assert.equal(await play.name(), "play-1");
});
