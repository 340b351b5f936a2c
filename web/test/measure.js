// Measures real Chromium through the emulated links. docs/performance.md has the figures.
//
//   npm run measure -- [links] [uplink] [--seconds 60] [--seed 1] [--runs 1] [--only mobile15]

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { chromium } from "./lib/browser.js";
import { Cluster } from "./lib/cluster.js";
import { classOf } from "./lib/fixtures.js";
import { build, run, scratch, sleep } from "./lib/support.js";

/** @import { Link } from "./lib/cluster.js" */
/** @import { Stats, Tab } from "./lib/tab.js" */

const WARM_UP_MS = 5000;
const PUBLISHER_FLOOR_KBPS = 1200;

/** The rows of scenarios/lossy.yaml. @type {Record<string, Link>} */
const LINKS = {
  wifi2_both: { name: "wifi2" },
  wifi8_down: { name: "wifi8", sparePublished: true },
  wifi8_both: { name: "wifi8" },
  mobile15_down: { name: "mobile15", sparePublished: true },
  mobile15_both: { name: "mobile15" },
};

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    seconds: { type: "string", default: "60" },
    seed: { type: "string", default: "1" },
    runs: { type: "string", default: "1" },
    only: { type: "string", default: "" },
  },
});
const [seconds, seed, runs] = [values.seconds, values.seed, values.runs].map(Number);
const round = (/** @type {number} */ value, digits = 0) => Number(value.toFixed(digits));

/**
 * @param {boolean} met
 * @param {string} target
 */
function expect(met, target) {
  if (met) return;
  console.error(`MISSED: ${target}`);
  process.exitCode = 1;
}

/**
 * Gives a measurement a fresh cluster and browser.
 * @template T
 * @param {number} firstSeed
 * @param {(cluster: Cluster, pair: (a: Link, b: Link) => ReturnType<typeof joinPair>) => Promise<T>} measure
 */
async function onFreshCluster(firstSeed, measure) {
  const cluster = await Cluster.start({ seed: firstSeed * 1000 });
  /** @type {import("puppeteer-core").Browser[]} */
  const browsers = [];
  try {
    return await measure(cluster, async (a, b) => {
      const browser = await chromium({ busyWidth: 640 });
      browsers.push(browser);
      return joinPair(browser, cluster, a, b);
    });
  } finally {
    await Promise.all([cluster.stop(), ...browsers.map((browser) => browser.close())]);
  }
}

/**
 * @param {import("puppeteer-core").Browser} browser
 * @param {Cluster} cluster
 * @param {Link[]} links
 */
async function joinPair(browser, cluster, ...links) {
  const room = await cluster.room(...links.map((link) => ({ link })));
  const tabs = await classOf(browser, cluster, room.members);
  for (const tab of tabs) await tab.page.setViewport({ width: 1100, height: 640 }); // for large tiles
  await sleep(WARM_UP_MS);
  return { ...room, tabs };
}

/**
 * Lets the tabs run, and returns a function that gives each counter's gain, summed over them.
 * @param {Tab[]} tabs
 * @param {number} duration in seconds
 */
async function count(tabs, duration) {
  const read = async () => (await Promise.all(tabs.map(async (tab) => [
    ...(await tab.stats("inbound-rtp", "video")), ...(await tab.stats("inbound-rtp", "audio")),
    ...(await tab.stats("outbound-rtp", "video")),
  ]))).flat();
  const before = await read();
  await sleep(duration * 1000);
  const after = await read();
  expect(before.every(({ ssrc }) => after.some((stats) => stats.ssrc === ssrc)), "no reconnect while measuring");
  const total = (/** @type {Stats[]} */ all, /** @type {string} */ path) => {
    const [type, kind, field] = path.split(".");
    return all.reduce((sum, stats) => sum + (stats.type === `${type}bound-rtp` && stats.kind === kind ? (stats[field] ?? 0) : 0), 0);
  };
  return (/** @type {string} */ path) => total(after, path) - total(before, path);
}

/** The video payload sent, resends apart. @param {(path: string) => number} gain */
const sentKilobits = (gain) => (gain("out.video.bytesSent") - gain("out.video.retransmittedBytesSent")) / 125;

async function links() {
  const rows = Object.entries(LINKS).filter(([name]) => name.includes(values.only));
  const measured = await onFreshCluster(seed, (_, pair) => Promise.all(rows.map(async ([, link]) => {
    const pairs = await Promise.all(Array.from({ length: runs }, () => pair(link, link)));
    return count(pairs.flatMap(({ tabs }) => tabs), seconds);
  })));
  const report = join(scratch, "lossy.json");
  await writeFile(report, "");
  await run(await build("../cmd/brightrelay"), ["sim", "lossy", "--json", report]).catch(() => {}); // a missed bound is not ours to judge
  const standins = JSON.parse(await readFile(report, "utf8")).rooms;

  const streamSeconds = 2 * runs * seconds;
  const table = rows.map(([name], i) => {
    const gain = measured[i];
    const kbps = round(sentKilobits(gain) / streamSeconds);
    expect(kbps >= PUBLISHER_FLOOR_KBPS, `a publisher on ${name} keeps ${PUBLISHER_FLOOR_KBPS} kbit/s`);
    return [name, {
      "sent kbit/s": kbps,
      "sent fps": round(gain("out.video.framesSent") / streamSeconds, 1),
      "undecoded %": round(100 - (100 * gain("in.video.framesDecoded")) / gain("out.video.framesSent"), 2),
      "(late %)": round(100 * standins[name].late_frames, 2),
      "frozen %": round((100 * gain("in.video.totalFreezesDuration")) / streamSeconds, 2),
      "(frozen %)": round(100 * standins[name].frozen_on_screen, 2),
      "keyframes/min": round((60 * gain("out.video.keyFramesEncoded")) / streamSeconds, 1),
      "(keyframes)": round(standins[name].keyframes_made_per_min, 1),
      "concealed %": round((100 * gain("in.audio.concealedSamples")) / gain("in.audio.totalSamplesReceived"), 2),
      "(late audio %)": round(100 * standins[name].late_audio, 2),
      "video buffer ms": round((1000 * gain("in.video.jitterBufferDelay")) / gain("in.video.jitterBufferEmittedCount")),
      "audio buffer ms": round((1000 * gain("in.audio.jitterBufferDelay")) / gain("in.audio.jitterBufferEmittedCount")),
      PLIs: gain("in.video.pliCount"),
    }];
  });
  console.log("Chromium, with the stand-ins of `sim lossy` in brackets");
  console.table(Object.fromEntries(table));
}

async function uplink() {
  const steps = [4_000_000, 800_000, 4_000_000];
  const window = 4;
  await onFreshCluster(seed, (_, pair) => Promise.all(["clean", "mobile15"].map(async (name) => {
    const { members, tabs } = await pair({ name }, { name: "clean" });
    for (const upBps of steps) {
      await members[0].setLink({ name, upBps });
      const rates = [];
      for (let t = 0; t < seconds / steps.length; t += window) {
        const [sent, seen] = await Promise.all(tabs.map((tab) => count([tab], window)));
        rates.push({ kbps: round(sentKilobits(sent) / window), fps: round(seen("in.video.framesDecoded") / window) });
      }
      console.log(`${name} with ${upBps / 1000} kbit/s up, each ${window} s:`, rates.map(({ kbps, fps }) => `${kbps} kbit/s ${fps} fps`).join(", "));
      const settled = rates[rates.length - 1].kbps;
      expect(settled * 1000 < upBps && settled >= Math.min(PUBLISHER_FLOOR_KBPS, upBps / 3000), `a publisher on ${name} follows ${upBps / 1000} kbit/s`);
    }
  })));
}

/** @type {Record<string, () => Promise<void>>} */
const measurements = { links, uplink };
for (const name of positionals.length > 0 ? positionals : Object.keys(measurements)) {
  if (!measurements[name]) throw new Error(`choose among ${Object.keys(measurements).join(", ")}, not ${name}`);
  await measurements[name]();
}
