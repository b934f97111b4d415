import assert from "node:assert/strict";
import { test } from "node:test";
import { newHttpBatchRpcSession } from "capnweb";
import { WebSocket } from "ws";
import { session, token, webs } from "../gateway/cluster.js";

// Each way in has a trace and a parent of its own digit. ConsoleIT then looks for their spans at the collector.

/** @import {Stub} from "../gateway/cluster.js" */

/** @param {string} digit */
const traceparent = (digit, flags = "01") => `00-${digit.repeat(32)}-${digit.repeat(16)}-${flags}`;

/** @param {string} context */
const headers = (context) => ({ authorization: `Bearer ${token}`, traceparent: context });

/** @param {Stub} vats */
const call = async (vats) => assert.equal(typeof (await vats.lookup("boston").via("tokyo").referrals()), "number");

/** @param {string} context */
async function post(context) {
  const body = '{"vat": "boston", "method": "via", "arguments": ["tokyo"], "then": [{"method": "referrals"}]}';
  const response = await fetch(`${webs[0]}/call`, { method: "POST", headers: headers(context), body });
  assert.equal(response.status, 200, await response.text());
}

test("a context that is not sampled, or not valid, does not stop its call", async () => {
  await post(traceparent("e", "00"));
  await post(traceparent("0"));
  await post("nonsense");
});

test("a plain POST", () => post(traceparent("a")));

test("an HTTP batch", () =>
  call(newHttpBatchRpcSession(new Request(`${webs[0]}/rpc`, { headers: headers(traceparent("b")) }))));

test("a WebSocket's header", (t) => {
  /** @type {Stub} */
  const socket = new WebSocket(`${webs[0].replace("http", "ws")}/rpc`, { headers: headers(traceparent("c")) });
  return call(session(t, socket));
});

test("the method trace", (t) => {
  const vats = session(t);
  vats.trace(traceparent("d"));
  return call(vats);
});
