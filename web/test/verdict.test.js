// The tests' own rule for stolen time, on a host whose steal is played.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { run, scratch } from "./lib/support.js";

/** Each wait is 1 s late. The host steals all of the time in the second, and none in the first. */
const CASES = `
  import assert from "node:assert/strict";
  import { test } from "node:test";
  import { Stopwatch } from "${import.meta.dirname}/lib/steal.js";
  import { until } from "${import.meta.dirname}/lib/support.js";
  import { inTime, unlessStolen } from "${import.meta.dirname}/lib/verdict.js";
  let [now, stolen] = [0, 0];
  Date.now = () => now;
  Stopwatch.prototype.at = () => ({ wallMs: now, ms: now - stolen });
  const late = (what, steals, reads = 0) => until(what, async () => ((now += 2000), (stolen += steals), ++reads > 1), Boolean, 1000);
  test("a wait with no steal", () => late("one", 0));
  test("a wait with steal", () => late("another", 2000));
  test("bounds", async (t) => {
    for (const [what, ms, wallMs] of [["early", 1, 3], ["robbed", 3, 4], ["late", 4, 8], ["starved", 4, 9]]) await inTime(t, what, [{ ms, wallMs }], 3);
    await unlessStolen(t, "right", { stolenMs: 9 }, () => {});
    for (const stolenMs of [0, 9]) await unlessStolen(t, "wrong with " + stolenMs, { stolenMs }, () => assert.fail("no"));
  });
`;

test("a miss within the stolen time is skipped, and one beyond it fails", async () => {
  const file = join(scratch, "cases.test.js");
  await Promise.all([writeFile(file, CASES), writeFile(join(scratch, "package.json"), '{"type": "module"}')]);
  const env = { ...process.env, NODE_TEST_CONTEXT: undefined };
  const { stdout } = await run(process.execPath, ["--test", "--test-reporter=spec", file], { env }).catch((error) => error);
  const lines = [...String(stdout).split("failing tests")[0].matchAll(/([✔✖﹣] .*) \([\d.]+ms\)/g)].map(([, line]) => line);
  assert.deepEqual(lines, [
    "✖ a wait with no steal", "✔ a wait with steal",
    "✔ early within 3 ms", "﹣ robbed within 3 ms", "✖ late within 3 ms", "﹣ starved within 3 ms", "✔ right", "✖ wrong with 0", "﹣ wrong with 9", "✖ bounds",
    "﹣ another within 1000 ms",
  ], stdout);
});
