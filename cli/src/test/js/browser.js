import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { chromium } from "playwright-core";

/** Starts Chromium, trusting the cluster's authority in the way that a user on Linux would make it. */
export async function startBrowser() {
  const home = mkdtempSync(join(tmpdir(), "vatline-browser-"));
  const store = join(home, ".pki", "nssdb");
  mkdirSync(store, { recursive: true });
  const certutil = (/** @type {string[]} */ ...words) => execFileSync("certutil", ["-d", `sql:${store}`, ...words]);
  certutil("-N", "--empty-password");
  certutil("-A", "-t", "C,,", "-n", "Vatline", "-i", String(process.env.VATLINE_AUTHORITY));
  const browser = await chromium.launch({
    executablePath: process.env.VATLINE_BROWSER,
    env: { ...process.env, HOME: home },
    args: ["--disable-quic"],
  });
  browser.on("disconnected", () => rmSync(home, { recursive: true, force: true, maxRetries: 5 }));
  return browser;
}
