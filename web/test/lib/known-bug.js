/**
 * The options that mark a test of an open bug as expected to fail. It runs and prints its failure, and the run still passes.
 * @param {string} name The bug's file in journal/bugs, without its extension.
 */
export function knownBug(name) {
  return { todo: `known bug journal/bugs/${name}.md` };
}
