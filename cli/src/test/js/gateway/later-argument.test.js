import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { session } from "./cluster.js";

// This shows an open bug, so GatewayIT expects it to fail.

test("a call whose argument waits for a later call on the same reference gets an answer", async (t) => {
  const play = await session(t).lookup("play-0").fresh();
  const added = play.add(play.held());
  play.settle(1);

  const answered = Promise.allSettled([added]).then(() => "answered");
  assert.equal(await Promise.race([answered, sleep(2000, "still waiting")]), "answered");
});
