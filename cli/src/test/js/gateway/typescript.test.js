import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { after, test } from "node:test";
import { inspect } from "node:util";
import { range, session } from "./cluster.js";

const folder = mkdtempSync(join(tmpdir(), "vatline-typescript-"));
after(() => rmSync(folder, { recursive: true }));
symlinkSync(resolve("node_modules"), join(folder, "node_modules"));
writeFileSync(join(folder, "package.json"), '{"type": "module"}');
writeFileSync(join(folder, "playground.ts"), String(process.env.DECLARATIONS));

/** @param {string} command @param {string[]} words */
function run(command, ...words) {
  const { status, stdout, stderr } = spawnSync(command, words, { cwd: folder, encoding: "utf8" });
  assert.equal(status, 0, stdout + stderr);
  return stdout;
}

/** @param {string} file @param {string} source */
function compile(file, source) {
  writeFileSync(join(folder, file), source);
  const options = "--strict --skipLibCheck --module nodenext --target esnext --types node".split(" ");
  run(resolve("node_modules/.bin/tsc"), ...options, file);
}

test("a typed program compiles and runs, and its mistakes do not compile", () => {
  const jar = resolve("../../../../examples/payments/target/payments.jar");
  writeFileSync(join(folder, "payments.ts"), run(String(process.env.VATLINE_LAUNCHER), "typescript", jar));

  compile("caller.ts", readFileSync("gateway/caller.ts.txt", "utf8"));

  assert.equal(run(process.execPath, "caller.js"), "play-2 12.50 1 decided\n");
});

test("the values that really come back have the declared types", async (t) => {
  const play = session(t).lookup("play-1");
  const samples = await Promise.all(range(40).map((seed) => play.sample(seed)));
  const wrappedMap = /\{\s+'\$data': (\{\s+'\$decimal': '1\.50'\s+\})\s+\}/g;
  const plain = inspect(structuredClone(samples), { depth: null }).replaceAll(wrappedMap, "$1");

  compile("samples.ts", `import type { Sample } from "./playground.js";\nexport const all: Sample[] = ${plain};`);
});
