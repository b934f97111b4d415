import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { batch, failure, keyedPost, openSocket, session, until } from "./cluster.js";

/** @param {string[]} words */
async function vatline(...words) {
  return (await promisify(execFile)(String(process.env.VATLINE_LAUNCHER), words)).stdout.trim();
}

test("a wrong token opens nothing", async (t) => {
  const [overSocket, inBatch] = await Promise.all([
    failure(session(t, openSocket("vatk_wrong")).lookup("play-0")),
    failure(batch("vatk_wrong").lookup("play-0")),
  ]);
  assert.match(overSocket.message, /WebSocket connection failed/);
  assert.match(inBatch.message, /401/);
});

test("a token reaches only its vats, and its sessions end when it is revoked", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "vatline-token-"));
  t.after(() => rmSync(folder, { recursive: true }));
  await vatline("token", "create", "shop", join(folder, "token"), "--names", "play-1");
  const secret = readFileSync(join(folder, "token"), "utf8").trim();
  const vats = session(t, openSocket(secret));
  const play = await vats.lookup("play-1").fresh();
  assert.equal((await failure(vats.lookup("play-0"))).type, "NotAllowed");
  assert.equal((await failure(batch(secret).lookup("play-0"))).type, "NotAllowed");
  const unsettled = failure(play.held());
  await vats.lookup("play-1").put("revoked", play);
  const hops = [{ method: "count", arguments: [1] }, { method: "held" }];
  // biome-ignore lint/suspicious/noThenProperty: It is a key of the request.
  const posted = keyedPost("revoked", { vat: "play-1", method: "get", arguments: ["revoked"], then: hops }, secret);
  await until(async () => (await play.items()).length > 0);

  await vatline("token", "revoke", "shop");

  const error = await unsettled;
  assert.match(error.message, /revoked/);
  assert.equal(error.certainty, "UNKNOWN");
  const answer = await posted;
  assert.equal(answer.status, 502);
  assert.equal((await answer.json()).error.certainty, "UNKNOWN");
  assert.match((await failure(play.add(1))).message, /revoked/);
  assert.match((await failure(batch(secret).lookup("play-1"))).message, /401/);
});
