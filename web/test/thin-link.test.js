import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, clusterFor } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { Messenger } from "./lib/messenger.js";
import { sleep } from "./lib/support.js";
import { timed } from "./lib/timed.js";

/** A join alone fills such a link for a while. */
const SETTLES_MS = 10_000;

test("many messages on a thin uplink cost little of the sound", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const link = { name: "clean", upBps: 200_000 };
  const { members } = await cluster.room({ link }, { link });
  const both = await Promise.all(members.map((member) => Messenger.join(browser, cluster, member, { camera: false })));
  const sound = async () => {
    const stats = (await Promise.all(both.map(({ tab }) => tab.stats("inbound-rtp", "audio")))).flat();
    return ["concealedSamples", "silentConcealedSamples", "totalSamplesReceived"].map((name) => stats.reduce((sum, one) => sum + one[name], 0));
  };
  await sleep(SETTLES_MS);
  const before = await sound();
  await Promise.all(both.map((one) => one.send({ count: 600, perSecond: 60, bytes: 60 })));
  const [concealed, pauses, samples] = (await sound()).map((value, i) => value - before[i]);
  const said = `${concealed - pauses} of ${samples} samples were concealed`;
  t.diagnostic(said);
  await timed(t, "under 15%, the open bug's ceiling", () => assert.ok((concealed - pauses) / samples < 0.15, said));
  await timed(t, "under 1%", () => assert.ok((concealed - pauses) / samples < 0.01, said), knownBug("messages-on-thin-links"));
});
