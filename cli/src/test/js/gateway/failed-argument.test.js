import assert from "node:assert/strict";
import { test } from "node:test";
import { Recorder, session } from "./cluster.js";

// This shows an open bug, so GatewayIT expects it to fail.

test("a call reaches a JavaScript object though a promise in its arguments has failed", async (t) => {
  const vats = session(t);
  const play = vats.lookup("play-0").fresh();
  const recorder = new Recorder();

  await Promise.allSettled([play.tell(recorder, vats.promise(play.refuse("no funds")))]);

  assert.equal(recorder.seen.length, 1);
});
