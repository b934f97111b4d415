import assert from "node:assert/strict";
import { test } from "node:test";
import { failure, openSocket, Recorder, session, token, webs } from "./cluster.js";

const [, second, third] = String(process.env.NODES).split(",").map(Number);

/** @param {WebSocket} socket */
function closeCode(socket) {
  return new Promise((resolve) => socket.addEventListener("close", (event) => resolve(event.code)));
}

test("a node that is told to stop ends its sockets' sessions, so no vat waits for their listeners", async (t) => {
  const socket = openSocket(token, webs[1]);
  const closed = closeCode(socket);
  await session(t, socket).lookup("play-0").put("listener", new Recorder());
  const play = await session(t).lookup("play-0");
  const listener = await play.get("listener");
  assert.equal(await play.tell(listener, 1), 1);

  process.kill(second, "SIGTERM");
  assert.equal(await closed, 1001);
  assert.equal((await failure(play.tell(listener, 2))).type, "VatEnded");
});

test("a node that hears no other ends its sockets' sessions", async (t) => {
  const play = await session(t).lookup("play-0").fresh();
  const waiting = failure(play.held());
  process.kill(third, "SIGKILL");

  const error = await waiting;
  assert.deepEqual([error.type, error.certainty], ["Unavailable", "UNKNOWN"]);
});
