// What a native member on a lossy link shows, and how its voice arrives, beside a page on the same link. It needs a quiet machine.
// DURATION_S, SEEDS and KINDS (out of page, native, native-plain and node) change the runs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { nodeClient, pageClient, speaking, total } from "./lib/clients.js";
import { Cluster } from "./lib/cluster.js";
import { browserFor } from "./lib/fixtures.js";
import { sleep } from "./lib/support.js";

/** @import { Reading } from "./lib/clients.js" */

const { DURATION_S = "30", SEEDS = "1,2,3", KINDS = "native,page", LINK = "mobile15" } = process.env;
/** What docs/apps.md has an app set. */
const FIELD_TRIALS = process.env.TRIALS ?? "WebRTC-Audio-Red-For-Opus/Enabled-9/";
const MOST = { frozen: 0.02, concealed: 0.01 };
/** The SDK has found the loss, and the encoders their rates. */
const SETTLES_MS = 12_000;
const FREEZE_MS = 200;

/** @type {(before: Reading, after: Reading, from: number, until: number) => {changes: number, freezes: number[], frozen: number, concealed: number, kbps: number}} */
function played(before, after, from, until) {
  const times = [from, ...after.frames.map(({ at }) => at).filter((at) => at >= from && at <= until), until];
  const gain = (/** @type {string} */ field) => total(after, field) - total(before, field);
  const freezes = times.slice(1).map((at, i) => at - times[i]).filter((ms) => ms > FREEZE_MS);
  return {
    freezes,
    frozen: freezes.reduce((sum, ms) => sum + ms, 0) / (until - from),
    concealed: gain("concealedSamples") / gain("totalSamplesReceived"),
    changes: after.frames.filter(({ at, track }, i) => at >= from && track !== after.frames[i - 1]?.track).length,
    kbps: Math.round((8 * gain("bytesReceived")) / (until - from)),
  };
}

for (const kind of KINDS.split(",")) {
  test(`${kind} on ${LINK}`, async (t) => {
    /** @type {{frozen: number, concealed: number}[]} */
    const runs = [];
    for (const seed of SEEDS.split(",").map(Number)) {
      await t.test(`seed ${seed}`, async (t) => {
        const cluster = await Cluster.start({ seed: 2 * seed });
        t.after(() => cluster.stop());
        const browser = (/** @type {string[]} */ ...args) => browserFor(t, chromium({ busyWidth: 640, args: [speaking(), ...args] }));
        const { members } = await cluster.room({ link: { name: "clean" } }, { link: { name: LINK } });
        const clients = [
          await pageClient(t, await browser(), members[0]),
          kind === "node" ? await nodeClient(t, members[1])
            : await pageClient(t, await (kind === "native" ? browser(`--force-fieldtrials=${FIELD_TRIALS}`) : browser()), members[1], kind !== "page"),
        ];
        await sleep(SETTLES_MS);
        const read = () => Promise.all(clients.map((client) => client.read()));
        const [before, from] = [await read(), Date.now()];
        await sleep(1000 * Number(DURATION_S));
        const [until, after] = [Date.now(), await read()];
        const [other, own] = clients.map((_, i) => played(before[i], after[i], from, until));
        const percent = (/** @type {number} */ share) => `${(100 * share).toFixed(2)}%`;
        t.diagnostic(`${kind}: frozen ${percent(own.frozen)} (${own.freezes} ms), ${own.changes} changes of encoding, concealed ${percent(own.concealed)}; at the other end frozen ${percent(other.frozen)}, `
          + `concealed ${percent(other.concealed)}, from ${other.kbps} kbit/s of sound`);
        runs.push({ frozen: own.frozen, concealed: other.concealed });
      });
    }
    for (const field of kind === "native" ? /** @type {const} */ (["frozen", "concealed"]) : []) {
      const mean = runs.reduce((sum, run) => sum + run[field], 0) / runs.length;
      assert.ok(mean < MOST[field], `${field}: ${mean}`);
    }
  });
}
