import assert from "node:assert/strict";
import { test } from "node:test";
import { Recorder, range, session, until } from "./cluster.js";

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
