import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, failure, openSocket, Recorder, range, session } from "./cluster.js";

/** @typedef {import("./cluster.js").Stub} Stub */

/**
 * Makes random calls on one object through a reference that keeps changing its form: a promise, a field of a result, a
 * promise for a promise, an awaited stub. Each form is made from the last, so E-order is the order of the program.
 * @param {Stub} vats
 * @param {number} seed
 */
async function play(vats, seed) {
  let state = seed;
  const below = (/** @type {number} */ bound) => {
    state = (Math.imul(state, 1103515245) + 12345) >>> 0;
    return (state >>> 16) % bound;
  };
  const anyVat = () => vats.lookup(`play-${below(3)}`);
  const recorder = new Recorder();
  const isOwn = seed % 2 === 0;
  let reference = isOwn ? anyVat().echo(recorder) : anyVat().fresh();
  let count = 0;
  for (const _ of range(60)) {
    const move = below(8);
    if (move < 2) {
      reference.add(count++);
    } else if (move < 4) {
      reference.add(anyVat().echo(count++));
    } else if (move === 4) {
      reference = anyVat().echo(reference);
    } else if (move === 5) {
      reference = anyVat().echo({ inside: [reference] }).inside[0];
    } else if (move === 6) {
      reference = anyVat().echo(vats.promise(reference));
    } else {
      reference = await reference;
    }
  }
  await reference.add(count++);
  assert.deepEqual(isOwn ? recorder.seen : [...(await reference.items())], range(count), `seed ${seed}`);
}

test("random programs see their calls in order", async (t) => {
  const vats = session(t);
  await Promise.all(range(200).map((seed) => play(vats, seed)));
});

test("a call on a field of a result goes before the calls of those who are passed the result", async (t) => {
  const vats = session(t);
  const [play, other] = [await vats.lookup("play-0").fresh(), await vats.lookup("play-0").fresh()];
  for (const isSettled of [false, true]) {
    const [account, gate] = [await play.fresh(), await play.fresh()];
    const pair = isSettled ? play.echo([account]) : gate.held();
    await play.name();
    const opened = pair[0].add(isSettled ? gate.held() : "open");
    const deposited = other.tellFirst(vats.promise(pair), "deposit");
    await play.name();
    gate.settle(isSettled ? "open" : [account]);
    await Promise.all([opened, deposited]);
    assert.deepEqual([...(await account.items())], ["open", "deposit"]);
  }
});

test("no call runs after one that the end of its socket has failed", async (t) => {
  const reader = await session(t).lookup("play-0");
  const socket = openSocket();
  const vats = connect(socket);
  const play = await vats.lookup("play-0");
  const [account, gate] = [await play.fresh(), await play.fresh()];
  play.put("ending", { account, gate, approver: new Recorder() });
  account.add("one");
  account.add(gate.tell(vats.promise(gate.held()), "two"));
  account.add("three");
  await play.name();
  await new Promise((resolve) => {
    socket.addEventListener("close", resolve);
    socket.close();
  });

  const kept = await reader.get("ending");
  await kept.gate.settle(kept.approver);
  await failure(kept.approver.add("again"));
  await sleep(500);
  assert.deepEqual([...(await kept.account.items())], ["one"]);
});

test("a decision is answered only once it is saved", async (t) => {
  const vats = session(t);
  const play = await vats.lookup("play-0").fresh();
  const resolver = await play.resolver();
  /** @type {string[]} */
  const answers = [];
  play.add("before");
  await Promise.all([
    vats.saved().then(() => answers.push("earlier calls")),
    resolver.resolve("approved").then(() => answers.push("decision")),
  ]);
  assert.deepEqual(answers, ["earlier calls", "decision"]);
});
