import assert from "node:assert/strict";
import { test } from "node:test";
import { keyedPost, token, until, webs } from "./cluster.js";

/**
 * @param {string} key
 * @param {unknown} call
 */
function start(key, call) {
  return fetch(`${webs[0]}/call`, {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, "idempotency-key": key, prefer: "wait=5, Respond-Async" },
    body: JSON.stringify(call),
  });
}

/** @param {string} path */
async function look(path, secret = token) {
  const response = await fetch(`${webs[1]}/${path}`, { headers: { authorization: `Bearer ${secret}` } });
  return { status: response.status, ...(await response.json()) };
}

/** @param {string} path */
async function outcome(path) {
  await until(async () => (await look(path)).status !== 202);
  return await look(path);
}

test("a caller leaves once its call is saved, and reads the outcome from another node", async () => {
  const key = "pay/1 + é?";
  const call = { vat: "play-1", method: "held" };
  const accepted = await start(key, call);
  const path = String(accepted.headers.get("location"));

  assert.equal(accepted.status, 202);
  assert.equal((await start(key, call)).status, 202);
  assert.equal((await start(key, { vat: "play-1", method: "name" })).status, 409);
  assert.deepEqual(await look(path), { status: 202, saved: true });

  await keyedPost("later-settle", { vat: "play-1", method: "settle", arguments: ["paid"] });
  assert.deepEqual(await outcome(path), { status: 200, result: "paid" });
  assert.deepEqual(await (await keyedPost(key, call)).json(), { result: "paid" });
});

test("a key is found at its location, and by its text", async () => {
  const inUtf8 = Buffer.from("crème-€").toString("latin1");
  for (const key of ["café-17", "é".repeat(255), inUtf8, ".", ".."]) {
    const accepted = await start(key, { vat: "play-1", method: "echo", arguments: [key] });
    const text = key === inUtf8 ? "crème-€" : key;
    const paths = [String(accepted.headers.get("location")), `call/?key=${encodeURIComponent(text)}`];
    for (const path of key.startsWith(".") ? paths : [...paths, `call/${encodeURIComponent(text)}`]) {
      assert.deepEqual(await outcome(path), { status: 200, result: key }, path);
    }
  }
  assert.equal((await look(`call/${encodeURIComponent("café-18")}`)).status, 404);
});

test("a location keeps its key out of the path unless no proxy would change it, and pages can read it", async () => {
  const call = { vat: "play-1", method: "name" };
  const plain = await start("Plain_key-1", call);
  const slashed = await start("a//b/../c", call);

  assert.equal(plain.headers.get("location"), "call/Plain_key-1");
  assert.equal(slashed.headers.get("location"), "call/?key=a%2F%2Fb%2F..%2Fc");
  assert.equal((await outcome("call/?key=a%2F%2Fb%2F..%2Fc")).status, 200);
  assert.equal(plain.headers.get("access-control-expose-headers"), "*");
});

test("a caller that drops its token at the redirect is told to send a key", async () => {
  const response = await fetch(`${webs[0]}/call?ticket=0.1.0`, { method: "POST", body: "{}" });

  assert.match((await response.json()).error.message, /Idempotency-Key/);
});

test("OPTIONS probes as a GET does, and otherwise names the methods", async () => {
  assert.equal(await (await fetch(`${webs[0]}/healthz`, { method: "OPTIONS" })).text(), "ok\n");
  const metrics = await fetch(`${webs[0]}/metrics`, { method: "OPTIONS" });
  assert.deepEqual([metrics.status, metrics.headers.get("allow")], [204, "GET"]);
});

test("a failure is read as its POST would have shown it", async () => {
  for (const [key, call] of Object.entries({
    "later-refused": { vat: "play-0", method: "refuse", arguments: ["no"] },
    "later-nowhere": { vat: "nowhere", method: "name" },
    "later-dropped": { vat: "play-0", method: "dropped" },
  })) {
    assert.equal((await start(key, call)).status, 202);
    const read = await outcome(`call/${key}`);
    const posted = await keyedPost(key, call);
    assert.deepEqual(read, { status: posted.status, ...(await posted.json()) });
    assert.ok(read.error);
  }
});

test("neither an unknown key nor a refused token says that the call did not run", async () => {
  const unknown = await look("call/never-used");
  const refused = await look("call/later-refused", "wrong");

  assert.deepEqual([unknown.status, unknown.error.type, unknown.error.certainty], [404, "NoSuchKey", "UNKNOWN"]);
  assert.equal(refused.status, 401);
  assert.notEqual(refused.error.certainty, "NOT_RUN");
  assert.equal((await look("call/")).status, 400);
  assert.equal((await look("call/%zz")).status, 400);
});
