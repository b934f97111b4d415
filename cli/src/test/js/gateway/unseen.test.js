import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { batch, connect, failure, openSocket, until } from "./cluster.js";

const failures = (/** @type {string[]} */ ...words) =>
  execFileSync(String(process.env.VATLINE_LAUNCHER), ["failures", ...words], { encoding: "utf8" });

test("a failure that JavaScript never looked at goes to the operator's list", async () => {
  const socket = openSocket();
  const play = connect(socket).lookup("play-0");
  play.refuse("ignored early");
  play.refuse("ignored in a chain").add(1);
  await failure(play.refuse("awaited"));
  await failure(play.refuse("awaited in a chain").add(1));
  play.refuse("ignored at the end");
  socket.close();
  const vats = batch();
  vats.lookup("play-1").refuse("ignored in a batch");
  await vats.saved();

  /** @type {{id: string, message: string}[]} */
  let listed = [];
  const mine = () => listed.map((each) => each.message).filter((message) => /^(ignored|awaited)/.test(message));
  await until(() => {
    listed = JSON.parse(failures("--json")).failures;
    return mine().length >= 4;
  });
  failures("--dismiss", listed.map((each) => each.id).join(","));
  assert.deepEqual(mine().sort(), ["ignored at the end", "ignored early", "ignored in a batch", "ignored in a chain"]);
});
