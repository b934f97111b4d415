import assert from "node:assert/strict";
import { test } from "node:test";
import { keyedPost, session } from "./cluster.js";

// This shows an open bug, so GatewayIT expects it to fail.

test("a decimal that is sent back as plain data is still a number", async (t) => {
  const play = session(t).lookup("play-0");
  await play.put("invoice", await play.invoice({ amount: "12.50", due: new Date(0) }));

  const answer = await keyedPost("plain decimal", { vat: "play-0", method: "get", arguments: ["invoice"] });
  assert.match(await answer.text(), /"amount":12\.50/);
});
