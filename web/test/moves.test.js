// A connection that serves a second epoch, between a real Chromium and a real Firefox.

import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, firefox } from "./lib/browser.js";
import { Cluster } from "./lib/cluster.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

const RESUME_WITHIN_MS = 3000;
/** A listener who took a connection's rest for a delay of the network would hold the sound for most of a second. */
const LONGEST_BUFFER_MS = 400;
/** The first two spend the standbys that the join brought. */
const FAULTS = 5;
/** Well below the 15 s for which a quiet connection is kept. */
const CLOSE_WITHIN_MS = 5000;

/**
 * How many of a tab's senders' connections send, and how long its sound waits, over the next second.
 * @param {Tab} tab
 */
async function nextSecond(tab) {
  const read = () => tab.page.evaluate(() => Promise.all(/** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).map(async (one) => {
    const stats = [...(await one.getStats()).values()];
    const sum = (/** @type {string} */ field, /** @type {string} */ type, kind = "") =>
      stats.reduce((total, each) => total + (each.type === type && (!kind || each.kind === kind) ? (each[field] ?? 0) : 0), 0);
    const sound = (/** @type {string} */ field) => sum(field, "inbound-rtp", "audio");
    return { sent: sum("packetsSent", "outbound-rtp"), waited: sound("jitterBufferDelay"), played: sound("jitterBufferEmittedCount") };
  })));
  const before = await read();
  await sleep(1000);
  const after = await read();
  const gain = (/** @type {"waited" | "played"} */ field) => after.reduce((total, one, i) => total + one[field] - before[i][field], 0);
  return { sending: after.filter(({ sent }, i) => sent > before[i].sent).length, bufferMs: Math.round((1000 * gain("waited")) / gain("played")) };
}

test("one relay after another is paused, and no signalling gets through", async (t) => {
  const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const link = { name: "clean" };
  const { id, members } = await cluster.room({ link }, { link });
  const tabs = [await Tab.join(browsers[0], cluster.info.api, members[0]), await Tab.join(browsers[1], cluster.info.api, members[1])];
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await Promise.all(tabs.map((tab) => tab.isWarm()));
  for (const member of members) for (const { url } of cluster.info.nodes) await member.stall(url);

  for (let fault = 1; fault <= FAULTS; fault++) {
    await until("a standby", () => cluster.api("GET", `rooms/${id}`), ({ standby }) => standby);
    const { pid } = await cluster.node(id, "owner");
    const pictures = await Promise.all(tabs.map((tab) => tab.watchForNewPictures()));
    const began = Date.now();
    process.kill(pid, "SIGSTOP");
    const times = await Promise.all(pictures.map(async (back) => (await back()) - began)).finally(() => process.kill(pid, "SIGCONT"));
    await Promise.all(tabs.map((tab) => tab.plays(1)));
    const seconds = await Promise.all(tabs.map(nextSecond));
    t.diagnostic(`fault ${fault}: picture back after ${times.join(" and ")} ms, ${JSON.stringify(seconds)}`);
    assert.ok(Math.max(...times) <= RESUME_WITHIN_MS, `after fault ${fault}, the picture was back after ${times.join(" and ")} ms`);
    assert.deepEqual(seconds.map(({ sending }) => sending), [1, 1], "only the owner gets packets");
    for (const { bufferMs } of seconds) assert.ok(bufferMs <= LONGEST_BUFFER_MS, `after fault ${fault}, the sound waits ${bufferMs} ms`);
  }
  for (const tab of tabs) assert.deepEqual(await tab.connections(), ["connected", "connected", "connected"]);
  await closeWithoutErrors(tabs);
});

test("a former owner that has not heard of the move loses its connections, and is warm again once it has", async (t) => {
  const directory = await mkdtemp(join(tmpdir(), "brightrelay-"));
  const starting = Cluster.startForFaults({ directory, seed: 0 });
  t.after(() => starting.then((cluster) => cluster.stop(), () => {}).then(() => rm(directory, { recursive: true, force: true })));
  const [cluster, ...browsers] = await Promise.all([starting, browserFor(t, chromium()), browserFor(t, firefox())]);
  const { id, members } = await cluster.room({}, {});
  const tabs = await Promise.all(browsers.map((browser, i) => Tab.join(browser, cluster.info.api, members[i])));
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await Promise.all(tabs.map((tab) => tab.isWarm()));

  const owner = await cluster.node(id, "owner");
  const pictures = await Promise.all(tabs.map((tab) => tab.watchForNewPictures()));
  await cluster.rig("/fault", { kind: "cut-cluster", node: owner.id });
  await Promise.all(pictures.map((back) => back()));
  const moved = Date.now();
  await Promise.all(tabs.map((tab) => until("the first connection to close", () => tab.connections(), ([first]) => first === "closed", CLOSE_WITHIN_MS)));
  t.diagnostic(`closed ${Date.now() - moved} ms after the picture was back`);
  await cluster.rig("/heal");
  await Promise.all(tabs.map((tab) => tab.isWarm()));
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await closeWithoutErrors(tabs);
});
