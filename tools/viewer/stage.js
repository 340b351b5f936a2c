// Network namespaces and the programs in them. Nothing that runs here can reach anything outside.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

/** Linux counts CPU time in hundredths of a second. */
const TICKS = 100;

/** @param {string} line */
export const ip = (line) => execFileSync("ip", line.split(" "), { encoding: "utf8" });

/** Everything that one run starts, until `clear`. */
export class Stage {
  scratch = mkdtempSync(join(tmpdir(), "viewer-"));
  /** @type {(() => unknown)[]} */
  #undo = [() => rmSync(this.scratch, { recursive: true, force: true })];
  #log;

  /** @param {string} log the file that gets the programs' messages */
  constructor(log) {
    this.#log = openSync(log, "w");
  }

  /** @param {() => unknown} step */
  atEnd(step) {
    this.#undo.push(step);
  }

  async clear() {
    for (const step of this.#undo.splice(0).reverse()) await Promise.resolve().then(step).catch(console.error);
  }

  /** @param {string} name */
  namespace(name) {
    const namespace = `viewer${process.pid}${name}`;
    ip(`netns add ${namespace}`);
    // Its input also ends if this process is killed.
    const script = `read _; ip netns pids ${namespace} | xargs -r kill -KILL; ip netns del ${namespace}`;
    const sweeper = spawn("sh", ["-c", script], { stdio: ["pipe", "ignore", this.#log], detached: true });
    const swept = once(sweeper, "exit");
    sweeper.unref();
    this.atEnd(() => (sweeper.ref(), sweeper.stdin?.end(), swept));
    ip(`-n ${namespace} link set lo up`);
    return namespace;
  }

  /**
   * @param {string} namespace
   * @param {string[]} command
   */
  start(namespace, command) {
    const child = spawn("ip", ["netns", "exec", namespace, ...command], { stdio: ["pipe", "pipe", this.#log] });
    const kill = () => child.kill("SIGKILL");
    this.atEnd(kill);
    child.stdin?.on("error", () => {}); // `ask` reports its end
    const lines = createInterface(/** @type {NodeJS.ReadableStream} */ (child.stdout))[Symbol.asyncIterator]();
    /** Sends it a line, if given, and reads one. */
    const ask = async (line = "") => {
      if (line) child.stdin?.write(`${line}\n`);
      const { value, done } = await lines.next();
      if (done) throw new Error(`${command[0]} ended: see the run's log`);
      return value;
    };
    return { ask, kill };
  }
}

/**
 * The seconds of CPU that a namespace's running processes have used.
 * @param {string} namespace
 * @param {(name: string) => boolean} counts
 */
export function cpuSeconds(namespace, counts) {
  let ticks = 0;
  for (const pid of ip(`netns pids ${namespace}`).match(/\d+/g) ?? []) {
    try {
      const [, name, rest] = /\((.*)\) (.*)/.exec(readFileSync(`/proc/${pid}/stat`, "utf8")) ?? [];
      const [user, system] = rest.split(" ").slice(11, 13).map(Number);
      if (counts(name)) ticks += user + system;
    } catch {
      // It has just ended.
    }
  }
  return ticks / TICKS;
}

/** The same for the whole machine, with the time that its host stole. */
export function machineCpuSeconds() {
  const [user, nice, system, , , ...rest] = readFileSync("/proc/stat", "utf8").split(/\s+/, 9).slice(1).map(Number);
  return [user, nice, system, ...rest].reduce((a, b) => a + b) / TICKS;
}
