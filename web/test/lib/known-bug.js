/** @import { TestContext } from "node:test" */

/**
 * The options for a test of an open bug that depends on real time, and so does not show in every run.
 * It runs and prints its failure, and the run passes either way.
 * @param {string} name The bug's file in journal/bugs, without its extension.
 */
export function knownBug(name) {
  return { todo: `known bug journal/bugs/${name}.md` };
}

/**
 * Wraps a test that is certain to show an open bug. It fails if it passes, so that a fix gets its guard.
 * @param {string} name as for knownBug
 * @param {(t: TestContext) => unknown} body without subtests
 */
export function certainBug(name, body) {
  const { todo } = knownBug(name);
  return async (/** @type {TestContext} */ t) => {
    try {
      await body(t);
    } catch (error) {
      t.todo(todo);
      throw error;
    }
    throw new Error(`${todo} did not show: if it is fixed, take certainBug off this test`);
  };
}
