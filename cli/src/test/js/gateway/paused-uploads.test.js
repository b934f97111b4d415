import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { keyedPost, range, token, webs } from "./cluster.js";

const authorization = `Bearer ${token}`;

test("a token's GETs go on while its uploads pile up for a paused vat", async (t) => {
  assert.equal((await keyedPost("first", { vat: "play-0", method: "name" })).status, 200);
  execFileSync(String(process.env.VATLINE_LAUNCHER), ["pause", "play-0"]);
  const body = JSON.stringify({ vat: "play-0", method: "count", arguments: ["x".repeat(1 << 20)] });
  const stop = new AbortController();
  t.after(() => stop.abort());
  let sent = 0;
  const upload = async () => {
    while (sent < 300) {
      const headers = { authorization, prefer: "respond-async", "idempotency-key": `upload-${sent++}` };
      await (await fetch(`${webs[0]}/call`, { method: "POST", headers, body, signal: stop.signal })).text();
    }
  };
  range(8).map(() => upload().catch(() => {}));
  for (let before = -1; before < sent; await setTimeout(2000)) {
    before = sent;
  }

  // Behind the uploads, each of these would wait for many seconds, and together they would never end in time.
  for (const _ of range(100)) {
    const answer = await fetch(`${webs[0]}/call/first`, { headers: { authorization } });
    assert.deepEqual(await answer.json(), { result: "play-0" });
  }
});
