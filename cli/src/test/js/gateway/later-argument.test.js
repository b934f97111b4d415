import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { RpcTarget } from "capnweb";
import { Recorder, session } from "./cluster.js";

// These show an open bug, so GatewayIT runs one at a time, and expects it to fail.
const ring = process.env.RING;

/** @param {unknown} call */
async function isAnswered(call) {
  const answered = Promise.allSettled([call]).then(() => "answered");
  assert.equal(await Promise.race([answered, sleep(2000, "still waiting")]), "answered");
}

if (ring === "call") {
  test("a call whose argument waits for a later call on the same reference gets an answer", async (t) => {
    const play = await session(t).lookup("play-0").fresh();
    const added = play.add(play.held());
    play.settle(1);

    await isAnswered(added);
  });
} else if (ring === "step") {
  test("a call gets an answer though it waits for a step, which waits for a later call", async (t) => {
    const root = session(t).lookup("play-0");
    const play = await root.fresh();
    class Picker extends RpcTarget {
      add() {
        return play.dup();
      }
    }

    await isAnswered(play.add(root.certaintyOfTelling(new Picker(), 1)));
  });
} else {
  test("a call to JavaScript is answered though its argument waits for another to that object", async (t) => {
    const root = session(t).lookup("play-0");
    const play = await root.fresh();
    const own = await play.echo(new Recorder());
    await play.tellHeldThen(own, 1);

    await isAnswered(play.settle(root.tell(own, 2)));
  });
}
