// Sends numbered notes on a promise for a target, which it resolves on the way, and prints what it was told.
// Usage: node caller.js WEB_ADDRESS PLAN
import { setTimeout as sleep } from "node:timers/promises";
import { newHttpBatchRpcSession, newWebSocketRpcSession, RpcTarget } from "capnweb";
import { WebSocket } from "ws";

globalThis.WebSocket = WebSocket;

const PATIENCE_MILLIS = 90_000;
const address = `${process.argv[2]}/rpc`;
const { vat, notes, openAt, isBatch } = JSON.parse(process.argv[3]);
const token = process.env.VATLINE_TOKEN;
const record = { isBroken: false, saved: 0, outcomes: [], calledBack: [] };

class Inbox extends RpcTarget {
  put(number) {
    record.calledBack.push(number);
    return number;
  }
}

function connect() {
  return isBatch
    ? newHttpBatchRpcSession(new Request(address, { headers: { authorization: `Bearer ${token}` } }))
    : newWebSocketRpcSession(new WebSocket(address.replace("https", "wss"), ["bearer", token]));
}

/** Each note's result is its place among the receipts. An error with no certainty comes from the connection. */
function outcomeOf(result, id) {
  return result.then(
    (place) => (place === id ? { certainty: "", type: "" } : { certainty: "", type: `Place${place}` }),
    (error) => {
      record.isBroken = true;
      return { certainty: error.certainty ?? "UNKNOWN", type: error.type ?? error.message };
    },
  );
}

function watch(result) {
  return result.then(
    () => true,
    () => {
      record.isBroken = true;
      return false;
    },
  );
}

setTimeout(() => {
  throw new Error(`no end in sight: ${JSON.stringify(record)}`);
}, PATIENCE_MILLIS);

const vats = connect();
const target = vats.lookup(vat);
const gate = target.gate();
const outcomes = [];
const others = isBatch ? [] : [watch(vats.lookup(`${vat}/actor`).fill(new Inbox(), notes))];
for (let id = 0; id < notes; id++) {
  if (id === openAt) others.push(watch(target.open()));
  outcomes.push(outcomeOf(gate.take({ id, stamp: id, pipelined: false, padding: "" }), id));
  if (isBatch) continue;
  others.push(
    watch(vats.saved()).then((isSaved) => {
      if (isSaved) record.saved = Math.max(record.saved, id + 1);
    }),
  );
  await sleep(100);
}
record.outcomes = await Promise.all(outcomes);
await Promise.all(others);
process.stdout.write(`${JSON.stringify(record)}\n`, () => process.exit(0));
