import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { RpcTarget } from "capnweb";
import { Recorder, session } from "./cluster.js";

const cycle = { type: "Cycle", certainty: "NOT_RUN" };

/** @param {{ dup(): unknown }} choice */
function picker(choice) {
  return new (class extends RpcTarget {
    next() {
      return choice.dup();
    }
  })();
}

test("a call that holds back the answer that it needs fails, and later calls run", async (t) => {
  const root = session(t).lookup("play-0");
  const play = await root.fresh();
  const name = root.nextOf(picker(play)).fresh().name();
  const added = play.add(name);
  play.add("later");

  await assert.rejects(async () => await added, cycle);
  assert.equal(await name, "play-0");
  assert.deepEqual([...(await play.items())], ["later"]);
});

test("a call that holds back its answer through other calls fails", async (t) => {
  const vats = session(t);
  const root = vats.lookup("play-0");
  const [ann, bob, cy] = [await root.fresh(), await root.fresh(), await root.fresh()];
  const added = ann.add(vats.lookup("play-1").nextOf(picker(cy)).name());
  const passing = bob.add(ann);
  const needing = cy.add(passing);

  await assert.rejects(async () => await added, cycle);
  assert.equal(await needing, 1);
});

test("a call that needs an answer waits on while another, slow call holds that back", async (t) => {
  const root = session(t).lookup("play-0");
  const [ann, bob, slow] = [await root.fresh(), await root.fresh(), await root.fresh()];
  const chosen = root.nextOf(picker(ann));
  const needing = bob.add(chosen.name());
  ann.add(slow.held());
  const second = chosen.add("second");
  await sleep(2000);
  slow.settle("first");

  assert.equal(await needing, 1);
  assert.equal(await second, 2);
});

test("a call to JavaScript that needs the result of the next one fails, and that one runs", async (t) => {
  const play = await session(t).lookup("play-0").fresh();
  class Named extends Recorder {
    name() {
      this.seen.push("name");
      return "own";
    }
  }
  const recorder = new Named();
  const own = await play.echo(recorder);
  const added = play.addNameOfHeld(own);
  await play.name();
  play.settle(own);

  await assert.rejects(async () => await added, { type: "Cycle" });
  await play.tell(own, 1);
  assert.deepEqual(recorder.seen, ["name", 1]);
});

test("one whose argument is only slow keeps its place", async (t) => {
  const play = await session(t).lookup("play-0").fresh();
  const recorder = new Recorder();
  const own = await play.echo(recorder);
  await play.tellHeldThen(own, 2);
  await sleep(2000);
  play.settle(1);

  await play.tell(own, 3);
  assert.deepEqual(recorder.seen, [1, 2, 3]);
});

test("two calls that each hold back the answer that the other needs both fail", async (t) => {
  const root = session(t).lookup("play-0");
  const [ann, bob] = [await root.fresh(), await root.fresh()];
  const first = ann.add(root.nextOf(picker(bob)).fresh().name());
  const second = bob.add(root.nextOf(picker(ann)).fresh().name());

  await assert.rejects(async () => await first, cycle);
  await assert.rejects(async () => await second, cycle);
});
