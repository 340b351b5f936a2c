import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export { sleep };
export const run = promisify(execFile);
export const WEB = join(import.meta.dirname, "../..");

/** Tests wait for a condition, never for a time, so a busy machine only makes them slower. */
export const PATIENCE_MS = 60_000;
/** Two tabs, three nodes and the link emulator leave fewer no idle time. */
export const ENOUGH_CORES = 4;

export const scratch = mkdtempSync(join(tmpdir(), "brightrelay-web-"));
process.on("exit", () => rmSync(scratch, { recursive: true, force: true }));

/**
 * Has a child end with this process, however that ends, even if a test has paused the child.
 * @template {import("node:child_process").ChildProcess} Child
 * @param {Child} child
 */
export function tether(child) {
  const watcher = spawn("sh", ["-c", `read _; kill ${child.pid}; kill -CONT ${child.pid}`], { stdio: ["pipe", "ignore", "ignore"], detached: true });
  watcher.unref();
  child.on("exit", () => watcher.kill());
  return child;
}

/** @type {Map<string, Promise<string>>} */
const built = new Map();

/**
 * Builds a Go command of this repository once, unless `make test` has.
 * @param {string} directory
 */
export async function build(directory) {
  const { BRIGHTRELAY_TEST_BIN: bin } = process.env;
  if (bin && existsSync(join(bin, basename(directory)))) return join(bin, basename(directory));
  const binary = join(scratch, `command${built.size}`);
  const result = built.get(directory) ?? run("go", ["build", "-o", binary, directory], { cwd: WEB }).then(() => binary);
  built.set(directory, result);
  return result;
}

/**
 * Starts a Go command that announces itself in one line of JSON.
 * @param {string} directory
 * @param {string[]} args
 */
export async function start(directory, ...args) {
  const child = tether(spawn(await build(directory), args, { cwd: scratch }));
  let log = "";
  child.stderr.on("data", (data) => (log += data));
  const exited = once(child, "exit");
  const [line] = await Promise.race([
    once(createInterface(child.stdout), "line"),
    exited.then(() => Promise.reject(new Error(`${directory} ended early:\n${log}`))),
  ]);
  const stop = async () => {
    child.kill();
    await exited;
  };
  return { announced: JSON.parse(line), stop };
}

/**
 * Reads a value until it is good, and returns it.
 * @template T
 * @param {string} what
 * @param {() => Promise<T>} read
 * @param {(value: T) => unknown} [good]
 */
export async function until(what, read, good = Boolean, patienceMs = PATIENCE_MS) {
  for (const deadline = Date.now() + patienceMs; ;) {
    const value = await read();
    if (good(value)) return value;
    if (Date.now() > deadline) throw new Error(`gave up waiting for ${what}; last saw ${JSON.stringify(value)}`);
    await sleep(200);
  }
}
