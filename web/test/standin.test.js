// The stand-in of `client: sdk` sends the same streams as the SDK in real Chromium. standin.bench.js compares their figures.

import assert from "node:assert/strict";
import { test } from "node:test";
import { closeWithoutErrors } from "./lib/fixtures.js";
import { besideStandin } from "./lib/standin.js";
import { until } from "./lib/support.js";

test("the stand-in of `client: sdk` has the SDK's encodings, and is as silent when muted", async (t) => {
  const { tab, record, simulate, sending } = await besideStandin(t);
  const encodings = new Set((await simulate("sdk")).filter(({ video }) => video).map(({ ssrc }) => ssrc));
  assert.equal(encodings.size, (await sending()).length, "encodings of a camera");

  await tab.click("#camera");
  await tab.click("#microphone");
  await until("a muted browser to send no media", () => record(1), (sent) => sent.length === 0);
  assert.deepEqual(await simulate("sdk", "camera: false, microphone: false"), []);
  await closeWithoutErrors([tab]);
});
