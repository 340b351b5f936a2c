import assert from "node:assert/strict";
import { test } from "node:test";
import { certainBug } from "./lib/known-bug.js";

test("a certain bug's test is excused if it fails, and fails if it passes", async () => {
  /** @type {string[]} */
  const excuses = [];
  const t = /** @type {any} */ ({ todo: (/** @type {string} */ why) => excuses.push(why) });
  await assert.rejects(certainBug("a", () => {})(t), /did not show/);
  assert.deepEqual(excuses, []);
  await assert.rejects(certainBug("a", () => assert.fail("shown"))(t), /shown/);
  assert.deepEqual(excuses, ["known bug journal/bugs/a.md"]);
});
