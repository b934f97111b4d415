import assert from "node:assert/strict";
import { test } from "node:test";
import { Recorder, range, session } from "./cluster.js";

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
