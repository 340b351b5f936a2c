// What a test has started ends with it, also if it is killed.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { run, scratch, tether, until, WEB } from "./lib/support.js";

const SCRIPT = `
  const [{ chromium, firefox }, { start }] = await Promise.all([import("./test/lib/browser.js"), import("./test/lib/support.js")]);
  const [{ announced }, ...browsers] = await Promise.all([start("../cmd/brightrelay", "dev", "--json", "--port=0"), chromium(), firefox()]);
  console.log([...announced.nodes, ...browsers.map((browser) => browser.process())].map(({ pid }) => pid).join());`;

test("a killed test leaves no relay and no browser", async () => {
  const killed = tether(spawn(process.execPath, ["--input-type=module", "-e", SCRIPT], { cwd: WEB, env: { ...process.env, TMPDIR: scratch }, stdio: ["ignore", "pipe", "inherit"] }));
  const [pids] = await Promise.race([once(createInterface(killed.stdout), "line"), once(killed, "exit").then(() => Promise.reject(new Error("it ended early")))]);
  killed.kill("SIGKILL");
  const living = async () => (await run("ps", ["-o", "stat=,pid=,comm=", "-p", pids]).catch((none) => none)).stdout.match(/^\s*[^Z\s].*/gm);
  await until("their end", living, (left) => !left);
});
