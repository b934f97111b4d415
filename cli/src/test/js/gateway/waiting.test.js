import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openSocket, Recorder, range, session, token, until, webs } from "./cluster.js";

// The nodes have heaps of 256 MiB, which the requests that wait here would fill if they were all kept.

/**
 * @param {string} vat
 * @param {unknown} item
 * @param {string} key
 */
async function addOnceHeldHasSettled(vat, item, key) {
  const calls = [{ method: "held" }, { method: "add", arguments: [1] }];
  const response = await fetch(`${webs[0]}/call`, {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, "idempotency-key": key },
    body: `{"vat": "${vat}", "method": "count", "arguments": [${JSON.stringify(item)}], "then": ${JSON.stringify(calls)}}`,
  });
  await response.text();
  return response.status;
}

test("POSTs that wait for their results hold neither memory nor other callers", async (t) => {
  const play = session(t).lookup("play-1");
  const rows = range(10_000).map((id) => ({ id }));
  const large = "x".repeat(3 << 20);
  const items = [...range(250).map(() => rows), ...range(12).map(() => large)];
  /** @type {Promise<number>[]} */
  const statuses = [];
  for (const [index, item] of items.entries()) {
    statuses.push(addOnceHeldHasSettled("play-1", item, `waiting-${index}`));
    await until(async () => (await play.items()).length > index - (item === large ? 1 : 10));
  }
  await until(async () => (await play.items()).length === items.length);
  play.settle(await play.fresh());

  assert.deepEqual(new Set(await Promise.all(statuses)), new Set([200]));
});

test("calls that wait for their caller's own answers do not keep those from being read", async (t) => {
  const vats = session(t);
  const [asker, adder] = [vats.lookup("play-0"), vats.lookup("play-2")];
  const recorder = new Recorder();

  const passedOn = await Promise.all(range(1100).map(() => adder.sum(asker.tell(recorder, 0), 0)));
  const calledBack = await Promise.all(range(15_000).map(() => asker.tell(recorder, 0)));

  assert.deepEqual([new Set(passedOn).size, new Set(calledBack).size], [1100, 15_000]);
});

test("sockets that go on sending while nothing can be saved are slowed", async (t) => {
  const others = String(process.env.OTHER_NODES).split(",").map(Number);
  /** @type {WebSocket[]} */
  const sockets = [];
  /** @type {import("./cluster.js").Stub[]} */
  const plays = [];
  // Many handshakes at once can outlast the port's limit on a busy machine.
  for (const index of range(60)) {
    sockets.push(openSocket());
    plays.push(await session(t, sockets[index]).lookup("play-0").fresh());
  }
  const load = "x".repeat(100_000);
  /** @param {NodeJS.Signals} signal */
  const signalOthers = (signal) => others.map((node) => process.kill(node, signal));
  const sent = sockets.map(() => 0);
  signalOthers("SIGSTOP");
  try {
    for (const _ of range(60)) {
      for (const [index, socket] of sockets.entries()) {
        if (socket.bufferedAmount < load.length) {
          plays[index].count(load)[Symbol.dispose]();
          sent[index]++;
        }
      }
      await sleep(50);
    }
  } finally {
    signalOthers("SIGCONT");
  }

  assert.deepEqual(await Promise.all(plays.map(async (play) => (await play.items()).length)), sent);
});
