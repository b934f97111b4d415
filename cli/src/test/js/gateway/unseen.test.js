import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { RpcTarget } from "capnweb";
import { batch, connect, failure, openSocket, session, until } from "./cluster.js";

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

test("a failure that JavaScript gave up waiting for goes to the list", async (t) => {
  const play = await session(t).lookup("play-0").fresh();
  /** @type {((error: Error) => void) | undefined} */
  let reject;
  class Slow extends RpcTarget {
    add() {
      return new Promise((_, fail) => {
        reject = fail;
      });
    }
  }
  const result = play.tell(new Slow(), 1);
  await Promise.race([result, until(() => reject !== undefined)]);
  result[Symbol.dispose]();
  await play.add(2);
  reject?.(new RangeError("too late"));

  /** @type {{id: string} | undefined} */
  let listed;
  await until(() => {
    /** @type {{id: string, message: string}[]} */
    const all = JSON.parse(failures("--json", "--type", "RangeError")).failures;
    listed = all.find((each) => each.message === "too late");
    return listed !== undefined;
  });
  failures("--dismiss", String(listed?.id));
});

test("also if its call was still waiting for an argument", async (t) => {
  const vats = session(t);
  const play = await vats.lookup("play-0").fresh();
  const other = await vats.lookup("play-1").fresh();
  /** @type {((value: number) => void) | undefined} */
  let resolve;
  class Slow extends RpcTarget {
    add() {
      return new Promise((give) => {
        resolve = give;
      });
    }
  }
  play.add(other.tell(new Slow(), 1));
  const result = play.refuse("given up while it waited");
  await Promise.race([result, until(() => resolve !== undefined)]);
  result[Symbol.dispose]();
  await other.add(2);
  resolve?.(1);

  /** @type {{id: string} | undefined} */
  let listed;
  await until(() => {
    /** @type {{id: string, message: string}[]} */
    const all = JSON.parse(failures("--json")).failures;
    listed = all.find((each) => each.message === "given up while it waited");
    return listed !== undefined;
  });
  failures("--dismiss", String(listed?.id));
});

test("and one that it waited for until its socket closed, while another call kept the session open", async (t) => {
  const socket = openSocket();
  const vats = connect(socket);
  const stays = session(t);
  const [first, second] = await Promise.all([vats.lookup("play-0").fresh(), vats.lookup("play-0").fresh()]);
  await vats.lookup("play-0").put("left behind", [first, second]);
  for (const holder of [first, second]) {
    const play = await vats.lookup("play-1").fresh();
    play.refuse(holder.held()).catch(() => {});
    await holder.add(1);
  }
  await new Promise((closed) => {
    socket.addEventListener("close", closed);
    socket.close();
  });
  const holders = await stays.lookup("play-0").get("left behind");
  await holders[0].settle("after the socket closed");
  await stays.lookup("play-1").fresh();
  await holders[1].settle("the last to wait");

  /** @type {{id: string} | undefined} */
  let listed;
  await until(() => {
    /** @type {{id: string, message: string}[]} */
    const all = JSON.parse(failures("--json")).failures;
    listed = all.find((each) => each.message === "after the socket closed");
    return listed !== undefined;
  });
  failures("--dismiss", String(listed?.id));
});

test("a wait for a result's field outlasts the result's disposal, and is given its failure", async (t) => {
  const play = await session(t).lookup("play-0").fresh();
  /** @type {((error: Error) => void) | undefined} */
  let reject;
  class Slow extends RpcTarget {
    add() {
      return new Promise((_, fail) => {
        reject = fail;
      });
    }
  }
  const result = play.tell(new Slow(), 1);
  const field = failure(Reflect.get(result, "field"));
  await until(() => reject !== undefined);
  result[Symbol.dispose]();
  await play.add(2);
  reject?.(new RangeError("too late for the whole"));

  assert.equal((await field).message, "too late for the whole");
});
