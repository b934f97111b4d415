import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { RpcStub, RpcTarget } from "capnweb";
import { batch, connect, failure, openSocket, Recorder, range, session, token, until, webs } from "./cluster.js";

/** @param {import("./cluster.js").Stub} vats */
const fresh = (vats) => vats.lookup("play-0").fresh();

test("values cross exactly, in both directions", async (t) => {
  const play = fresh(session(t));
  const value = {
    text: 'Zoë \u{1F600} "\n',
    numbers: [0, -1.5, 0.1, 1e300, 2 ** 53 - 1, 2n ** 53n + 1n, -(10n ** 30n), Infinity, -Infinity, NaN],
    nested: [[], [["export", 1]], { a: null, b: true }],
  };
  assert.deepEqual({ ...(await play.echo(value)) }, value);
  assert.deepEqual([...(await play.echo(Uint8Array.of(0, 255, 7, 9)))], [0, 255, 7, 9]);
  assert.equal(await play.echo(undefined), null);
  const invoice = await play.invoice({ amount: 12.1, due: new Date("2030-01-02T03:04:05.006Z") });
  assert.deepEqual({ ...invoice }, { amount: 12.1, due: "2030-01-02T03:04:05.006Z" });
});

test("a missing part of a result does not say that its call never ran", async (t) => {
  const play = fresh(session(t));
  const error = await failure(play.echo(5).cents);
  assert.deepEqual([error.type, error.certainty], ["TypeError", "UNKNOWN"]);
  const skipped = await failure(play.echo(play.echo(5).cents));
  assert.deepEqual([skipped.type, skipped.certainty], ["TypeError", "NOT_RUN"]);
});

test("negative zero can be sent as text", async (t) => {
  const play = fresh(session(t));
  assert.equal(await play.inverse("-0"), -Infinity);
  assert.equal(await play.inverse(0), Infinity);
  assert.equal(await play.inverse(-Infinity), -0);
});

test("a value of 15 MiB crosses, and one of 17 MiB fails only its call", async (t) => {
  const play = fresh(session(t));
  const large = Buffer.alloc(15 << 20, "vat");
  assert.ok(large.equals(await play.echo(large)));
  const error = await failure(play.echo(new Uint8Array(17 << 20)));
  assert.deepEqual([error.type, error.certainty], ["ValueTooLarge", "NOT_RUN"]);
  assert.equal(await play.add(1), 1);
});

test("all ten hops of a chain are in the cluster before the first has a result", async (t) => {
  const vats = session(t);
  const play = fresh(vats);
  const end = range(10).reduce((hop) => hop.next(), play.held());
  const name = end.name();
  await vats.saved();
  play.settle(vats.lookup("play-0"));
  assert.equal(await name, "play-1");
});

test("a batch carries a chain, and answers once its unawaited calls are saved too", async (t) => {
  const vats = batch();
  vats.lookup("play-2").add("from a batch");
  const end = range(10).reduce((hop) => hop.next(), vats.lookup("play-0"));
  const results = await Promise.all([end.name(), failure(end.refuse("no")), end.sum(end.echo(2), 3)]);
  assert.deepEqual([results[0], results[1].type, results[2]], ["play-1", "Refusal", 5]);
  const play = session(t).lookup("play-2");
  await until(async () => (await play.items()).includes("from a batch"));
});

test("results, and fields of results, are arguments and targets before they exist", async (t) => {
  const play = fresh(session(t));
  const pair = play.echo({ sizes: [3, 4], owner: play });
  assert.equal(await pair.owner.sum(pair.sizes[1], play.sum(1, 2)), 7);
  assert.equal(await pair.sizes[0], 3);
  assert.equal(await pair.missing, null);
});

test("a call that waits for an argument holds back its own reference, and no other", async (t) => {
  const vats = session(t);
  const [gate, log, other] = await Promise.all([fresh(vats), fresh(vats), fresh(vats)]);
  log.add(gate.held());
  log.add("second");
  const third = other.tell(log, "third");
  assert.equal(await gate.echo("passes"), "passes");
  gate.settle("first");
  await third;
  assert.deepEqual([...(await log.items())], ["first", "second", "third"]);
});

test("order holds when a promise resolves while a call on it is waiting", async (t) => {
  const vats = session(t);
  const gate = await fresh(vats);
  const promised = fresh(vats);
  promised.add(gate.held());
  const resolved = await promised;
  const second = resolved.add("second");
  gate.settle("first");
  await second;
  assert.deepEqual([...(await resolved.items())], ["first", "second"]);
});

test("promise() passes a result without waiting for it", async (t) => {
  const vats = session(t);
  const play = fresh(vats);
  const doubled = play.twice(vats.promise(play.held()));
  play.settle(21);
  assert.equal(await doubled, 42);
  const failed = play.refuse("no");
  await play.add(0);
  assert.equal((await failure(play.twice(vats.promise(failed)))).certainty, "THREW");
});

test("thousands of calls that wait for arguments keep their order", async (t) => {
  const vats = session(t);
  const [play, log] = [fresh(vats), fresh(vats)];
  for (const number of range(3000)) {
    log.add(number % 3 ? number : play.echo(number));
  }
  assert.deepEqual([...(await log.items())], range(3000));
});

test("order holds when a result resolves to the caller's own object", async (t) => {
  const play = fresh(session(t));
  const recorder = new Recorder();
  const promised = play.echo(recorder);
  const early = range(100).map((number) => promised.add(number));
  const resolved = await promised;
  await Promise.all([...range(100).map((number) => resolved.add(100 + number)), ...early]);
  assert.deepEqual(recorder.seen, range(200));
});

test("a vat's calls reach JavaScript in order, also when one carries a promise", async (t) => {
  const play = fresh(session(t));
  const recorder = new Recorder();
  await play.tellHeldThen(recorder, "second");
  play.settle("first");
  await until(() => recorder.seen.length === 2);
  assert.deepEqual(recorder.seen, ["first", "second"]);
});

test("JavaScript answers a vat with values, errors and references", async (t) => {
  const play = fresh(session(t));
  const inner = new Recorder();
  class Maker extends RpcTarget {
    async next() {
      return inner;
    }
  }
  assert.equal(await play.tell(new Recorder(), "x"), 1);
  assert.equal(await play.nextOf(new Maker()).add("pipelined"), 1);
  assert.deepEqual(inner.seen, ["pipelined"]);
  const error = await failure(play.echo(inner).fail());
  assert.deepEqual([error.type, error.message, error.certainty], ["RangeError", "too far", "THREW"]);
});

test("one session calls another's object, until that session ends", async (t) => {
  const socket = openSocket(token, webs[1]);
  const recorder = new Recorder();
  await connect(socket).lookup("play-1").put("guest", recorder);
  const guest = session(t).lookup("play-1").get("guest");
  assert.equal(await guest.add("hello"), 1);
  socket.close();
  assert.equal((await failure(guest.add("again"))).type, "VatEnded");
});

test("a promise of JavaScript's own is an argument, and a resolver is an object", async (t) => {
  const play = fresh(session(t));
  /** @type {import("./cluster.js").Stub} */
  const local = new RpcStub(new Recorder());
  assert.equal(await play.sum(local.add("x"), 1), 2);
  const held = play.held();
  (await play.resolver()).resolve("decided");
  assert.equal(await held, "decided");
});

test("an object is released when the cluster lets go of it, and not before", async (t) => {
  const play = await fresh(session(t));
  const [kept, passing] = [new Recorder(), new Recorder()];
  await play.add(kept);
  await play.tell(passing, 1);
  await until(() => passing.isDisposed);
  assert.equal(kept.isDisposed, false);
  play[Symbol.dispose]();
  await until(() => kept.isDisposed);
});

test("errors say what happened, and reach pipelined calls", async (t) => {
  const vats = session(t);
  const play = fresh(vats);
  const refused = play.refuse("not today");
  const outcomes = await Promise.all(
    [
      refused.add(1),
      play.add(refused),
      refused,
      play.nothing(),
      play.sum("a", 1),
      play.echo(1).add(1),
      vats.lookup("nobody"),
      vats.nothing(),
      play.echo([vats.promise(play.nothing())]),
    ].map(failure),
  );
  assert.deepEqual(
    outcomes.map((error) => `${error.type} ${error.certainty}`),
    [
      "Refusal NOT_RUN",
      "Refusal NOT_RUN",
      "Refusal THREW",
      "UnknownMethod NOT_RUN",
      "WrongType NOT_RUN",
      "NotCallable NOT_RUN",
      "NoSuchVat THREW",
      "UnknownMethod NOT_RUN",
      "UnknownMethod THREW",
    ],
  );
  assert.equal(outcomes[2].message, "not today");
  assert.ok(outcomes[2] instanceof Error);
});

test("unsupported features are refused by name, and the session goes on", async (t) => {
  const play = fresh(session(t));
  const awaited = play.echo(1);
  await awaited;
  /** @type {[PromiseLike<unknown>, RegExp][]} */
  const refusals = [
    [play.items().map((/** @type {unknown} */ item) => play.add(item)), /\.map\(\)/],
    [play.echo(new Blob(["x"])), /Blob/],
    [play.echo(new Blob(["x"]).stream()), /ReadableStream/],
    [play.echo(new WritableStream()), /WritableStream/],
    [play.echo(new Request("https://localhost/")), /Request/],
    [play.echo(new Response()), /Response/],
    [play.echo(new Headers()), /Headers/],
    [play.echo(new URL("https://localhost/")), /URL/],
    [play.echo(new Float64Array(1)), /Float64Array/],
    [play.size, /property "size"/],
    [play.echo({ valueOf: 1 }), /"valueOf"/],
    [play.echo(awaited), /pass its value/],
    [batch().lookup("play-0").echo(new Recorder()), /HTTP batch/],
  ];
  const errors = await Promise.all(refusals.map(([promise]) => failure(promise)));
  for (const [index, error] of errors.entries()) {
    assert.match(error.message, refusals[index][1]);
  }
  assert.equal(await play.add(1), 1);
});

test("calls that were sent before the socket closed still run", async (t) => {
  const socket = openSocket();
  const vats = connect(socket);
  const log = fresh(vats);
  await vats.lookup("play-1").put("closing", log);
  for (const number of range(500)) {
    log.add(vats.lookup("play-2").echo(number));
  }
  socket.close();
  const same = session(t).lookup("play-1").get("closing");
  await until(async () => (await same.items()).length === 500);
  assert.deepEqual([...(await same.items())], range(500));
});

test("trace takes a traceparent, and nothing else", async (t) => {
  const vats = session(t);
  await vats.trace("00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01");
  assert.equal(await fresh(vats).add(1), 1);
  assert.equal((await failure(vats.trace("00-x"))).type, "WrongType");
});

test("a message that breaks the protocol ends its session with the reason", async () => {
  const messages = [
    "{",
    "[]",
    '["pull",7]',
    '["push",["date","today"]]',
    '["resolve",1,1]',
    "[".repeat(999),
    "1".repeat(25 << 20),
  ];
  for (const message of messages) {
    const socket = openSocket();
    const flow = /** @type {import("ws").WebSocket} */ (/** @type {unknown} */ (socket));
    const answer = new Promise((resolve) => socket.addEventListener("message", (event) => resolve(event.data)));
    await once(flow, "open");
    // A connection that is reset while its caller is still sending can lose the reason.
    flow.pause();
    assert.ifError(await new Promise((resolve) => flow.send(message, resolve)));
    flow.resume();
    assert.match(await answer, /^\["abort",.*BadMessage/);
  }
});

test("a value of a later Cap'n Web fails only its call, and the objects in a Map or a Set are released", async (t) => {
  const socket = openSocket();
  t.after(() => socket.close());
  /** @type {string[]} */
  const heard = [];
  socket.addEventListener("message", (event) => heard.push(String(event.data)));
  await once(/** @type {import("ws").WebSocket} */ (/** @type {unknown} */ (socket)), "open");
  const values = ['["map",[["a",["export",-1]]]]', '["set",[["export",-2]]]', '["regexp","a+"]', '["novelty",1]', "5"];

  socket.send('["push",["pipeline",0,["lookup"],["play-0"]]]');
  values.forEach((value, index) => {
    socket.send(`["push",["pipeline",1,["echo"],[${value}]]]`);
    socket.send(`["pull",${index + 2}]`);
  });

  await until(() => heard.length === 7 || heard.some((message) => message.includes("abort")));
  assert.equal(heard.filter((message) => message.includes("UnsupportedFeature")).length, 4);
  for (const expected of ['["release",-1,1]', '["release",-2,1]', '["resolve",6,5]']) {
    assert.ok(heard.includes(expected), String(heard));
  }
});

test("whatever comes back can be sent again", async (t) => {
  const play = fresh(session(t));
  const samples = await Promise.all(range(200).map((seed) => play.sample(seed)));
  const verdicts = await Promise.all(samples.map((sample, seed) => play.isSample(seed, sample)));
  assert.deepEqual(
    samples.filter((_, seed) => !verdicts[seed]),
    [],
  );
});

test("what would be changed is refused by name, and the session goes on", async (t) => {
  const vats = session(t);
  const play = fresh(vats);
  /** @type {[PromiseLike<unknown>, RegExp][]} */
  const refusals = [
    [play.invoice({ amount: 1, due: new Date(), dew: 1 }), /dew/],
    [play.invoice({ due: new Date() }), /amount/],
    [play.sum(2 ** 53 + 2, 0), /whole number/],
    [play.sum(2n ** 63n, 0), /does not fit/],
    [play.echo("\ud800"), /surrogate/],
    [play.echo({ "\ud800": 1 }), /surrogate/],
    [play["\ud800"](), /surrogate/],
    [vats.lookup("\ud800"), /surrogate/],
    [vats["\ud800"](), /no method/],
  ];
  for (const [promise, message] of refusals) {
    const error = await failure(promise);
    assert.match(error.message, message);
    assert.equal(error.certainty, "NOT_RUN");
  }
  assert.equal(await play.sum(2n ** 53n + 2n, 1), 2n ** 53n + 3n);
});

test("an error keeps its message whatever else it has, and what it had is released", async (t) => {
  const play = fresh(session(t));
  const inside = new Recorder();
  const odd = { url: new URL("https://localhost/"), at: new Date(Number.NaN), data: new Float64Array(1), inside };
  const errors = [
    [Object.assign(new RangeError("too far"), odd), "RangeError too far THREW"],
    [new Error("outer", { cause: Object.assign(new Error("inner"), { headers: new Headers() }) }), "Error outer THREW"],
    [Object.assign(new Error(), { name: 7, message: 404 }), "Error 404 THREW"],
    [Object.assign(new Error("lost"), { type: "VatEnded", certainty: "UNKNOWN" }), "VatEnded lost UNKNOWN"],
    [{ message: "plain", url: odd.url }, "Error plain THREW"],
    [42, "Error 42 THREW"],
  ];
  class Thrower extends RpcTarget {
    /** @param {number} index */
    add(index) {
      throw errors[index][0];
    }
  }
  for (const [index, [, expected]] of errors.entries()) {
    const error = await failure(play.tell(new Thrower(), index));
    assert.equal(`${error.type} ${error.message} ${error.certainty}`, expected);
  }
  const passed = new Recorder();
  assert.equal((await play.echo(Object.assign(new Error("a value"), { ...odd, inside: passed }))).message, "a value");
  await until(() => passed.isDisposed);
});

test("references inside a refused value are released", async (t) => {
  const vats = session(t);
  const play = fresh(vats);
  class Giver extends RpcTarget {
    /** @param {unknown} gift */
    constructor(gift) {
      super();
      this.gift = gift;
    }

    add() {
      return this.gift;
    }
  }
  /** @type {((inside: Recorder) => PromiseLike<unknown>)[]} */
  const refusals = [
    (inside) => play.echo([inside, new URL("https://localhost/")]),
    (inside) => play.echo([inside, "\ud800"]),
    (inside) => play.echo([inside, play.refuse("no")]),
    (inside) => play.echo({ inside, valueOf: 1 }),
    (inside) => play.sum(inside, 1),
    (inside) => play.nothing(inside),
    (inside) => play(inside),
    (inside) => vats.nothing(inside),
    (inside) => vats.lookup(inside),
    (inside) => play.tell(new Giver([inside, new URL("https://localhost/")]), 0),
    (inside) => play.tell(new Giver([inside, "\ud800"]), 0),
    (inside) => play.tell(new Recorder(), { inside, valueOf: 1 }),
    (inside) => play.echo(new ReadableStream({ start: (stream) => stream.enqueue(inside) })),
  ];
  for (const refusal of refusals) {
    const inside = new Recorder();
    await failure(refusal(inside));
    const deadline = Date.now() + 20_000;
    await until(() => inside.isDisposed || Date.now() > deadline);
    assert.ok(inside.isDisposed, String(refusal));
  }
});

test("an error inside a value comes back as an error", async (t) => {
  const play = fresh(session(t));
  const { cause } = await play.echo({ cause: Object.assign(new RangeError("no such seat"), { seat: 7 }) });
  assert.ok(cause instanceof RangeError);
  assert.equal(cause.message, "no such seat");
  assert.equal(Reflect.get(cause, "seat"), 7);

  const lookalike = {
    certainty: "THREW",
    type: "a",
    message: "b",
    origin: "c",
    details: "an error has no room for this",
  };
  assert.deepEqual({ ...(await play.echo(lookalike)) }, lookalike);
});
