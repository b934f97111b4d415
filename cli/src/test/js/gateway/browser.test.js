import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { request as ask } from "node:https";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { startBrowser } from "../browser.js";
import { session, token, webs } from "./cluster.js";

/**
 * Runs in the page.
 * @param {{web: string, secret: string, library: string}} given
 */
async function useVats({ web, secret, library }) {
  const { newHttpBatchRpcSession, newWebSocketRpcSession, RpcTarget } = await import(library);
  const chain = (/** @type {import("./cluster.js").Stub} */ vats) =>
    Array.from({ length: 10 })
      .reduce((/** @type {import("./cluster.js").Stub} */ hop) => hop.next(), vats.lookup("play-0"))
      .name();
  class Page extends RpcTarget {
    /** @param {string} text */
    add(text) {
      document.title = text;
      return 1;
    }
  }
  const headers = { authorization: `Bearer ${secret}` };
  const vats = newWebSocketRpcSession(new WebSocket(`${web.replace("http", "ws")}/rpc`, ["bearer", secret]));
  const play = vats.lookup("play-0");
  await play.tell(new Page(), "called by a vat");
  const body = JSON.stringify({ vat: "play-0", method: "sum", arguments: [1, 2] });
  return {
    socket: await chain(vats),
    batch: await chain(newHttpBatchRpcSession(new Request(`${web}/rpc`, { headers }))),
    bytes: [...(await play.echo(Uint8Array.of(1, 254)))],
    error: await play.refuse("no").catch((/** @type {{type: string}} */ error) => error.type),
    plain: await (await fetch(`${web}/call`, { method: "POST", headers, body })).json(),
  };
}

/** @param {import("node:test").TestContext} t */
async function openPage(t) {
  const library = readFileSync(new URL(import.meta.resolve("capnweb")));
  const server = createServer((request, response) => {
    const isLibrary = request.url === "/capnweb.js";
    response.setHeader("content-type", isLibrary ? "text/javascript" : "text/html");
    response.end(isLibrary ? library : "<!doctype html><title>waiting</title>");
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const browser = await startBrowser();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}/`);
  return page;
}

test("a page from another origin calls vats, and is called", async (t) => {
  const page = await openPage(t);
  const results = await page.evaluate(useVats, { web: webs[0], secret: token, library: "/capnweb.js" });

  assert.deepEqual(results, {
    socket: "play-1",
    batch: "play-1",
    bytes: [1, 254],
    error: "Refusal",
    plain: { result: 3 },
  });
  assert.equal(await page.title(), "called by a vat");
});

/**
 * An HTTP relay to the nodes, each request to the next node. Once for each item that starts with "dropped", it closes the
 * browser's connection in place of passing on the answer to a POST that a node has taken.
 * @param {import("node:test").TestContext} t
 */
async function relay(t) {
  /** @type {{item: string, url: string, node: string}[]} */
  const taken = [];
  let requests = 0;
  const server = createServer(async (request, response) => {
    const body = await buffer(request);
    const node = webs[requests++ % webs.length];
    const { method, headers, url = "" } = request;
    const [answer] = await once(ask(node + url, { method, headers, agent: false }).end(body), "response");
    const content = await buffer(answer);
    const item = /dropped [^"]*/.exec(String(body))?.[0];
    if (item && answer.statusCode !== 307) {
      taken.push({ item, url, node });
      if (taken.filter((each) => each.item === item).length === 1) {
        request.socket.destroy();
        return;
      }
    }
    response.writeHead(answer.statusCode, answer.headers).end(content);
  }).listen(0, "127.0.0.1");
  // A browser sends a request again only on a connection that it has kept.
  server.keepAliveTimeout = 0;
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return { web: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`, taken };
}

/**
 * Runs in the page.
 * @param {{web: string, secret: string, library: string, path: string, item: string}} given
 */
async function addOnce({ web, secret, library, path, item }) {
  const { newHttpBatchRpcSession } = await import(library);
  const request = new Request(web + path, { headers: { authorization: `Bearer ${secret}` } });
  if (path === "/rpc") {
    return newHttpBatchRpcSession(request)
      .lookup("play-2")
      .add(item)
      .then(
        () => "ran",
        (/** @type {{type: string, certainty: string}} */ error) => `${error.type} ${error.certainty}`,
      );
  }
  const body = JSON.stringify({ vat: "play-2", method: "add", arguments: [item] });
  const { error } = await (await fetch(request, { method: "POST", body })).json();
  return error ? `${error.type} ${error.certainty}` : "ran";
}

test("a POST that the browser sends again by itself does not run twice, on any node", async (t) => {
  const page = await openPage(t);
  const play = session(t).lookup("play-2");
  const times = async (/** @type {string} */ item) =>
    (await play.items()).filter((/** @type {unknown} */ each) => each === item).length;
  const { web, taken } = await relay(t);
  for (const path of ["/rpc", "/call"]) {
    const add = (/** @type {string} */ item) =>
      page.evaluate(addOnce, { web, secret: token, library: "/capnweb.js", path, item });
    assert.deepEqual([await add(`meant ${path}`), await add(`meant ${path}`)], ["ran", "ran"]);
    const outcome = await add(`dropped ${path}`);
    assert.deepEqual([await times(`meant ${path}`), await times(`dropped ${path}`), outcome], [2, 1, "Resent UNKNOWN"]);
    const [first, copy, ...more] = taken.splice(0);
    assert.deepEqual([copy.url, copy.node === first.node, more], [first.url, false, []]);
  }
});
