// Marks the checks that a stall of the machine can spoil. A miss fails on any machine.
// The mark only lets tools/runtests tell it from a wrong answer. See docs/testing.md.

import assert from "node:assert/strict";

/** @import { TestContext, TestOptions } from "node:test" */

// Node reports no crash of a file that already has a failed test.
process.once("beforeExit", () => console.log("the file ran to its end"));

/**
 * A subtest that judges what has been measured. It has no other check, and does not wait.
 * @param {TestContext} t
 * @param {string} what
 * @param {() => void} check
 * @param {TestOptions} options
 */
export const timed = (t, what, check, options = {}) => t.test(`timed: ${what}`, options, check);

/**
 * @param {TestContext} t
 * @param {string} what
 * @param {number[]} timesMs
 * @param {number} boundMs
 * @param {TestOptions} [options]
 */
export function inTime(t, what, timesMs, boundMs, options) {
  const took = `it took ${timesMs.join(" and ")} ms`;
  t.diagnostic(`${what}: ${took}`);
  return timed(t, `${what} within ${boundMs} ms`, () => assert.ok(timesMs.every((ms) => ms <= boundMs), took), options);
}
