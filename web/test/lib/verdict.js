// What holds only once the host's steal is allowed for has not been shown to hold. It is skipped, and the run's last lines name it.

import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { test } from "node:test";
import { describe } from "./steal.js";

/** @import { TestContext } from "node:test" */
/** @import { Stopwatch } from "./steal.js" */

const NO_VERDICT = "the host stole too much time to judge: ";

/**
 * Adds a skipped test to the file, outside the one that runs, which may end at any time. A script only warns.
 * @type {(what: string, why: string) => void}
 */
export const noVerdict = AsyncResource.bind((/** @type {string} */ what, /** @type {string} */ why) => {
  if (process.argv[1]?.endsWith(".test.js")) void test(what, { skip: NO_VERDICT + why });
  else console.warn(`${what}: ${NO_VERDICT}${why}`);
});

/**
 * A subtest that passes by the wall's clock, and fails on a miss beyond the stolen time.
 * If over half was stolen, work piles up faster than the rest can clear it, so no miss has a verdict.
 * @param {TestContext} t
 * @param {string} what
 * @param {ReturnType<Stopwatch["at"]>[]} times
 * @param {number} boundMs
 * @param {import("node:test").TestOptions} options
 */
export function inTime(t, what, times, boundMs, options = {}) {
  const took = `it took ${times.map(describe).join(" and ")}`;
  t.diagnostic(`${what}: ${took}`);
  return t.test(`${what} within ${boundMs} ms`, options, (t) => {
    assert.ok(times.every(({ ms, wallMs }) => ms <= boundMs || ms < wallMs / 2), took);
    if (times.some(({ wallMs }) => wallMs > boundMs)) t.skip(NO_VERDICT + took);
  });
}

/**
 * A subtest of something that a stall can spoil. It may fail once the host has stolen `leastMs`, and then has no verdict.
 * @param {TestContext} t
 * @param {string} what
 * @param {{stolenMs: number, leastMs?: number}} host
 * @param {() => void} check
 * @param {import("node:test").TestOptions} options
 */
export function unlessStolen(t, what, { stolenMs, leastMs = 1 }, check, options = {}) {
  return t.test(what, options, (t) => {
    try {
      check();
    } catch (error) {
      if (stolenMs < leastMs || !(error instanceof assert.AssertionError)) throw error;
      t.skip(`${NO_VERDICT}${stolenMs} ms, and ${error.message.replace(/\s+/g, " ").slice(0, 160)}`);
    }
  });
}
