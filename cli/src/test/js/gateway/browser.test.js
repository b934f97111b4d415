import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";
import { startBrowser } from "../browser.js";
import { token, webs } from "./cluster.js";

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

test("a page from another origin calls vats, and is called", async (t) => {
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
