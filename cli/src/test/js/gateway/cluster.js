import { newHttpBatchRpcSession, newWebSocketRpcSession, RpcTarget } from "capnweb";
import { WebSocket } from "ws";

// Node 20 has no WebSocket of its own.
Object.assign(globalThis, { WebSocket });

/**
 * A stub of a Java interface, which has no declaration in JavaScript.
 * @typedef {any} Stub
 */

/** The web port of each node. */
export const webs = String(process.env.VATLINE_WEB).split(",");
export const token = String(process.env.VATLINE_TOKEN);

export function openSocket(secret = token, web = webs[0]) {
  return new globalThis.WebSocket(`${web.replace("http", "ws")}/rpc`, ["bearer", secret]);
}

/** @returns {Stub} */
export function connect(socket = openSocket()) {
  return newWebSocketRpcSession(socket);
}

/**
 * A session that ends with the test.
 * @param {import("node:test").TestContext} test
 * @returns {Stub}
 */
export function session(test, socket = openSocket()) {
  test.after(() => socket.close());
  return connect(socket);
}

/** @returns {Stub} */
export function batch(secret = token) {
  return newHttpBatchRpcSession(new Request(`${webs[0]}/rpc`, { headers: { authorization: `Bearer ${secret}` } }));
}

/**
 * Sends a call to the first node with an idempotency key.
 * @param {string} key
 * @param {unknown} call
 */
export function keyedPost(key, call, secret = token) {
  return fetch(`${webs[0]}/call`, {
    method: "POST",
    headers: { authorization: `Bearer ${secret}`, "idempotency-key": key },
    body: JSON.stringify(call),
  });
}

/**
 * Cap'n Web's promises are functions, which `assert.rejects` would call.
 * @param {PromiseLike<unknown>} promise
 * @returns {Promise<Error & {type: string, certainty: string, origin: string}>}
 */
export async function failure(promise) {
  const value = await promise.then(
    (result) => ({ result }),
    (error) => ({ error }),
  );
  if ("error" in value) {
    return value.error;
  }
  throw new Error(`expected a failure, and got ${value.result}`);
}

/** @param {() => boolean | Promise<boolean>} condition */
export async function until(condition) {
  while (!(await condition())) {
    await new Promise((resolve) => setTimeout(resolve, 20));
  }
}

/** @param {number} length */
export function range(length) {
  return Array.from({ length }, (_, index) => index);
}

/** The JavaScript form of a Playground's `add`. */
export class Recorder extends RpcTarget {
  /** @type {unknown[]} */
  seen = [];
  isDisposed = false;

  /** @param {unknown} item */
  add(item) {
    return this.seen.push(item);
  }

  fail() {
    throw new RangeError("too far");
  }

  [Symbol.dispose]() {
    this.isDisposed = true;
  }
}
