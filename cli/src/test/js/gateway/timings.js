// Times calls through the gateway. It needs the vats of Players.createRing, and the variables of `vatline env`.
// Words choose the timings by name. DELAY_MILLIS delays all that goes to and from the node by that much.
import { once } from "node:events";
import { Agent, request } from "node:https";
import { createConnection, createServer } from "node:net";
import { batch, connect, openSocket, range, token, webs } from "./cluster.js";

const SECONDS = Number(process.env.SECONDS_EACH ?? 2);
const agent = new Agent({ keepAlive: true });

/**
 * Keeps each of the callers busy: once to warm up, and once to be measured.
 * @param {string} name
 * @param {(() => PromiseLike<unknown>)[]} callers
 */
async function time(name, callers) {
  if (process.argv.length > 2 && !process.argv.slice(2).some((word) => name.includes(word))) {
    return;
  }
  /** @type {number[]} */
  let millis = [];
  let seconds = 0;
  for (const _ of range(2)) {
    millis = [];
    const start = performance.now();
    const work = async (/** @type {() => PromiseLike<unknown>} */ call) => {
      for (let now = performance.now(); now < start + 1000 * SECONDS; now = performance.now()) {
        await call();
        millis.push(performance.now() - now);
      }
    };
    await Promise.all(callers.map(work));
    seconds = (performance.now() - start) / 1000;
  }
  millis.sort((first, second) => first - second);
  const at = (/** @type {number} */ part) => millis[Math.floor(part * millis.length)].toFixed(1);
  console.log(`${name}: ${Math.round(millis.length / seconds)} a second, median ${at(0.5)} ms, p99 ${at(0.99)} ms`);
}

/** @param {Record<string, string>} headers */
function post(headers, path = "call") {
  return new Promise((resolve, reject) => {
    const options = { method: "POST", agent, headers: { authorization: `Bearer ${token}`, ...headers } };
    request(`${webs[0]}/${path}`, options, (response) =>
      response.resume().on("end", () => {
        if (response.statusCode === 307) {
          resolve(post(headers, response.headers.location));
        } else {
          (response.statusCode === 200 ? resolve : reject)(null);
        }
      }),
    ).end(JSON.stringify({ vat: "play-0", method: "sum", arguments: [1, 2] }));
  });
}

/** @param {import("./cluster.js").Stub} start */
const chain = (start) => range(10).reduce((hop) => hop.next(), start);

/** @param {import("./cluster.js").Stub} start */
async function awaitEachHop(start) {
  let hop = start;
  for (const _ of range(10)) {
    hop = await hop.next();
  }
}

async function useNewSocket() {
  const socket = openSocket();
  await connect(socket).lookup("play-0").name();
  socket.close();
}

/** @param {number} millis */
async function delayNode(millis) {
  const node = new URL(webs[0]);
  const server = createServer({ noDelay: true }, (near) => {
    const far = createConnection({ host: node.hostname, port: Number(node.port), noDelay: true });
    near.on("data", (bytes) => setTimeout(() => far.write(bytes), millis));
    far.on("data", (bytes) => setTimeout(() => near.write(bytes), millis));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  webs[0] = `https://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

if (process.env.DELAY_MILLIS) {
  await delayNode(Number(process.env.DELAY_MILLIS));
}
const play = await connect().lookup("play-0");
const megabyte = Buffer.alloc(1 << 20, "vat");
const rows = range(10_000).map((id) => ({ id, name: `row ${id}`, price: id / 4 }));
const times = (/** @type {number} */ count, /** @type {() => PromiseLike<unknown>} */ call) => Array(count).fill(call);

await time(
  "small, 1000 in flight",
  times(1000, () => play.sum(1, 2)),
);
await time(
  "small, one at a time",
  times(1, () => play.sum(1, 2)),
);
await time(
  "1 MiB of bytes each way, 4 in flight",
  times(4, () => play.echo(megabyte)),
);
await time(
  "10,000 records each way, 2 in flight",
  times(2, () => play.echo(rows)),
);
await time(
  "chain of ten hops, pipelined",
  times(1, () => chain(play)),
);
await time(
  "chain of ten hops, in a batch",
  times(1, () => chain(batch().lookup("play-0"))),
);
await time(
  "chain of ten hops, each awaited",
  times(1, () => awaitEachHop(play)),
);
await time(
  "POST, 32 in flight",
  times(32, () => post({})),
);
await time(
  "POST with a key, 32 in flight",
  times(32, () => post({ "idempotency-key": crypto.randomUUID() })),
);
await time("new socket and one call, 16 in flight", times(16, useNewSocket));

/** @type {import("./cluster.js").Stub[]} */
const many = [];
while (process.argv.includes("sockets") && many.length < 2000) {
  many.push(...(await Promise.all(range(100).map(() => connect().lookup("play-0")))));
}
if (many.length > 0) {
  await time(
    "2000 sockets, one call in flight on each",
    many.map((each) => () => each.sum(1, 2)),
  );
}
process.exit(0);
