import assert from "node:assert/strict";
import { test } from "node:test";
import WebSocket from "ws";
import { failure, openSocket, range, session, token, webs } from "./cluster.js";

// On a node with a heap of 256 MiB a session may hold 32 MiB. Each of these asks for more.

test("results that are never awaited are forgotten, and references are not", async (t) => {
  const vats = session(t);
  const play = vats.lookup("play-0").fresh();
  const first = play.bytes(1 << 20);
  for (const _ of range(300)) {
    play.bytes(1 << 20);
  }
  const last = play.bytes(3);
  assert.equal(await play.add(1), 1);
  assert.equal((await failure(first)).type, "ResultGone");
  assert.equal((await last).length, 3);
});

test("plain results that were passed as promises are forgotten too", async (t) => {
  const vats = session(t);
  const play = await vats.lookup("play-0").fresh();
  for (const _ of range(80)) {
    assert.equal(await play.length(vats.promise(play.bytes(1 << 20))), 1 << 20);
  }
});

test("results wait in the cluster for a caller who is slow to read", async (t) => {
  const socket = openSocket();
  const play = await session(t, socket).lookup("play-0").fresh();
  const flow = /** @type {import("ws").WebSocket} */ (/** @type {unknown} */ (socket));
  const sizes = range(150).map(() => play.bytes(1 << 20).then((/** @type {Uint8Array} */ bytes) => bytes.length));
  flow.pause();
  await new Promise((resolve) => setTimeout(resolve, 1500));
  flow.resume();
  assert.deepEqual(new Set(await Promise.all(sizes)), new Set([1 << 20]));
});

test("a long answer has pings in it, so that a slow reader can show that it is alive", async (t) => {
  const socket = openSocket();
  const play = await session(t, socket).lookup("play-0").fresh();
  let pings = 0;
  /** @type {import("ws").WebSocket} */ (/** @type {unknown} */ (socket)).on("ping", () => pings++);
  const text = "€".repeat(1 << 18);

  assert.equal(await play.echo(text), text);
  assert.ok(pings >= 11, `${pings} pings`);
});

test("a socket is never owed as many pongs as would make the package ws end it", async (t) => {
  const socket = new WebSocket(`${webs[0].replace("http", "ws")}/rpc`, ["bearer", token], { autoPong: false });
  let pings = 0;
  socket.on("ping", () => pings++);
  const play = await session(t, /** @type {any} */ (socket))
    .lookup("play-0")
    .fresh();

  for (const _ of range(8)) {
    await play.bytes(1 << 20);
  }
  assert.ok(pings < 60, `${pings} pings`);
});

test("a session that hoards references is cut by name, and others go on", async (t) => {
  const vats = session(t);
  const play = await vats.lookup("play-0").fresh();
  const hoard = async () => {
    for (;;) {
      await play.selves(5000);
    }
  };
  const error = await failure(hoard());
  assert.equal(error.type, "ConnectionCut");
  assert.match(error.message, /dispose/);
  assert.equal(await session(t).lookup("play-0").name(), "play-0");
});

test("a session that disposes of its references can take any number", async (t) => {
  const play = await session(t).lookup("play-0").fresh();
  for (const _ of range(15)) {
    (await play.selves(5000))[Symbol.dispose]();
  }
  assert.equal(await play.add(1), 1);
});

test("a value that names its own parts is refused once it would unfold too far", async (t) => {
  const vats = session(t);
  const doubled = (/** @type {number} */ times) =>
    range(times).reduce(
      (/** @type {import("./cluster.js").Stub} */ value) => vats.promise([value, value]),
      vats.promise(1),
    );
  const play = vats.lookup("play-0").fresh();
  assert.equal((await failure(doubled(30))).type, "ValueTooLarge");
  const refused = await failure(play.echo(doubled(30)));
  assert.deepEqual([refused.type, refused.certainty], ["ValueTooLarge", "NOT_RUN"]);
  assert.deepEqual(await doubled(2), [
    [1, 1],
    [1, 1],
  ]);
});
