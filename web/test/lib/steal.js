// A virtual machine's host can stop its cores, and then nodes, links and browsers all wait. Linux counts that time as steal.
// It grows with no work of ours, so unlike a late timer it cannot excuse a product that spins.

import { existsSync, readFileSync } from "node:fs";

const SAMPLE_EVERY_MS = 25;
/** The unit of /proc/stat. */
const JIFFY_MS = 10;
const STEAL_COLUMN = 8;

/** So far, for each core that this process may use. Other systems have none. */
function stolenMs() {
  if (!existsSync("/proc/stat")) return [];
  const allowed = readFileSync("/proc/self/status", "utf8").match(/^Cpus_allowed_list:\s*(.*)/m)?.[1] ?? "";
  const ranges = allowed.split(",").map((range) => range.split("-").map(Number));
  return [...readFileSync("/proc/stat", "utf8").matchAll(/^cpu(\d+) .*/gm)]
    .filter(([, core]) => ranges.some(([first, last = first]) => first <= Number(core) && Number(core) <= last))
    .map(([line]) => JIFFY_MS * Number(line.split(" ")[STEAL_COLUMN]));
}

/** Returns a count of the time stolen from now on. It sums up the cores, and so is the most that a thread can have lost. */
export function stealMeter() {
  const total = () => stolenMs().reduce((sum, ms) => sum + ms, 0);
  const before = total();
  return () => total() - before;
}

/** Runs from when it is made, except while the host has taken the core that it took most. With no steal it is the wall's clock. */
export class Stopwatch {
  #samples = [{ stolen: stolenMs(), at: Date.now() }];
  #timer = setInterval(() => this.#samples.push({ stolen: stolenMs(), at: Date.now() }), SAMPLE_EVERY_MS).unref();

  /**
   * @param {number} moment a `Date.now()` from before `stop`, of any process
   * @param {number} since an earlier one, in place of the start
   */
  at(moment, since = this.#samples[0].at) {
    const [from, to] = [since, moment].map((time) => (this.#samples.findLast(({ at }) => at <= time) ?? this.#samples[0]).stolen);
    const wallMs = moment - since;
    return { wallMs, ms: Math.max(0, wallMs - Math.max(0, ...to.map((ms, core) => ms - from[core]))) };
  }

  stop() {
    clearInterval(this.#timer);
  }
}

/** @param {ReturnType<Stopwatch["at"]>} time */
export const describe = ({ ms, wallMs }) => (ms === wallMs ? `${ms} ms` : `${ms} ms (and ${wallMs - ms} that the host took)`);
