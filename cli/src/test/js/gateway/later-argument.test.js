import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { RpcTarget } from "capnweb";
import { failure, Recorder, session } from "./cluster.js";

// Each waits for the node's minute, so they run together.
describe("a session is cut, and the calls that it held back never run,", { concurrency: true }, () => {
  test("if an argument waits for a later call on the same reference", async (t) => {
    const root = session(t).lookup("play-0");
    const play = await root.fresh();
    await root.put("held back", play);
    const added = play.add(play.held());
    play.settle(1);
    play.add(2);

    assert.match((await failure(added)).message, /held back later ones/);
    assert.deepEqual(await session(t).lookup("play-0").get("held back").items(), []);
  });

  test("if it waits for a callback's answer that passes that reference", async (t) => {
    const root = session(t).lookup("play-0");
    const play = await root.fresh();
    class Picker extends RpcTarget {
      next() {
        return play.dup();
      }
    }
    const added = play.add(root.nextOf(new Picker()).name());

    assert.match((await failure(added)).message, /held back later ones/);
  });

  test("if an argument for its own object waits for another call to that", async (t) => {
    const root = session(t).lookup("play-0");
    const play = await root.fresh();
    const recorder = new Recorder();
    const own = await play.echo(recorder);
    await play.tellHeldThen(own, 1);
    const settled = play.settle(root.tell(own, 2));

    assert.match((await failure(settled)).message, /held back later ones/);
    assert.deepEqual(recorder.seen, []);
  });
});
