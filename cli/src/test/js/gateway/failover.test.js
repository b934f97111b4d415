import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { openSocket, Recorder, range, session, token, until, webs } from "./cluster.js";

test("sessions go on when their own node is paused, and so loses its kernel", async (t) => {
  const open = () => session(t, openSocket(token, webs[1])).lookup("play-2").fresh();
  const [busy, idle] = await Promise.all([open(), open()]);
  await setTimeout(500);
  const early = range(500).map((number) => busy.add(number).then(Number));
  process.kill(Number(process.env.VICTIM), "SIGSTOP");
  await setTimeout(2500);
  process.kill(Number(process.env.VICTIM), "SIGCONT");
  await Promise.all([...early, busy.add(500), idle.add(0)]);
  assert.deepEqual([...(await busy.items())], range(501));
  assert.deepEqual([...(await idle.items())], [0]);
});

test("calls in both directions run once and in order while their vat's node is killed", async (t) => {
  const log = await session(t).lookup("play-1").fresh();
  const recorder = new Recorder();
  const own = await log.echo(recorder);
  const results = [];
  for (const number of range(2000)) {
    results.push(log.add(number).then(Number), log.tell(own, number).then(Number));
    if (number === 1000) {
      await until(() => recorder.seen.length > 0);
      process.kill(Number(process.env.VICTIM), "SIGKILL");
    }
  }
  assert.deepEqual(
    await Promise.all(results),
    range(2000).flatMap((number) => [number + 1, number + 1]),
  );
  assert.deepEqual(recorder.seen, range(2000));
});
